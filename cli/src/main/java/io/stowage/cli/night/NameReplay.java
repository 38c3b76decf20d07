package io.stowage.cli.night;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.model.schema.WriteExtent;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementExtents;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Works out how a branch gives each running step one name as that step must find it, and ends with
 * all writes in place. Where a version is not kept, or a write cannot be carried, it takes the step
 * along that makes it anew.
 */
record NameReplay(WantedTimeline timeline, NightSeries series, MendDecisions decisions) {
  private static final int MOST_STEPS_BACK = 400;

  /** Adds to the decisions what the steps that run so far need. */
  void require() {
    List<NightMember> running = runningUsers();
    Optional<Integer> start = Optional.empty();
    for (int point = 0; point <= slots().size() && !running.isEmpty(); point++) {
      for (NightMember reader : readersAt(point, running)) {
        var read = new ReplayedRead(timeline, reader, series);
        if (read.isLost()) {
          String detail =
              "%s has changed since %s read it".formatted(name(), series.titleOf(reader));
          decisions.obstacles.add(
              new MendDecisions.Obstacle(
                  reader, new Staleness(Staleness.Cause.GONE, name(), detail), Optional.empty()));
        } else if (start.isEmpty()
            && read.versionToShow().isEmpty()
            && unitsForReader(point, reader).isEmpty()) {
          reachFromEarlier(point, reader);
        }
      }
      if (point == slots().size()) {
        break;
      }
      WantedTimeline.Slot slot = slots().get(point);
      if (timeline.isActive(slot) && start.isEmpty()) {
        start = Optional.of(point);
        if (unitsForWriter(point).isEmpty()) {
          reachFromEarlier(point, demanderFrom(point));
        }
      }
      if (timeline.runs(slot) && lacksDroppedTable(point)) {
        decisions.obstacles.add(
            new MendDecisions.Obstacle(
                slot.step().orElseThrow(),
                new Staleness(Staleness.Cause.UNKEPT, name(), "the night drops and undrops it"),
                Optional.empty()));
      } else if (timeline.runs(slot)) {
        requireOwnWrite(point);
      } else if (start.isPresent() && timeline.shields(point)) {
        start = Optional.empty();
      } else if (start.isPresent()
          && slot.write().isPresent()
          && slot.author() != WantedTimeline.Author.UNDONE
          && movesRows(point, running)) {
        requireCarry(start.get(), point);
      }
    }
  }

  /** For an UNDROP, the history has no table that a branch has mended and then dropped. */
  private boolean lacksDroppedTable(int point) {
    return timeline.isUndropped(point)
        || (point > 0
            && timeline.isUndropped(point - 1)
            && !canRewind(point - 1, TouchedUnits.EVERYTHING));
  }

  /** A step whose write has been settled, or has left the timeline, would be applied twice. */
  private void requireOwnWrite(int point) {
    NightMember step = slots().get(point).step().orElseThrow();
    boolean isAsIs = decisions.asIs.containsEntry(step, name());
    if (isAsIs) {
      boolean replacesAll =
          !step.onlyDoes(
              name(),
              WriteExtent.SUBPARTITION,
              WriteExtent.APPEND,
              WriteExtent.EDIT,
              WriteExtent.NONE);
      slots().stream()
          .skip(point + 1L)
          .flatMap(slot -> slot.step().stream())
          .filter(it -> replacesAll && it.own.isPresent())
          .forEach(later -> decisions.takeAlong(later, step, "it follows " + step.title()));
    } else if (slots().get(point).write().isEmpty()
        && step.result().filter(it -> it.writes().contains(name())).isPresent()
        && !decisions.resumed.contains(step)
        && !step.overwrites(name())
        && !step.onlyDoes(name(), WriteExtent.NONE)
        && slots().subList(0, point).stream()
            .flatMap(slot -> slot.step().stream())
            .noneMatch(it -> decisions.asIs.containsEntry(it, name()))) {
      obstruct(
          step,
          new Staleness(
              Staleness.Cause.UNREPEATABLE,
              name(),
              "the record no longer tells its rows from others"),
          point);
    }
  }

