package io.stowage.cli.night;

import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.model.schema.WriteExtent;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps the steps of a night agreed on whether somebody's write is an input. If one reads its rows,
 * those that edit the table must find them too.
 *
 * <pre>
 * as recorded   INSERT INTO out SELECT FROM t   DELETE FROM t   late rows
 * as wanted     late rows   INSERT INTO out SELECT FROM t   DELETE FROM t
 * </pre>
 *
 * Steps that read the clock may disagree on rows that are newer than it, so those are stale.
 */
record LateRows(WantedTimeline timeline, MendDecisions decisions) {
  /**
   * Adds to the decisions the writes that must move, and says whether there are any.
   *
   * @param followsChanges if not, a step that merely finishes the night moves none
   * @param isLast whether no later night has run. Otherwise steps may keep their clocks, which any
   *     view or function that they use may read.
   */
  boolean require(boolean followsChanges, boolean isLast) {
    List<NightMember> users =
        timeline.users.stream()
            .filter(it -> it.own.isPresent() && it.usesRowsOf(timeline.name))
            .filter(it -> !decisions.asIs.containsEntry(it, timeline.name))
            .toList();
    Optional<NightMember> editor = users.stream().filter(this::edits).findFirst();
    List<NightMember> readers =
        users.stream()
            .filter(it -> decisions.runs(it) && (followsChanges || it.isDone()))
            .filter(it -> !timeline.isWrittenBy(it) && it.plan.queried().contains(timeline.name))
            .toList();
    if (editor.isEmpty() || readers.isEmpty()) {
      return false;
    }
    int edit = timeline.pointOf(editor.get());
    int start = timeline.pointOf(users.getFirst());
    boolean isReadFirst = readers.stream().anyMatch(it -> timeline.pointOf(it) <= edit);
    boolean mayReadClock =
        users.stream()
            .anyMatch(it -> Watermarks.readsClock(it) || (!isLast && it.plan.queried().size() > 1));
    boolean mayMove = !mayBeFilledByNight(start) && !(isReadFirst && mayReadClock);
    for (int point = edit + 1; point < timeline.slots.size(); point++) {
      Optional<NameWrite> write =
          timeline
              .slots
              .get(point)
              .write()
              .filter(timeline::isOfOutsider)
              .filter(LateRows::onlyChangesRows);
      Optional<NightMember> reader = readerOf(point, readers).filter(_ -> write.isPresent());
      if (reader.isPresent() && mayMove && commutesBack(point, start)) {
        return decisions.lateRows.add(
            new MendDecisions.Position(timeline.name, write.orElseThrow().at()));
      }
      reader
          .filter(it -> timeline.pointOf(it) <= edit)
          .ifPresent(
              it ->
                  decisions.obstacles.add(
                      new MendDecisions.Obstacle(
                          it,
                          new Staleness(Staleness.Cause.EDITED, timeline.name),
                          Optional.empty())));
    }
    return false;
  }

  /** Late rows cannot be shown to a reader that comes before the night's change of the columns. */
  void requireNoneAfterRedefinition() {
    for (NightMember reader : timeline.users) {
      if (reader.own.isPresent()
          && reader.isDone()
          && !decisions.heldBack.containsKey(reader)
          && reader.plan.queried().contains(timeline.name)
          && !timeline.isWrittenBy(reader)
          && missesRows(timeline.pointOf(reader), reader.doneAt())) {
        var why =
            new Staleness(
                Staleness.Cause.EDITED, timeline.name, "rows have come since the night altered it");
        decisions.obstacles.add(new MendDecisions.Obstacle(reader, why, Optional.empty()));
      }
    }
  }

  private boolean missesRows(int point, long doneAt) {
    int end = timeline.slots.size();
    List<NameWrite> ofSeries =
        timeline.slots.stream()
            .skip(point)
            .filter(slot -> slot.author() != WantedTimeline.Author.OTHER)
            .flatMap(slot -> slot.write().stream())
            .toList();
    if (ofSeries.stream().noneMatch(NameWrite::redefines)
        || ofSeries.stream()
            .anyMatch(
                it ->
                    it.startsAfresh()
                        || NameWrite.idIn(it.after()) != NameWrite.idIn(it.before()))) {
      return false;
    }
    Set<Long> written =
        ofSeries.stream()
            .filter(it -> !it.redefines())
            .flatMap(it -> it.units().all().stream())
            .collect(Collectors.toSet());
    return timeline
        .othersWritesSince(doneAt, point, end)
        .filter(LateRows::onlyChangesRows)
        .anyMatch(it -> !TouchedUnits.overlap(written, it.units().all()));
  }

  /** Then the table is no source, and the night's DELETE only makes room for its own rows. */
  private boolean mayBeFilledByNight(int start) {
    boolean hasLeftOutWriter =
        timeline.slots.stream()
            .skip(start)
            .filter(slot -> slot.author() != WantedTimeline.Author.UNDONE)
            .filter(slot -> slot.step().filter(timeline.users::contains).isEmpty())
            .flatMap(slot -> slot.write().stream())
            .anyMatch(write -> !timeline.isOfOutsider(write));
    return hasLeftOutWriter
        || timeline.users.stream()
            .flatMap(step -> step.changesOf(timeline.name).stream())
            .anyMatch(StatementEffect::addsRows);
  }

  private boolean edits(NightMember step) {
    return timeline.isWrittenBy(step)
        && step.plan.queried().contains(timeline.name)
        && timeline.slots.get(timeline.pointOf(step)).write().stream()
            .allMatch(it -> !it.redefines())
        && !step.onlyDoes(
            timeline.name, WriteExtent.NONE, WriteExtent.DEFINITION, WriteExtent.OBJECT);
  }

  private static boolean onlyChangesRows(NameWrite write) {
    return !write.redefines() && !write.startsAfresh() && !write.units().all().isEmpty();
  }

  /** The first that finds some of the rows of a write. */
  private Optional<NightMember> readerOf(int write, List<NightMember> readers) {
    Set<Long> units = timeline.slots.get(write).units();
    return readers.stream()
        .filter(
            reader -> {
              int point = timeline.pointOf(reader);
              return point > write
                  || !units.stream()
                      .allMatch(
                          unit ->
                              TouchedUnits.overlap(timeline.seriesUnitsFrom(point), Set.of(unit)));
            })
        .findFirst();
  }

  private boolean commutesBack(int point, int start) {
    TouchedUnits late = timeline.slots.get(point).write().orElseThrow().units();
    return timeline.slots.subList(start, point).stream()
        .flatMap(slot -> slot.write().stream())
        .map(NameWrite::units)
        .noneMatch(
            passed ->
                TouchedUnits.overlap(passed.edited(), late.all())
                    || TouchedUnits.overlap(passed.all(), late.edited()));
  }
}
