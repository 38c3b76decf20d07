package io.stowage.cli.night;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.cli.night.WantedTimeline.Author;
import io.stowage.cli.night.WantedTimeline.Slot;
import io.stowage.model.schema.WriteExtent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Puts the recorded writes to a name, and those that steps may yet make, into their wanted order.
 */
final class WritePlacer {
  private final String name;
  private final List<NightMember> users;
  private final NightSteps steps;
  private final MendDecisions decisions;
  private final List<Slot> slots = new ArrayList<>();

  WritePlacer(String name, List<NightMember> users, NightSteps steps, MendDecisions decisions) {
    this.name = name;
    this.users = users;
    this.steps = steps;
    this.decisions = decisions;
  }

  /** Call it once. */
  List<Slot> slotsFor(List<NameWrite> writes) {
    List<NightMember> writers =
        users.stream().filter(user -> user.mayWrite().contains(name)).toList();
    place(writes, writers);
    writers.stream()
        .filter(writer -> decisions.asIs.containsEntry(writer, name))
        .forEach(writer -> settleBefore(writer.order));
    Set<NightMember> placed =
        slots.stream().flatMap(slot -> slot.step().stream()).collect(Collectors.toSet());
    writers.stream()
        .filter(writer -> !placed.contains(writer))
        .forEach(
            writer ->
                slots.add(
                    new Slot(writer.order, Optional.empty(), Optional.of(writer), Author.SERIES)));
    users.stream()
        .filter(user -> user.own.isPresent() && user.usesRowsOf(name))
        .findFirst()
        .ifPresent(
            first ->
                slots.replaceAll(
                    slot ->
                        slot.write().filter(it -> decisions.isLate(name, it)).isPresent()
                            ? new Slot(first.order - 2, slot.write(), slot.step(), slot.author())
                            : slot));
    slots.sort(Comparator.comparingLong(Slot::order));
    return slots;
  }

  private void place(List<NameWrite> writes, List<NightMember> writers) {
    NightSeries series = steps.series();
    Map<StepId, Long> latest =
        writes.stream().collect(Collectors.toMap(NameWrite::step, NameWrite::at, Math::max));
    Multiset<StepId> writeCounts = HashMultiset.create(Lists.transform(writes, NameWrite::step));
    Set<Long> outOfTurn = new HashSet<>();
    long last = 0;
    for (NameWrite write : writes) {
      long night = write.step().night();
      Optional<NightMember> step =
          steps
              .member(write.step())
              .filter(_ -> Objects.equals(latest.get(write.step()), write.at()));
      if (write.author().asIs() && !steps.isOwn(write.step())) {
        outOfTurn.add(night);
      }
      Optional<Integer> rank = series.rankOf(night).filter(_ -> !outOfTurn.contains(night));
      List<NightMember> correctors =
          steps.isWithdrawn(write.step()) && write.extent() != WriteExtent.NONE
              ? writers.stream()
                  .filter(
                      it ->
                          steps.mayCorrect(it, write.step())
                              && !decisions.heldBack.containsKey(it)
                              && !it.onlyDoes(name, WriteExtent.NONE))
                  .toList()
              : List.of();
      Slot slot;
      if (!correctors.isEmpty()) {
        long after = last;
        slot =
            new Slot(
                correctors.stream()
                        .filter(it -> it.order > after)
                        .findFirst()
                        .orElse(correctors.getLast())
                        .order
                    - 1,
                Optional.of(write),
                Optional.empty(),
                Author.UNDONE);
      } else if (steps
          .member(write.step())
          .filter(it -> isEarlierLoad(it, step.isPresent()))
          .isPresent()) {
        long before = steps.member(write.step()).orElseThrow().order - 1;
        slot = new Slot(before, Optional.of(write), Optional.empty(), Author.SERIES);
      } else if (step.filter(it -> it.own.isPresent()).isPresent()) {
        // What the step wrote before it ran as things were stays settled through later mends.
        if (write.author().asIs()
            || (writeCounts.count(write.step()) > 1 && !step.get().hasLedger())) {
          last = Math.min(last, settleBefore(step.get().order));
        }
        slot =
            new Slot(
                decisions.heldBack.containsKey(step.get())
                    ? Math.max(last, step.get().order)
                    : step.get().order,
                Optional.of(write),
                step,
                Author.SERIES);
      } else if (steps.isOwn(write.step())) {
        long after =
            users.stream()
                .filter(it -> it.own.isPresent() && steps.ranBefore(it, write))
                .mapToLong(it -> it.order + 1)
                .max()
                .orElse(0);
        slot =
            new Slot(
                Math.max(last, step.map(it -> it.order).orElse(after)),
                Optional.of(write),
                step,
                Author.SERIES);
      } else if (rank.isPresent()) {
        slot =
            new Slot(
                Math.max(
                    last, step.map(it -> it.order).orElse(NightMember.orderOf(rank.get(), -1))),
                Optional.of(write),
                step,
                rank.get() > series.ownRank() || step.isPresent() ? Author.SERIES : Author.OTHER);
      } else {
        boolean isTurn = write.startsAfresh() && isScratch();
        slot =
            new Slot(
                isTurn ? Math.max(last, NightMember.orderOf(series.ownRank() + 1L, -1)) : last,
                Optional.of(write),
                Optional.empty(),
                isTurn ? Author.SERIES : Author.OTHER);
      }
      slots.add(slot);
      last =
          Math.max(
              last,
              slot.order()
                  + (slot.author() == Author.UNDONE
                      ? 2
                      : slot.step().isPresent() && slot.order() % NightMember.STRIDE == 0 ? 1 : 0));
    }
  }

  /** A COPY that is resumed leaves what it has loaded before, ahead of what it adds. */
  private boolean isEarlierLoad(NightMember author, boolean isItsLatest) {
    return author.own.isPresent()
        && author.hasLedger()
        && (!isItsLatest
            || decisions.resumed.contains(author)
            || author.result().filter(it -> !it.writes().contains(name)).isPresent());
  }

  /**
   * Whether the night starts the table afresh and then reads it, so that other nights may take
   * turns.
   */
  private boolean isScratch() {
    return slots.stream()
        .filter(
            slot ->
                slot.write().filter(it -> steps.isOwn(it.step()) && it.startsAfresh()).isPresent())
        .limit(1)
        .anyMatch(
            start ->
                users.stream()
                    .anyMatch(user -> user.order > start.order() && user.usesRowsOf(name)));
  }

  /**
   * A step that has run on the name as it was comes after all writes so far. Returns their order.
   */
  @CanIgnoreReturnValue
  private long settleBefore(long order) {
    slots.replaceAll(
        slot ->
            slot.order() < order - 1
                ? slot
                : new Slot(order - 1, slot.write(), Optional.empty(), Author.OTHER));
    return order - 1;
  }
}
