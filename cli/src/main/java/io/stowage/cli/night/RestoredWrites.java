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
 * of the timeline, they can run on the table as it is. Any other state, such as one from before a
 * mend, may have rows of theirs.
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
      if (restore.restored().isEmpty()
          || restore.restored().equals(NameWrite.DROPPED)
          || !timeline.isOfOutsider(restore)) {
        steps.member(restore.step()).ifPresent(seen::add);
        continue;
      }
      int from = Iterables.indexOf(writes, it -> it.before().equals(restore.restored()));
      for (NameWrite write : writes.subList(Math.clamp(from, 0, at), at)) {
        Optional<NightMember> step =
            steps
                .member(write.step())
                .filter(it -> it.own.isPresent() && !decisions.heldBack.containsKey(it))
                .filter(it -> !seen.contains(it) && write.extent() != WriteExtent.NONE);
        if (step.isPresent() && from >= 0) {
          isNews |= decisions.asIs.put(step.get(), timeline.name);
        } else if (step.isPresent() && write.author().job() > jobOf(restore.restored())) {
          var why =
              new Staleness(
                  Staleness.Cause.EDITED, timeline.name, "a RESTORE has taken the job's rows back");
          decisions.obstacles.add(new MendDecisions.Obstacle(step.get(), why, Optional.empty()));
        }
      }
      at = from < 0 ? at : Math.min(from, at);
    }
    requireNotDropped(writes);
    return isNews;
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
