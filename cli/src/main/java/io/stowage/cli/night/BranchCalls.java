package io.stowage.cli.night;

import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Turns the replay of one name into the calls that a branch makes between its steps. */
final class BranchCalls {
  private final NameReplay replay;
  private final WantedTimeline timeline;

  BranchCalls(NameReplay replay) {
    this.replay = replay;
    timeline = replay.timeline();
  }

  /**
   * Gives each step of a branch the calls that come before it, and returns those that come last.
   *
   * @param mayBeTaken whether an earlier step may have had the table put back under a former name
   */
  List<NightCall> callsFor(
      Set<NightMember> branch, boolean mayBeTaken, BiConsumer<NightMember, NightCall> before) {
    List<NightMember> running = replay.runningUsers().stream().filter(branch::contains).toList();
    boolean rewrites = replay.connectedSteps().stream().anyMatch(branch::contains);
    List<NightCall> due = new ArrayList<>();
    Consumer<NightMember> send =
        step -> {
          due.forEach(call -> before.accept(step, call));
          due.clear();
        };
    boolean isOpen = false;
    boolean isChanged = false;
    boolean isRewound = false;
    // That of the branch's latest write, if one of its steps has written on the branch.
    Optional<Long> lastNight = Optional.empty();
    for (int point = 0; point <= timeline.slots.size(); point++) {
      long position = timeline.positionOf(point);
      for (NightMember reader : replay.readersAt(point, running)) {
        Optional<String> shown =
            new ReplayedRead(timeline, reader, replay.series()).versionToShow();
        if (shown.isPresent()) {
          due.add(new NightCall.ShowVersion(timeline.name, shown.get()));
          isRewound = true;
        } else if (!isChanged) {
          Set<Long> units = replay.unitsForReader(point, reader).orElseThrow();
          if (isRewound
              || (timeline.stateAt(point).equals(timeline.present)
                  ? mayBeTaken
                  : reader.usesRowsOf(timeline.name) || !units.isEmpty())) {
            due.add(
                new NightCall.Rewind(
                    timeline.name, position, units, isOpen ? timeline.revision : ""));
            isRewound = true;
          }
        }
        send.accept(reader);
      }
      if (point == timeline.slots.size()) {
        break;
      }
      WantedTimeline.Slot slot = timeline.slots.get(point);
      Optional<NightMember> step = slot.step().filter(running::contains);
      if (!isChanged
          && (step.isPresent()
              || (rewrites && timeline.isActive(slot) && position != NameWrite.END))) {
        if (isRewound || mayBeTaken || position != NameWrite.END) {
          due.add(
              new NightCall.Rewind(
                  timeline.name,
                  position,
                  replay.unitsForWriter(point).orElseThrow(),
                  timeline.revision));
          isRewound = true;
          isOpen = true;
        }
        isChanged = true;
      }
      if (isOpen
          && isChanged
          && (step.isPresent() || slot.write().isPresent())
          && slot.author() != WantedTimeline.Author.UNDONE) {
        long night =
            step.map(it -> it.id).orElseGet(() -> slot.write().orElseThrow().step()).night();
        if (lastNight.filter(it -> it != night).isPresent() && !erases(branch)) {
          due.add(new NightCall.KeepVersion(timeline.name));
        }
      }
      if (step.isPresent()) {
        send.accept(step.get());
        // A ledger's COPY may never load its files again, so it counts as a night of its own.
        lastNight = Optional.of(step.get().hasLedger() ? -1 : step.get().id.night());
      } else if (isOpen
          && slot.write().isPresent()
          && slot.author() != WantedTimeline.Author.UNDONE) {
        isChanged &= !timeline.shields(point);
        boolean movesRows = isChanged && replay.movesRows(point, replay.runningUsers());
        lastNight = lastNight.filter(it -> movesRows && it == slot.write().get().step().night());
        addCarry(due, slot.write().get().at(), movesRows);
      }
    }
    if (isOpen && !isChanged) {
      due.add(new NightCall.Rewind(timeline.name, NameWrite.END, Set.of(), timeline.revision));
    }
    return due;
  }

  /** The history must not get rows that a step purges before anybody has published them. */
  private boolean erases(Set<NightMember> branch) {
    return branch.stream()
        .filter(replay.decisions()::runs)
        .flatMap(step -> step.job().statements().stream())
        .anyMatch(
            it ->
                it instanceof SqlStatement.ChangeSchema(_, SchemaCommand.PurgeTables _)
                    || (it instanceof SqlStatement.CompactTable
                        && !StatementEffect.hasWord(it, "minor")));
  }

  private void addCarry(List<NightCall> due, long position, boolean movesRows) {
    List<Long> writes = new ArrayList<>(List.of(position));
    if (!due.isEmpty()
        && due.getLast() instanceof NightCall.Carry last
        && last.movesRows() == movesRows) {
      writes.addAll(0, last.writes());
      due.removeLast();
    }
    due.add(new NightCall.Carry(timeline.name, writes, movesRows));
  }
}
