package io.stowage.catalog.night;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.catalog.schema.PastTableReader;
import io.stowage.catalog.table.TableVersion;
import io.stowage.model.schema.WriteExtent;
import io.stowage.model.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Has the later writes of a timeline follow those that a branch has made. */
record WriteCarrier(NightBranch branch) {
  /** Some units get other files, and some more files. Or else the caller inserts rows. */
  private record Transfer(
      Set<Long> replaced, PastUnitFinder.FoundFiles files, Optional<NightReply.RowsToCarry> rows) {}

  boolean canCarry(NightCall.CanCarry call) {
    var past = new PastUnitFinder(branch.timelines(), branch.user(), call.name(), call.write());
    Optional<TableVersion> now =
        branch.editor().current(call.name()).map(PastTableReader.ReadableVersion::version);
    return !past.writes().isEmpty()
        && transfer(past, 0, now, call.hidden(), call.touched(), Set.of()).isPresent();
  }

  NightReply carry(NightCall.Carry call) {
    String name = call.name();
    NameDraft draft =
        branch
            .store()
            .draft(branch.transaction(), name)
            .filter(it -> it.rewinding().isPresent())
            .orElseThrow(() -> ReceiptRequest.overtakenAt(name));
    if (!isOnlyAppendedTo(draft)) {
      throw ReceiptRequest.overtakenAt(name);
    }
    var past =
        new PastUnitFinder(
            branch.timelines(), branch.user(), name, draft.rewinding().orElseThrow().from());
    NightReply reply = NightReply.DONE;
    for (long position : call.writes()) {
      NameDraft.Rewinding rewinding = draft.rewinding().orElseThrow();
      if (!rewinding.carried().contains(position)) {
        Optional<NameDraft> next =
            carry(draft, past, past.pointOf(position), call.movesRows(), rewinding.hidden());
        if (next.isEmpty()) {
          reply = new NightReply.CarryRefused(position);
          break;
        }
        draft = next.get();
      }
      Optional<NightReply.RowsToCarry> rows =
          draft.rewinding().orElseThrow().rows().filter(it -> it.write() == position);
      if (rows.isPresent()) {
        reply = rows.get();
        break;
      }
    }
    branch.store().put(branch.transaction(), draft);
    return reply;
  }

  /**
   * Carries the appends that have come since the plan, as if they had waited for the COMMIT. Throws
   * if anything else has come, or if one would have to be inserted again.
   */
  NameDraft catchUp(NameDraft draft) {
    String name = draft.name();
    NameDraft.Rewinding rewinding = draft.rewinding().orElseThrow();
    if (rewinding.revision().equals(branch.timelines().revisionOf(name))) {
      return draft;
    }
    if (!isOnlyAppendedTo(draft)) {
      throw ReceiptRequest.overtakenAt(name);
    }
    var past = new PastUnitFinder(branch.timelines(), branch.user(), name, rewinding.from());
    int planned = Iterables.indexOf(past.writes(), write -> write.wasLastAt(rewinding.revision()));
    NameDraft next = draft;
    for (int point = planned + 1; point < past.writes().size(); point++) {
      boolean isInCopy = past.writes().get(point).at() <= rewinding.copiedThrough();
      next =
          carry(next, past, point, true, isInCopy ? rewinding.hidden() : TouchedUnits.EVERYTHING)
              .filter(it -> it.rewinding().orElseThrow().rows().equals(rewinding.rows()))
              .orElseThrow(() -> ReceiptRequest.overtakenAt(name));
    }
    branch.store().put(branch.transaction(), next);
    return next;
  }

  private boolean isOnlyAppendedTo(NameDraft draft) {
    NameDraft.Rewinding rewinding = draft.rewinding().orElseThrow();
    return branch
        .timelines()
        .isOnlyAppendedTo(draft.name(), rewinding.from(), rewinding.revision());
  }

