package io.stowage.cli.night;

import static io.stowage.catalog.nightrecord.NameWrite.idIn;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.WriteExtent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows tables by their ids, since a timeline has only the writes under one name. Nothing is put
 * back across a RENAME, so a step that would need that is stale.
 */
record RenamedTables(
    NightSteps steps, Map<String, WantedTimeline> timelines, MendDecisions decisions) {
  /** The place in a timeline at which the night has given a table that name. */
  private record Arrival(WantedTimeline timeline, NightMember step) {}

  /** A correction must not add to what the corrected step has written under a former name. */
  void requireCorrectionsUndone() {
    ListMultimap<Long, Map.Entry<String, NameWrite>> left = ArrayListMultimap.create();
    List<String> names = steps.namesOfWithdrawnSteps();
    steps.series().read(names);
    for (String name : names) {
      steps.series().timelineOf(name).writes().stream()
          .filter(it -> steps.isWithdrawn(it.step()) && it.extent() != WriteExtent.NONE)
          .filter(it -> !it.after().isEmpty() && !isUndone(name, it))
          .forEach(write -> left.put(idIn(write.after()), Map.entry(name, write)));
    }
    for (WantedTimeline timeline :
        left.isEmpty() ? List.<WantedTimeline>of() : timelines.values()) {
      String name = timeline.name;
      requireWholeRenamesUndone(timeline, left);
      timeline.users.stream()
          .filter(step -> decisions.runs(step) && timeline.isWrittenBy(step))
          .filter(step -> !step.onlyDoes(name, WriteExtent.NONE, WriteExtent.IF_MISSING))
          .takeWhile(step -> !step.overwrites(name) && !step.onlyDoes(name, WriteExtent.OBJECT))
          .filter(step -> !decisions.asIs.containsEntry(step, name))
          .filter(
              step ->
                  left.get(idIn(timeline.stateAt(timeline.pointOf(step)))).stream()
                      .anyMatch(
                          old ->
                              !old.getKey().equals(name)
                                  && steps.mayCorrect(step, old.getValue().step())))
          .forEach(step -> obstruct(step, name, Optional.of(step)));
    }
  }

  /** A table cannot get its former name back and keep the one that a corrected RENAME gave it. */
  private void requireWholeRenamesUndone(
      WantedTimeline timeline, ListMultimap<Long, Map.Entry<String, NameWrite>> left) {
    Optional<NightMember> corrector =
        timeline.users.stream()
            .filter(it -> decisions.runs(it) && !it.isDone() && timeline.isWrittenBy(it))
            .findFirst();
    timeline.slots.stream()
        .filter(slot -> slot.author() == WantedTimeline.Author.UNDONE && corrector.isPresent())
        .flatMap(slot -> slot.write().stream())
        .filter(undone -> undone.after().isEmpty())
        .flatMap(
            undone ->
                left.get(idIn(undone.before())).stream()
                    .filter(kept -> kept.getValue().step().equals(undone.step())))
        .forEach(kept -> obstructByRename(corrector.orElseThrow(), kept.getKey()));
  }

  /** The replay of a schema's RENAME moves only the members that it has moved before. */
  void requireNoNewMembers() {
    for (NightMember step : decisions.running.keySet()) {
      for (String name : step.isDone() ? Set.<String>of() : step.mayWrite()) {
        ObjectNames.requiredSchema(name).map(timelines::get).stream()
            .flatMap(
                schema ->
                    schema.users.stream()
                        .filter(it -> it.order > step.order && it.isDone())
                        .filter(
                            it ->
                                it.changesOf(schema.name).stream()
                                    .anyMatch(StatementEffect::renames))
                        .filter(it -> !it.mayWrite().contains(name))
                        .map(_ -> schema.name))
            .filter(
                _ -> step.changesOf(name).stream().anyMatch(it -> StatementEffect.of(it).creates()))
            .forEach(schema -> obstructByRename(step, schema.substring(0, schema.length() - 1)));
      }
    }
  }

  private void obstructByRename(NightMember step, String name) {
    var why = new Staleness(Staleness.Cause.UNREPEATABLE, name, "the night's RENAME");
    decisions.obstacles.add(new MendDecisions.Obstacle(step, why, Optional.empty()));
  }

  private boolean isUndone(String name, NameWrite write) {
    return Optional.ofNullable(timelines.get(name)).stream()
        .flatMap(timeline -> timeline.slots.stream())
        .filter(slot -> slot.author() == WantedTimeline.Author.UNDONE)
        .anyMatch(slot -> slot.write().orElseThrow().at() == write.at());
  }

  /** An input stays one when the night renames it, so its readers must notice a correction. */
  void requireInputsUnchanged() {
    Map<Long, Arrival> arrivals = renamedInputs();
    for (NightMember step : arrivals.isEmpty() ? List.<NightMember>of() : steps.members()) {
      if (!step.isDone()
          || decisions.heldBack.containsKey(step)
          || step.job().statements().stream().allMatch(StatementEffect::renames)) {
        continue;
      }
      step.result()
          .orElseThrow()
          .reads()
          .forEach(
              (name, state) ->
                  Optional.ofNullable(arrivals.get(idIn(state)))
                      .filter(it -> step.order <= it.step.order)
                      .filter(it -> hasQueried(step, name) && !step.ranAsIs(name))
                      .filter(it -> isEditedSince(it, idIn(state), step.doneAt()))
                      .ifPresent(it -> obstruct(step, it.timeline.name, Optional.empty())));
    }
  }

  /** The plan lacks a name that the step has read through a view, which follows the RENAME. */
  private static boolean hasQueried(NightMember step, String name) {
    return step.plan.queried().contains(name)
        || (!step.mayWrite().contains(name) && JobReceipt.describedBy(name).isEmpty());
  }

  /** The last name of each table that the night has renamed, but has not made or emptied. */
  private Map<Long, Arrival> renamedInputs() {
    Map<Long, Arrival> arrivals = new HashMap<>();
    Set<Long> made = new HashSet<>();
    for (WantedTimeline timeline : timelines.values()) {
      for (WantedTimeline.Slot slot : timeline.slots) {
        Optional<NameWrite> write =
            slot.write().filter(it -> steps.isOwn(it.step()) && !it.after().isEmpty());
        Optional<NightMember> renamer = slot.step().filter(it -> renames(it, timeline.name));
        if (write.isPresent() && renamer.isPresent()) {
          arrivals.merge(
              idIn(write.get().after()),
              new Arrival(timeline, renamer.get()),
              (one, other) -> one.step.order < other.step.order ? other : one);
        } else if (write.filter(NameWrite::startsAfresh).isPresent()) {
          made.add(idIn(write.get().after()));
        }
      }
    }
    arrivals.keySet().removeAll(made);
    return arrivals;
  }

  private static boolean renames(NightMember step, String name) {
    return Stream.concat(Stream.of(name), ObjectNames.requiredSchema(name).stream())
        .flatMap(it -> step.changesOf(it).stream())
        .anyMatch(StatementEffect::renames);
  }

  private static boolean isEditedSince(Arrival arrival, long table, long moment) {
    WantedTimeline timeline = arrival.timeline;
    boolean hasItsNameBack = idIn(timeline.stateAt(0)) == table;
    return timeline
        .othersWritesSince(moment, timeline.pointOf(arrival.step), timeline.slots.size())
        .filter(write -> write.extent() != WriteExtent.NONE)
        .anyMatch(write -> hasItsNameBack || idIn(write.after()) == table);
  }

  private void obstruct(NightMember step, String name, Optional<NightMember> remedy) {
    decisions.obstacles.add(
        new MendDecisions.Obstacle(step, new Staleness(Staleness.Cause.EDITED, name), remedy));
  }

  /** The objects that have had one of some names, and have lost it. */
  static Set<Long> formerIdsIn(List<WantedTimeline> timelines) {
    return timelines.stream()
        .flatMap(
            timeline ->
                timeline.slots.stream()
                    .flatMap(slot -> slot.write().stream())
                    .map(write -> idIn(write.before()))
                    .filter(id -> id != ObjectIds.NONE && id != idIn(timeline.present)))
        .collect(Collectors.toSet());
  }
}
