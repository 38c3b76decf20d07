package io.stowage.cli.night;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.model.schema.WriteExtent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The writes to one name, in the order that the present files ask for.
 *
 * <p>A step's write stands where the step does. Anybody else's follows all that it followed when it
 * was made, so a step that reads the name sees it unless the night writes the name in between.
 */
final class WantedTimeline {
  /** Whose a write is. */
  enum Author {
    /** Of the night or of a later one in its series. It must not be seen too early. */
    SERIES,
    /** Of a step that has been corrected. */
    UNDONE,
    OTHER
  }

  /**
   * A write that is in the timeline, or that a step may yet make.
   *
   * @param step empty if nobody can make the write again
   */
  record Slot(long order, Optional<NameWrite> write, Optional<NightMember> step, Author author) {
    Set<Long> units() {
      return write.map(it -> it.units().all()).orElse(Set.of());
    }
  }

  final String name;
  final String present;
  final String revision;
  final List<Slot> slots;

  /** The steps that use the name, in their order. */
  final List<NightMember> users;

  private final NightSteps steps;
  private final MendDecisions decisions;
  private final Map<NightMember, Integer> places = new HashMap<>();

  /** For each point, the oldest write that comes at or after it. */
  private final List<Optional<NameWrite>> oldestFrom = new ArrayList<>();

  WantedTimeline(
      NightReply.NameTimeline recorded,
      List<NightMember> users,
      NightSteps steps,
      MendDecisions decisions) {
    name = recorded.name();
    present = recorded.state();
    revision = NameWrite.revisionOf(recorded.writes());
    this.users = users;
    this.steps = steps;
    this.decisions = decisions;
    slots = new WritePlacer(name, users, steps, decisions).slotsFor(recorded.writes());
    Optional<NameWrite> oldest = Optional.empty();
    oldestFrom.add(oldest);
    for (int point = slots.size() - 1; point >= 0; point--) {
      int place = point;
      slots.get(point).step.ifPresent(step -> places.put(step, place));
      oldest =
          Stream.concat(oldest.stream(), slots.get(point).write.stream())
              .min(Comparator.comparingLong(NameWrite::at));
      oldestFrom.add(oldest);
    }
    Collections.reverse(oldestFrom);
  }

  /** The number of slots that come before a step. */
  int pointOf(NightMember step) {
    Integer own = places.get(step);
    if (own != null) {
      return own;
    }
    int found =
        Collections.binarySearch(
            Lists.transform(slots, slot -> slot.order < step.order ? 0 : 2), 1);
    return needsFormerInputs(step) ? beforeUnseenWrites(step, -found - 1) : -found - 1;
  }

  /** Steps back over the writes that outsiders have made since a step read the name. */
  private int beforeUnseenWrites(NightMember step, int point) {
    String read = step.result().orElseThrow().reads().getOrDefault(name, "");
    int found = point;
    for (int at = point - 1; at >= 0 && !read.isEmpty() && !isLate(slots.get(at)); at--) {
      Optional<NameWrite> write = slots.get(at).write;
      if (write.filter(it -> !isOfOutsider(it)).isPresent() || runs(slots.get(at))) {
        break;
      }
      if (write.stream()
          .flatMap(it -> Stream.concat(Stream.of(it.states()), it.original().stream()))
          .anyMatch(it -> it.before().equals(read) && !it.after().equals(read))) {
        found = at;
      }
    }
    return found;
  }

  /** See {@link ReplayedRead}. */
  boolean needsFormerInputs(NightMember step) {
    return decisions.needsFormerInputs(step, steps.series());
  }

  boolean isOfOutsider(NameWrite write) {
    return steps.series().rankOf(write.step().night()).isEmpty();
  }

  /** See {@link LateRows}. */
  boolean isLate(Slot slot) {
    return slot.write.filter(it -> decisions.isLate(name, it)).isPresent();
  }

  /** The steps that may correct one which has changed neither rows nor columns. */
  Stream<NightMember> correctorsOfAttributes() {
    return slots.stream()
        .flatMap(slot -> slot.write.stream())
        .filter(write -> write.extent() == WriteExtent.NONE && steps.isWithdrawn(write.step()))
        .flatMap(
            write ->
                users.stream()
                    .filter(user -> isWrittenBy(user) && steps.mayCorrect(user, write.step())));
  }

  boolean isWrittenBy(NightMember step) {
    return places.containsKey(step);
  }

  /** The write that the catalog must undo first, to get to a point. */
  Optional<NameWrite> oldestFrom(int point) {
    return oldestFrom.get(point);
  }

