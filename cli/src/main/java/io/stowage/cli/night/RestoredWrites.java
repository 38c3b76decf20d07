package io.stowage.cli.night;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.model.schema.WriteExtent;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the steps whose writes somebody has taken back with a RESTORE. If that went back to a state
 * of the timeline, and nobody has written since, they run on the table as it is. Any other state,
 * such as one from before a mend, may have rows of theirs.
 */
record RestoredWrites(NightSteps steps, MendDecisions decisions, WantedTimeline timeline) {
  /** Adds to the decisions, and says whether there are new steps that run on the table as it is. */
  boolean require() {
    List<NameWrite> writes = steps.series().timelineOf(timeline.name).writes();
    Set<NightMember> seen = new HashSet<>();
    boolean isNews = false;
    // The newest RESTORE may have undone an earlier one, which is then passed over.
    for (int at = writes.size() - 1; at >= 0; at--) {
      NameWrite restore = writes.get(at);
      if (!restore.isRestore() || !timeline.isOfOutsider(restore)) {
        steps.member(restore.step()).ifPresent(seen::add);
        continue;
      }
      int from = Iterables.indexOf(writes, it -> it.before().equals(restore.restored()));
      List<NightMember> takenBack =
          writes.subList(Math.clamp(from, 0, at), at).stream()
              .filter(write -> write.extent() != WriteExtent.NONE)
              .filter(write -> from >= 0 || write.author().job() > jobOf(restore.restored()))
              .flatMap(write -> steps.member(write.step()).stream())
              .filter(
                  it ->
                      it.own.isPresent()
                          && !decisions.heldBack.containsKey(it)
                          && !seen.contains(it))
              .distinct()
              .toList();
      boolean hasNoRowsOfTheirs =
          from >= 0
              && writes.subList(0, from).stream()
                  .map(NameWrite::step)
                  .noneMatch(
                      id ->
                          steps.isWithdrawn(id)
                              || takenBack.stream().anyMatch(it -> it.id.equals(id)));
      isNews |= require(takenBack, hasNoRowsOfTheirs, writes.subList(at + 1, writes.size()));
      at = from < 0 ? at : Math.min(from, at);
    }
    requireNotDropped(writes);
    return isNews;
  }

  /**
   * Unless the user insists, no step runs after what outsiders or later nights have written since.
   */
  private boolean require(List<NightMember> takenBack, boolean mayRun, List<NameWrite> since) {
    NightSeries series = steps.series();
    boolean isLast =
        since.stream()
            .filter(write -> write.extent() != WriteExtent.NONE)
            .allMatch(
                write ->
                    series
                        .rankOf(write.step().night())
                        .filter(it -> it <= series.ownRank())
                        .isPresent());
    if (mayRun
        && (isLast
            || takenBack.stream()
                .allMatch(it -> decisions.asIs.containsEntry(it, timeline.name)))) {
      return !takenBack.stream()
          .filter(it -> decisions.asIs.put(it, timeline.name))
          .toList()
          .isEmpty();
    }
    var why =
        new Staleness(
            Staleness.Cause.EDITED, timeline.name, "a RESTORE has taken the job's rows back");
    takenBack.stream()
        .limit(1)
        .forEach(
            first ->
                decisions.obstacles.add(
                    new MendDecisions.Obstacle(
                        first,
                        why,
                        Optional.of(first).filter(_ -> mayRun && takenBack.size() == 1))));
    return false;
  }

  /**
   * A night is not done while the table that it wrote last is gone, unless another night has used
   * it up.
   */
  private void requireNotDropped(List<NameWrite> writes) {
    if (writes.size() < 2
        || !timeline.present.isEmpty()
        || !writes.getLast().restored().equals(NameWrite.DROPPED)
        || !writes.getLast().step().equals(StepId.NOBODY)) {
      return;
    }
    List<NightMember> writers =
        writes.reversed().stream()
            .skip(1)
            .map(write -> steps.member(write.step()).filter(it -> it.own.isPresent()))
            .takeWhile(Optional::isPresent)
            .map(Optional::orElseThrow)
            .toList();
    // What the night has only renamed, such as a source that it has archived, is no output.
    if (!writers.stream()
            .allMatch(it -> it.changesOf(timeline.name).stream().allMatch(StatementEffect::renames))
        && !writes.getLast().before().isEmpty()
        && writers.stream()
            .noneMatch(it -> decisions.runs(it) || decisions.heldBack.containsKey(it))) {
      Optional<NightMember> creator =
          writers.stream()
              .filter(
                  it ->
                      it.changesOf(timeline.name).stream()
                          .limit(1)
                          .anyMatch(first -> StatementEffect.of(first).creates()))
              .findFirst();
      var why = new Staleness(Staleness.Cause.EDITED, timeline.name, Staleness.DROPPED);
      decisions.obstacles.add(
          new MendDecisions.Obstacle(creator.orElse(writers.getLast()), why, creator));
    }
  }

  /** Zero for a state that no job is known to have left. */
  private static long jobOf(String state) {
    Long job = Longs.tryParse(state.substring(state.indexOf('.') + 1));
    return job == null ? 0 : job;
  }
}