  private void reachFromEarlier(int point, NightMember demander) {
    for (int earlier = point - 1; earlier >= Math.max(0, point - MOST_STEPS_BACK); earlier--) {
      WantedTimeline.Slot slot = slots().get(earlier);
      if (slot.write().isPresent()
          && (canRewind(earlier, timeline.seriesUnitsFrom(earlier))
              || slot.write().get().startsAfresh())) {
        NameWrite write = slot.write().get();
        boolean isCarried =
            !write.redefines()
                && !write.startsAfresh()
                && (write.original().isPresent() || write.step().equals(StepId.NOBODY));
        if (isCarried) {
          decisions.reapplied.add(new MendDecisions.Position(name(), write.at()));
          return;
        }
        if (replay(
            slot,
            demander,
            "%s needs %s as this job left it".formatted(demander.title(), name()))) {
          return;
        }
        break;
      }
    }
    series.readEarlierWrites();
    obstruct(demander, lackOfVersion(), point);
  }

  private Staleness lackOfVersion() {
    boolean isMended =
        slots().stream().anyMatch(slot -> slot.write().flatMap(NameWrite::original).isPresent());
    return new Staleness(
        !series.mayRead(name())
            ? Staleness.Cause.FORBIDDEN
            : isMended ? Staleness.Cause.UNKEPT : Staleness.Cause.EXPIRED,
        name());
  }

  /** For a write that can be neither carried nor replayed. */
  private Staleness conflictWith(NameWrite write) {
    long night = write.step().night();
    if (!timeline.isOfOutsider(write)) {
      return new Staleness(
          Staleness.Cause.UNREPEATABLE, name(), "it is of the night " + series.nameOf(night));
    }
    long job = write.author().job();
    return new Staleness(
        Staleness.Cause.EDITED,
        name(),
        job == 0
            ? ""
            : "job %d, outside this night, has changed its %s"
                .formatted(job, write.redefines() ? "definition" : "rows"));
  }

  private void requireCarry(int start, int point) {
    WantedTimeline.Slot slot = slots().get(point);
    NameWrite write = slot.write().orElseThrow();
    List<WantedTimeline.Slot> changed =
        slots().subList(start, point).stream()
            .filter(it -> timeline.runs(it) || it.author() == WantedTimeline.Author.UNDONE)
            .toList();
    boolean isRedefined = changed.stream().anyMatch(timeline::redefines);
    Set<Long> touched =
        isRedefined ? TouchedUnits.EVERYTHING : WantedTimeline.unitsOf(changed.stream());
    Optional<NightMember> own = slot.step().filter(step -> step.own.isPresent());
    boolean isBlind =
        write.extent() == WriteExtent.SUBPARTITION && slot.author() == WantedTimeline.Author.SERIES;
    int refusals = decisions.refusals.count(new MendDecisions.Position(name(), write.at()));
    boolean conflicts =
        write.redefines()
            || write.startsAfresh()
            || (!isBlind && TouchedUnits.overlap(write.units().edited(), touched))
            || refusals > 1
            || (refusals > 0 && slot.author() == WantedTimeline.Author.SERIES)
            || own.filter(
                    step ->
                        isRedefined
                            || step.changesOf(name()).stream()
                                .anyMatch(SqlStatement.SetLayout.class::isInstance))
                .isPresent();
    Set<Long> hidden = Sets.union(unitsForWriter(start).orElse(Set.of()), touched);
    if (conflicts
        || (TouchedUnits.overlap(write.units().all(), hidden)
            && !series.allows(
                new NightCall.CanCarry(name(), write.at(), Set.copyOf(hidden), touched)))) {
      NightMember demander = demanderFrom(start);
      if (!replay(slot, demander, "it follows %s in %s".formatted(demander.title(), name()))) {
        obstruct(demander, conflicts ? conflictWith(write) : lackOfVersion(), start);
      }
    }
  }

  private boolean replay(WantedTimeline.Slot slot, NightMember demander, String reason) {
    series.readMembers(slot.write().orElseThrow().step().night());
    return slot.step().filter(step -> decisions.takeAlong(step, demander, reason)).isPresent();
  }