  long positionOf(int point) {
    return oldestFrom(point).map(NameWrite::at).orElse(NameWrite.END);
  }

  /** It holds unless the point {@link #isChanged}. */
  String stateAt(int point) {
    return oldestFrom(point).map(NameWrite::before).orElse(present);
  }

  /** Whether the write in a slot was made after one that now follows it. */
  boolean hasMovedUp(int point) {
    return slots.get(point).write.filter(write -> positionOf(point + 1) < write.at()).isPresent();
  }

  /** Whether the run makes, undoes or carries anew the write of a slot. */
  boolean isActive(Slot slot) {
    return slot.author == Author.UNDONE
        || runs(slot)
        || isLate(slot)
        || slot.write
            .filter(it -> decisions.reapplied.contains(new MendDecisions.Position(name, it.at())))
            .isPresent();
  }

  boolean runs(Slot slot) {
    return slot.step.filter(decisions::runs).isPresent();
  }

  /** Whether it is that of a corrected replacement, which has left the table other constraints. */
  boolean undoesConstraints(Slot slot) {
    return slot.author == Author.UNDONE
        && slot.write.filter(NameWrite::changesConstraints).isPresent();
  }

  /** Whether a slot may change more than rows. */
  boolean redefines(Slot slot) {
    return slot.write
        .map(NameWrite::redefines)
        .orElseGet(
            () ->
                runs(slot)
                    && !slot.step
                        .orElseThrow()
                        .onlyDoes(
                            name,
                            WriteExtent.NONE,
                            WriteExtent.APPEND,
                            WriteExtent.EDIT,
                            WriteExtent.SUBPARTITION,
                            WriteExtent.ALL_ROWS));
  }

  /** Whether a write that stays leaves what it left before, whatever the run does ahead of it. */
  boolean shields(int point) {
    Slot slot = slots.get(point);
    if (slot.author != Author.SERIES
        || isActive(slot)
        || slot.write.filter(NameWrite::startsAfresh).isEmpty()
        || isUndropped(point)) {
      return false;
    }
    NameWrite write = slot.write.orElseThrow();
    List<Slot> before = slots.subList(0, point);
    return before.stream().noneMatch(this::undoesConstraints)
        && before.stream().flatMap(it -> it.write.stream()).allMatch(it -> it.at() < write.at())
        && ((write.redefines() && !mayBeRefresh(write))
            || before.reversed().stream()
                .takeWhile(
                    it ->
                        isActive(it)
                            || it.write
                                .filter(other -> other.extent() == WriteExtent.OBJECT)
                                .filter(other -> !mayBeRefresh(other))
                                .isEmpty())
                .filter(it -> it.step.filter(step -> step.refreshes(name)).isEmpty())
                .noneMatch(it -> isActive(it) && redefines(it)));
  }

  /**
   * Whether a step reads or refreshes a view whose query neither the cluster nor the files have.
   */
  boolean isFormerView(NightMember step) {
    int point = pointOf(step);
    String state = stateAt(point);
    boolean isFormer =
        step.refreshes(name)
            ? NameWrite.idIn(state) != NameWrite.idIn(present)
            : state.contains("v") && !state.equals(present) && step.plan.queried().contains(name);
    return isFormer
        && !state.isEmpty()
        && slots.subList(0, point).stream()
            .flatMap(slot -> slot.step.stream())
            .noneMatch(it -> it.definesView(name));
  }

  /** Whether a slot has dropped the table, and the files may bring its rows back afterwards. */
  boolean isUndropped(int point) {
    return slots.get(point).write.filter(it -> it.after().isEmpty()).isPresent()
        && slots.subList(point, slots.size()).stream()
            .flatMap(slot -> slot.step.stream())
            .flatMap(step -> step.changesOf(name).stream())
            .anyMatch(StatementEffect::undrops);
  }

  /** The record shows a REFRESH as a new table, although it keeps the query that it finds. */
  private boolean mayBeRefresh(NameWrite write) {
    return NameWrite.idIn(write.before()) == NameWrite.idIn(write.after())
        && users.stream().anyMatch(user -> user.materializes(name));
  }

  /** The nearest slot by which the run changes what the name means at a point. */
  Optional<Slot> changeBefore(int point) {
    for (int at = point - 1; at >= 0; at--) {
      if (isActive(slots.get(at)) && !onlyDescribes(slots.get(at))) {
        int from = at;
        return IntStream.range(from + 1, point).anyMatch(this::shields)
            ? Optional.empty()
            : Optional.of(slots.get(at));
      }
    }
    return Optional.empty();
  }