  private Optional<NameDraft> carry(
      NameDraft draft, PastUnitFinder past, int point, boolean movesRows, Set<Long> hidden) {
    String name = draft.name();
    NameDraft.Rewinding rewinding = draft.rewinding().orElseThrow();
    NameWrite write = past.writes().get(point);
    long scheme = write.units().scheme();
    List<NameWrite> fresh =
        draft.writes().stream()
            .filter(it -> it.at() == 0)
            .map(it -> it.with(it.units().under(scheme)))
            .toList();
    // Writes that have been undone, or that are to change places with this one, count as the
    // mend's.
    Stream<NameWrite> displaced =
        past.writes().stream()
            .filter(
                it ->
                    it.at() >= rewinding.position()
                        && rewinding.carried().contains(it.at()) == it.at() > write.at()
                        && it.at() != write.at());
    Set<Long> touched = NightBranch.unitsOf(Stream.concat(fresh.stream(), displaced));
    Set<Long> edited =
        fresh.stream().flatMap(it -> it.units().edited().stream()).collect(Collectors.toSet());
    Optional<Transfer> transfer =
        !movesRows
            ? Optional.of(new Transfer(Set.of(), PastUnitFinder.FoundFiles.NONE, Optional.empty()))
            : transfer(
                past,
                point,
                branch.editor().current(name).map(PastTableReader.ReadableVersion::version),
                hidden,
                touched,
                edited);
    if (transfer.isEmpty()) {
      return Optional.empty();
    }
    branch.splice(name, transfer.get().replaced, transfer.get().files);
    boolean isSame = draft.state().equals(write.before());
    String after =
        isSame || write.startsAfresh()
            ? write.after()
            : write.before().equals(write.after())
                ? draft.state()
                : NameWrite.idIn(write.after())
                    + ".c"
                    + branch.names().objects().sequence().getAsLong();
    var carried =
        new NameWrite(
            write.at(),
            write.author(),
            new NameWrite.StateChange(draft.state(), after),
            write.extent(),
            write
                .units()
                .withFresh(
                    Sets.filter(
                        write.units().fresh(),
                        unit -> !TouchedUnits.overlap(touched, Set.of(unit)))),
            isSame ? write.original() : write.original().or(() -> Optional.of(write.states())),
            isSame ? write.replacedDefinition() : viewLeftIn(draft),
            "",
            write.changesConstraints());
    boolean isAllowed =
        (transfer.get().replaced.isEmpty() && transfer.get().files.files().isEmpty())
            || branch.editor().mayReplace(name, true);
    return Optional.of(
        draft.then(
            carried, Optional.of(rewinding.carrying(write.at(), isAllowed, transfer.get().rows))));
  }

  /**
   * Empty if the write does not commute with the mend, or its rows are gone.
   *
   * @param touched the units that the mend has made differ
   * @param edited those of them in which it has changed rows that were there
   */
  private static Optional<Transfer> transfer(
      PastUnitFinder past,
      int point,
      Optional<TableVersion> target,
      Set<Long> hidden,
      Set<Long> touched,
      Set<Long> edited) {
    NameWrite write = past.writes().get(point);
    TouchedUnits units = write.units();
    Set<Long> replaced = new TreeSet<>();
    List<Optional<PastUnitFinder.FoundFiles>> parts = new ArrayList<>();
    boolean isAllHidden = true;
    for (long unit : units.all()) {
      boolean isEdit = TouchedUnits.overlap(units.edited(), Set.of(unit));
      boolean isTouched = TouchedUnits.overlap(touched, Set.of(unit));
      if (!TouchedUnits.covers(hidden, unit)) {
        // The write has stayed in the table, so the replay has come after it.
        if (TouchedUnits.overlap(isEdit ? touched : edited, Set.of(unit))
            || TouchedUnits.overlap(hidden, Set.of(unit))) {
          return Optional.empty();
        }
        isAllHidden = false;
      } else if (write.redefines()
          || (isEdit && isTouched && write.extent() != WriteExtent.SUBPARTITION)) {
        return Optional.empty();
      } else if (isEdit || !isTouched) {
        replaced.add(unit);
        parts.add(past.filesAt(point + 1, unit));
      } else {
        parts.add(past.filesAddedBy(point, unit));
      }
    }
    if (parts.isEmpty()) {
      return Optional.of(new Transfer(replaced, PastUnitFinder.FoundFiles.NONE, Optional.empty()));
    }
    // Only an INSERT checks keys.
    Optional<Transfer> byFiles =
        target
            .filter(it -> it.table().declaredKeys().isEmpty() || touched.isEmpty())
            .filter(
                it ->
                    replaced.isEmpty()
                        || replaced.contains(TouchedUnits.ALL)
                        || past.hasUnitsOf(it))
            .flatMap(
                it -> PastUnitFinder.FoundFiles.allOf(parts).filter(found -> past.fit(found, it)))
            .map(found -> new Transfer(replaced, found, Optional.empty()));
    return byFiles.isPresent() || !isAllHidden || !units.edited().isEmpty()
        ? byFiles
        : target.flatMap(it -> byRows(past, write, it));
  }

  private static Optional<Transfer> byRows(
      PastUnitFinder past, NameWrite write, TableVersion target) {
    NameWrite.StateChange states = write.original().orElse(write.states());
    Function<Table, List<?>> columns =
        table -> table.fields().stream().map(field -> List.of(field.name(), field.type())).toList();
    List<Long> versions =
        Stream.of(states.before(), states.after())
            .flatMap(state -> past.versionIn(state).stream())
            .map(source -> source.version().table())
            .filter(table -> columns.apply(table).equals(columns.apply(target.table())))
            .map(Table::dataVersion)
            .toList();
    return Optional.of(versions)
        .filter(both -> both.size() == 2)
        .map(
            both ->
                new Transfer(
                    Set.of(),
                    PastUnitFinder.FoundFiles.NONE,
                    Optional.of(
                        new NightReply.RowsToCarry(write.at(), both.getFirst(), both.getLast()))));
  }

  /** No history has a view, so the write that replaces a mended one keeps it for the next mend. */
  private ByteString viewLeftIn(NameDraft draft) {
    boolean isJustMade = !draft.writes().isEmpty() && draft.writes().getLast().at() == 0;
    return isJustMade && draft.state().contains("v") && branch.timelines().isCareful()
        ? branch.editor().definitionOf(draft.name())
        : ByteString.EMPTY;
  }
}