  /** The user may let the step run as things are, or the one before it that replaces the table. */
  private void obstruct(NightMember step, Staleness why, int point) {
    Stream<NightMember> replacers =
        slots().subList(0, Math.min(point + 1, slots().size())).reversed().stream()
            .filter(slot -> slot.write().filter(NameWrite::startsAfresh).isPresent())
            .flatMap(slot -> slot.step().stream());
    Optional<NightMember> remedy =
        Stream.concat(Stream.of(step), replacers)
            .filter(it -> it.own.isPresent() && mayRunAsIs(it))
            .findFirst();
    decisions.obstacles.add(new MendDecisions.Obstacle(step, why, remedy));
  }

  /** No append or edit is ever applied twice. */
  boolean mayRunAsIs(NightMember step) {
    return !timeline.isWrittenBy(step)
        || step.overwrites(name())
        || (!step.usesRowsOf(name())
            && step.changesOf(name()).stream()
                .limit(1)
                .map(StatementExtents::of)
                .anyMatch(it -> it == WriteExtent.SUBPARTITION || it == WriteExtent.OBJECT))
        || (!step.isDone()
            && slots().stream().noneMatch(slot -> slot.author() == WantedTimeline.Author.UNDONE));
  }

  /** The first running step that needs the name from a point on. */
  private NightMember demanderFrom(int point) {
    List<NightMember> running = runningUsers();
    return running.stream()
        .filter(
            user ->
                timeline.pointOf(user) > point
                    || (timeline.pointOf(user) == point && timeline.isWrittenBy(user)))
        .findFirst()
        .orElse(running.getLast());
  }

  /** Whether anybody gets to see the rows of a write that is carried. */
  boolean movesRows(int point, List<NightMember> running) {
    int end =
        IntStream.range(point, slots().size())
            .filter(timeline::shields)
            .findFirst()
            .orElse(slots().size());
    return end == slots().size()
        || running.stream().map(timeline::pointOf).anyMatch(it -> it > point && it <= end);
  }

  /**
   * The units to put back for a step that only reads the name. Empty if their version is not kept.
   */
  Optional<Set<Long>> unitsForReader(int point, NightMember reader) {
    Set<Long> units =
        timeline.needsFormerInputs(reader)
            ? WantedTimeline.unitsOf(slots().stream().skip(point))
            : timeline.seriesUnitsFrom(point);
    if (reader.usesRowsOf(name())) {
      return Optional.of(units).filter(_ -> canRewind(point, units));
    }
    boolean isRedefined =
        slots().stream()
            .skip(point)
            .anyMatch(slot -> slot.write().filter(NameWrite::redefines).isPresent());
    return isRedefined && canRewind(point, units)
        ? Optional.of(units)
        : Optional.of(Set.<Long>of()).filter(_ -> existsAsNow(point));
  }