  private boolean onlyDescribes(Slot slot) {
    return slot.step
        .filter(step -> !step.changesOf(name).isEmpty() && step.onlyDoes(name, WriteExtent.NONE))
        .isPresent();
  }

  boolean isChanged(int point) {
    return changeBefore(point).isPresent();
  }

  /** Empty if that depends on a step which has yet to run. */
  Optional<Boolean> existsAt(int point) {
    for (Slot slot : slots.subList(0, point).reversed()) {
      if (slot.write.isEmpty() && redefines(slot)) {
        return Optional.empty();
      }
      if (slot.write.isPresent() && slot.author != Author.UNDONE) {
        return Optional.of(!slot.write.get().after().isEmpty());
      }
    }
    return Optional.of(!stateAt(0).isEmpty());
  }

  /** The units that the series has written from a point on. The others are inputs. */
  Set<Long> seriesUnitsFrom(int point) {
    List<Slot> rest = slots.subList(point, slots.size());
    return rest.stream().anyMatch(slot -> slot.write.filter(NameWrite::redefines).isPresent())
        ? TouchedUnits.EVERYTHING
        : unitsOf(rest.stream().filter(slot -> slot.author != Author.OTHER));
  }

  static Set<Long> unitsOf(Stream<Slot> some) {
    Set<Long> units = some.flatMap(slot -> slot.units().stream()).collect(Collectors.toSet());
    return units.contains(TouchedUnits.ALL) ? TouchedUnits.EVERYTHING : units;
  }

  boolean isFollowedByOthers(NightMember writer) {
    return slots.stream()
        .skip(pointOf(writer) + 1L)
        .filter(slot -> slot.write.isPresent())
        .limit(1)
        .anyMatch(slot -> slot.author == Author.OTHER);
  }

  /** The writes of others after a moment. */
  Stream<NameWrite> othersWritesSince(long moment, int from, int to) {
    return slots.subList(from, to).stream()
        .filter(slot -> slot.author == Author.OTHER)
        .flatMap(slot -> slot.write.stream())
        .filter(write -> write.author().doneAt() > moment);
  }

  /**
   * Whether somebody has edited what the night made of a table that it shares with others, so that
   * neither the old rows nor the present ones are a reader's input.
   */
  boolean isOverwrittenFor(NightMember reader, Predicate<NameWrite> counts) {
    int point = pointOf(reader);
    int first =
        Iterables.indexOf(
            slots,
            slot ->
                slot.write
                        .filter(it -> steps.isOwn(it.step()) && it.extent() != WriteExtent.NONE)
                        .isPresent()
                    && slot.author != Author.OTHER);
    if (first < 0
        || slots.subList(Math.min(first, point), point).stream()
            .anyMatch(
                slot ->
                    slot.author != Author.OTHER
                        && slot.write
                            .filter(it -> steps.isOwn(it.step()) && it.startsAfresh())
                            .isPresent())) {
      return false;
    }
    Set<Long> written = new HashSet<>();
    Set<Long> cleaned = new HashSet<>();
    boolean hasOnlyAppended = true;
    for (int at = first; at < slots.size(); at++) {
      Slot slot = slots.get(at);
      if (slot.author != Author.OTHER) {
        if (at >= point && slot.write.filter(NameWrite::startsAfresh).isPresent()) {
          return false;
        }
        written.addAll(slot.units());
        hasOnlyAppended &=
            slot.write
                .filter(it -> it.extent() != WriteExtent.APPEND && it.extent() != WriteExtent.NONE)
                .isEmpty();
        if (at < point) {
          slot.write
              .filter(
                  it ->
                      steps.isOwn(it.step())
                          && (it.extent() == WriteExtent.EDIT || it.units().added().isEmpty()))
              .ifPresent(it -> cleaned.addAll(it.units().edited()));
        }
      } else if (hasOnlyAppended
          && at < point
          && slot.write
              .filter(it -> it.extent() == WriteExtent.EDIT && !it.step().equals(StepId.NOBODY))
              .isPresent()) {
        // Another night's edit is known not to be a new delivery.
        written.addAll(slot.units());
      } else if (othersWritesSince(reader.doneAt(), at, at + 1)
          .filter(counts)
          .map(NameWrite::units)
          .anyMatch(
              units ->
                  units.edited().contains(TouchedUnits.ALL)
                      || TouchedUnits.overlap(units.edited(), written)
                      || TouchedUnits.overlap(units.added(), cleaned))) {
        return true;
      }
    }
    return false;
  }
}