  /** Likewise for the writes from a point on, up to the next that shields the rest. */
  Optional<Set<Long>> unitsForWriter(int start) {
    List<WantedTimeline.Slot> rest = slots().subList(start, slots().size());
    if (timeline.oldestFrom(start).isEmpty()) {
      return Optional.of(Set.of());
    }
    Optional<WantedTimeline.Slot> first =
        rest.stream()
            .filter(
                slot ->
                    slot.author() != WantedTimeline.Author.UNDONE
                        && (slot.write().isPresent() || timeline.runs(slot)))
            .findFirst()
            .filter(timeline::runs);
    Optional<NameWrite> old = first.flatMap(WantedTimeline.Slot::write);
    // A replacement inherits the constraints that it finds.
    boolean keepsDefinition =
        rest.stream().noneMatch(timeline::undoesConstraints)
            && rest.stream()
                .flatMap(slot -> slot.write().stream())
                .allMatch(
                    it ->
                        it.extent() != WriteExtent.DEFINITION
                            && !it.after().isEmpty()
                            && NameWrite.idIn(it.after()) == NameWrite.idIn(timeline.present)
                            && (it.before().isEmpty()
                                || NameWrite.idIn(it.before())
                                    == NameWrite.idIn(timeline.present)));
    boolean overwrites =
        first
            .flatMap(WantedTimeline.Slot::step)
            .filter(
                step ->
                    old.isPresent()
                        ? old.get().startsAfresh()
                            && (step.overwrites(name())
                                || (!old.get().before().isEmpty()
                                    && !old.get().before().contains("v")))
                        : step.overwrites(name()) && step.mayWrite().size() == 1)
            .isPresent();
    if (overwrites
        && keepsDefinition
        && (old.isPresent()
            || rest.stream()
                .noneMatch(
                    slot ->
                        slot.author() == WantedTimeline.Author.UNDONE && timeline.redefines(slot))
            || StatementExtents.of(
                    first.orElseThrow().step().orElseThrow().changesOf(name()).getFirst())
                == WriteExtent.OBJECT)) {
      return Optional.of(Set.of());
    }
    boolean isRead =
        rest.stream().anyMatch(slot -> slot.write().filter(NameWrite::redefines).isPresent())
            || runningUsers().stream()
                .anyMatch(
                    user ->
                        timeline.pointOf(user) >= start
                            && (user.usesRowsOf(name())
                                || !user.onlyDoes(
                                    name(),
                                    WriteExtent.NONE,
                                    WriteExtent.APPEND,
                                    WriteExtent.SUBPARTITION)));
    // What others have written since is an input only of the night's own steps.
    List<NightMember> readers =
        runningUsers().stream().filter(it -> it.usesRowsOf(name())).toList();
    boolean hidesAll = !readers.isEmpty() && readers.stream().allMatch(timeline::needsFormerInputs);
    Set<Long> active =
        WantedTimeline.unitsOf(
            rest.stream()
                .filter(it -> !timeline.isLate(it) && (hidesAll || timeline.isActive(it))));
    Set<Long> units =
        decisions.refusals.stream().anyMatch(it -> it.name().equals(name()))
            ? TouchedUnits.EVERYTHING
            : isRead ? Sets.union(timeline.seriesUnitsFrom(start), active) : active;
    Set<Long> needed =
        Set.copyOf(
            Sets.difference(
                units,
                old.filter(it -> it.extent() == WriteExtent.SUBPARTITION)
                    .map(it -> it.units().edited())
                    .orElse(Set.of())));
    if (canRewind(start, needed)) {
      return Optional.of(needed);
    }
    // A step that drops or replaces the table needs only the name, unless a RENAME would then carry
    // off the object that has it now.
    boolean movesAway =
        NameWrite.idIn(timeline.stateAt(start)) != NameWrite.idIn(timeline.present)
            && rest.stream()
                .flatMap(slot -> slot.write().stream())
                .anyMatch(it -> it.extent() == WriteExtent.DEFINITION && it.after().isEmpty());
    return Optional.of(Set.<Long>of())
        .filter(
            _ ->
                old.filter(it -> it.extent() == WriteExtent.OBJECT).isPresent()
                    && existsAsNow(start)
                    && !movesAway);
  }

  private boolean existsAsNow(int point) {
    return timeline.stateAt(point).isEmpty() == timeline.present.isEmpty();
  }

  private boolean canRewind(int point, Set<Long> units) {
    String state = timeline.stateAt(point);
    return units.isEmpty()
        || state.isEmpty()
        || state.equals(timeline.present)
        || series.allows(new NightCall.CanRewind(name(), timeline.positionOf(point), units));
  }

  /** The running steps that must share a branch for this name's sake. */
  List<NightMember> connectedSteps() {
    int first = Iterables.indexOf(slots(), timeline::isActive);
    if (first < 0 || timeline.oldestFrom(first).isEmpty()) {
      return List.of();
    }
    return runningUsers().stream()
        .filter(
            user -> {
              int point = timeline.pointOf(user);
              return timeline.isWrittenBy(user)
                  || timeline.oldestFrom(point).isPresent()
                  || (point > 0 && slots().get(point - 1).author() == WantedTimeline.Author.UNDONE)
                  || slots().subList(0, point).stream().noneMatch(timeline::runs);
            })
        .toList();
  }

  List<NightMember> readersAt(int point, List<NightMember> running) {
    return running.stream()
        .filter(user -> !timeline.isWrittenBy(user) && timeline.pointOf(user) == point)
        .toList();
  }

  /** One that reads the name as it is needs nothing. */
  List<NightMember> runningUsers() {
    return timeline.users.stream()
        .filter(
            user ->
                decisions.runs(user)
                    && (timeline.isWrittenBy(user) || !decisions.asIs.containsEntry(user, name())))
        .toList();
  }

  private List<WantedTimeline.Slot> slots() {
    return timeline.slots;
  }

  private String name() {
    return timeline.name;
  }
}
