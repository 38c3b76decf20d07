package io.stowage.catalog.night;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.catalog.schema.Namespace;
import io.stowage.catalog.schema.PastTableReader;
import io.stowage.catalog.schema.PrivateCopyEditor;
import io.stowage.catalog.table.TableVersion;
import io.stowage.catalog.table.VersionSplicer;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.WriteExtent;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Rewinds names within a transaction, and carries later writes over what a mend has written there.
 *
 * <pre>
 * timeline of t    Monday +day 1    a session +day 9    Tuesday +day 2, edits day 1
 * Rewind           days 1 and 2 are put back, and day 9 stays
 * replay           Monday's step
 * Carry            the session's write, which needs no file
 * replay           Tuesday's step, whose edit cannot be carried
 * </pre>
 */
record NightBranch(NameTimelines timelines, Namespace names, UserIdentity user) {
  /** What it takes to put a name back. */
  private record Restoration(Set<Long> hidden, boolean onlyRows, Runnable work) {}

  /** Some units get other files, and some more files. Or else the caller inserts rows. */
  private record Transfer(
      Set<Long> replaced, PastUnitFinder.FoundFiles files, Optional<NightReply.RowsToCarry> rows) {}

  boolean canRewind(NightCall.CanRewind call) {
    return restoration(
            call.name(),
            new PastUnitFinder(timelines, user, call.name(), call.position()),
            call.units())
        .isPresent();
  }

  void rewind(NightCall.Rewind call) {
    String name = call.name();
    if (!call.revision().isEmpty() && !call.revision().equals(timelines.revisionOf(name))) {
      throw ReceiptRequest.overtakenAt(name);
    }
    var past = new PastUnitFinder(timelines, user, name, call.position());
    Restoration restoration =
        restoration(name, past, call.units()).orElseThrow(() -> ReceiptRequest.overtakenAt(name));
    Optional<NameDraft> old =
        store().draft(transaction(), name).filter(draft -> !draft.writes().isEmpty());
    if (old.filter(draft -> draft.rewinding().isEmpty()).isPresent()) {
      throw ReceiptRequest.overtakenAt(name);
    }
    Optional<NameDraft.Rewinding> first = old.flatMap(NameDraft::rewinding);
    boolean mayPublish =
        restoration.hidden.isEmpty() || editor().mayReplace(name, restoration.onlyRows);
    restoration.work.run();
    var rewinding =
        new NameDraft.Rewinding(
            first.map(NameDraft.Rewinding::from).orElse(call.position()),
            call.position(),
            call.revision(),
            restoration.hidden,
            first.map(NameDraft.Rewinding::carried).orElse(List.of()),
            mayPublish,
            false,
            Optional.empty());
    store()
        .put(
            transaction(),
            new NameDraft(
                name,
                past.stateAt(0),
                old.map(NameDraft::writes).orElse(List.of()),
                Optional.of(rewinding)));
  }

  private Optional<Restoration> restoration(String name, PastUnitFinder past, Set<Long> units) {
    String state = past.stateAt(0);
    if (units.isEmpty() || state.equals(timelines.stateOf(name))) {
      return Optional.of(new Restoration(units, true, () -> reset(name)));
    }
    return spliced(name, past, units)
        .or(
            () ->
                whole(name, past)
                    .map(
                        work ->
                            new Restoration(
                                TouchedUnits.EVERYTHING,
                                past.writes().stream().noneMatch(NameWrite::redefines),
                                work)));
  }

  /** Takes the published table, and gives only some of its units their old files. */
  private Optional<Restoration> spliced(String name, PastUnitFinder past, Set<Long> wanted) {
    Optional<TableVersion> now =
        past.versionIn(timelines.stateOf(name)).map(PastTableReader.ReadableVersion::version);
    if (now.isEmpty() || past.writes().stream().anyMatch(NameWrite::redefines)) {
      return Optional.empty();
    }
    Set<Long> written = unitsOf(past.writes().stream());
    boolean isAll = written.contains(TouchedUnits.ALL) || wanted.contains(TouchedUnits.ALL);
    Set<Long> units = isAll ? written : Sets.intersection(written, wanted);
    return PastUnitFinder.FoundFiles.allOf(
            units.stream().map(unit -> past.filesAt(0, unit)).toList())
        .filter(found -> found.fit(now.get()))
        // Old rows of some units could have the keys of newer rows in others.
        .filter(
            found ->
                found.files().isEmpty()
                    || units.equals(written)
                    || now.get().table().declaredKeys().isEmpty())
        .map(
            found ->
                new Restoration(
                    isAll ? TouchedUnits.EVERYTHING : wanted,
                    true,
                    () -> {
                      reset(name);
                      splice(name, units, found);
                    }));
  }

  private Optional<Runnable> whole(String name, PastUnitFinder past) {
    String state = past.stateAt(0);
    long id = NameWrite.idIn(state);
    if (state.equals(JobReceipt.ABSENT)) {
      return Optional.of(() -> editor().remove(name));
    }
    ByteString definition =
        past.writes().stream()
            .filter(
                write ->
                    write.before().equals(state) && store().isNightOf(user, write.step().night()))
            .map(NameWrite::replacedDefinition)
            .filter(it -> !it.isEmpty())
            .findFirst()
            .orElse(ByteString.EMPTY);
    Optional<Runnable> placing =
        state.contains("v")
            ? Optional.of(definition)
                .filter(it -> !it.isEmpty())
                .map(it -> () -> editor().putDefinition(name, id, it))
            : past.versionIn(state)
                .map(source -> () -> editor().putTable(name, source, definition));
    return placing.map(
        work ->
            () -> {
              vacate(id, name);
              work.run();
            });
  }

  private void reset(String name) {
    vacate(timelines.published().idOf(name), name);
    editor().reset(name);
  }

  /** Takes an object from another name, which gets it back at COMMIT unless it is rewound too. */
  void vacate(long id, String wanted) {
    editor()
        .otherNameOf(id, wanted)
        .ifPresent(
            other -> {
              editor().remove(other);
              if (store().draft(transaction(), other).isEmpty()) {
                var rewinding =
                    new NameDraft.Rewinding(
                        NameWrite.END,
                        NameWrite.END,
                        "",
                        Set.of(),
                        List.of(),
                        false,
                        false,
                        Optional.empty());
                store()
                    .put(
                        transaction(),
                        new NameDraft(other, JobReceipt.ABSENT, List.of(), Optional.of(rewinding)));
              }
            });
  }

  private void splice(String name, Set<Long> replaced, PastUnitFinder.FoundFiles found) {
    if (replaced.isEmpty() && found.files().isEmpty()) {
      return;
    }
    var splicer = new VersionSplicer(names.objects().tables());
    PastTableReader.ReadableVersion base = editor().current(name).orElseThrow();
    Table table = base.version().table();
    List<DataFile> files =
        Stream.concat(
                splicer.filesOf(base.version()).stream()
                    .filter(
                        file ->
                            !TouchedUnits.covers(
                                replaced, TableUnits.unitOf(table, file.subpartition()))),
                found.files().stream())
            .toList();
    List<TableVersion> donors =
        found.sources().stream().map(PastTableReader.ReadableVersion::version).toList();
    editor()
        .putRows(
            name,
            splicer.withFiles(
                base.version(), files, donors, names.objects().sequence().getAsLong()),
            Stream.concat(Stream.of(base), found.sources().stream()).toList());
  }

  boolean canCarry(NightCall.CanCarry call) {
    var past = new PastUnitFinder(timelines, user, call.name(), call.write());
    Optional<TableVersion> now =
        editor().current(call.name()).map(PastTableReader.ReadableVersion::version);
    return !past.writes().isEmpty()
        && transfer(past, 0, now, call.hidden(), call.touched(), Set.of()).isPresent();
  }

  NightReply carry(NightCall.Carry call) {
    String name = call.name();
    NameDraft draft =
        store()
            .draft(transaction(), name)
            .filter(it -> it.rewinding().isPresent())
            .orElseThrow(() -> ReceiptRequest.overtakenAt(name));
    if (!draft.rewinding().orElseThrow().revision().equals(timelines.revisionOf(name))) {
      throw ReceiptRequest.overtakenAt(name);
    }
    var past = new PastUnitFinder(timelines, user, name, draft.rewinding().orElseThrow().from());
    NightReply reply = NightReply.DONE;
    for (long position : call.writes()) {
      NameDraft.Rewinding rewinding = draft.rewinding().orElseThrow();
      if (!rewinding.carried().contains(position)) {
        Optional<NameDraft> next = carry(draft, past, past.pointOf(position), call.movesRows());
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
    store().put(transaction(), draft);
    return reply;
  }

  private Optional<NameDraft> carry(
      NameDraft draft, PastUnitFinder past, int point, boolean movesRows) {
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
    Set<Long> touched = unitsOf(Stream.concat(fresh.stream(), displaced));
    Set<Long> edited =
        fresh.stream().flatMap(it -> it.units().edited().stream()).collect(Collectors.toSet());
    Optional<Transfer> transfer =
        !movesRows
            ? Optional.of(new Transfer(Set.of(), PastUnitFinder.FoundFiles.NONE, Optional.empty()))
            : transfer(
                past,
                point,
                editor().current(name).map(PastTableReader.ReadableVersion::version),
                rewinding.hidden(),
                touched,
                edited);
    if (transfer.isEmpty()) {
      return Optional.empty();
    }
    splice(name, transfer.get().replaced, transfer.get().files);
    boolean isSame = draft.state().equals(write.before());
    String after =
        isSame || write.startsAfresh()
            ? write.after()
            : write.before().equals(write.after())
                ? draft.state()
                : NameWrite.idIn(write.after()) + ".c" + names.objects().sequence().getAsLong();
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
            isSame ? write.replacedDefinition() : ByteString.EMPTY);
    boolean isAllowed =
        (transfer.get().replaced.isEmpty() && transfer.get().files.files().isEmpty())
            || editor().mayReplace(name, true);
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
            .flatMap(it -> PastUnitFinder.FoundFiles.allOf(parts).filter(found -> found.fit(it)))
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

  /**
   * Call it just before COMMIT. It gives back what was only read, and throws if the rest is late.
   */
  void prepareToPublish() {
    for (NameDraft draft : store().drafts(transaction())) {
      draft.rewinding().ifPresent(rewinding -> prepareToPublish(draft, rewinding));
    }
  }

  /** Throws if the replay of a CASCADE would drop what others have made since its first run. */
  void requireOwnDependents(long night, List<String> named, List<String> dropped) {
    BiPredicate<String, Long> isWrittenFrom =
        (name, from) -> store().writes(name, from).anyMatch(write -> write.step().night() == night);
    for (String name : dropped) {
      if (!named.contains(name)
          && store().draft(transaction(), name).isEmpty()
          && !isWrittenFrom.test(name, 0L)
          && named.stream()
              .anyMatch(
                  root ->
                      store()
                          .draft(transaction(), root)
                          .flatMap(NameDraft::rewinding)
                          .filter(it -> isWrittenFrom.test(root, it.from()))
                          .isPresent())) {
        throw new StowageException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "running this job again would drop \"%s\", which somebody else has made since; move or drop that first"
                .formatted(name));
      }
    }
  }

  private void prepareToPublish(NameDraft draft, NameDraft.Rewinding rewinding) {
    String name = draft.name();
    if (draft.writes().isEmpty()) {
      if (rewinding.revision().isEmpty()
          || rewinding.hidden().isEmpty()
          || draft.state().equals(timelines.stateOf(name))) {
        editor().release(name);
        return;
      }
      // Its writers have run again and written elsewhere, so only the rewind is to be published.
      store().put(transaction(), draft.unwritten());
    }
    if (!rewinding.revision().equals(timelines.revisionOf(name))
        || !timelines.read(name, rewinding.from()).stream()
            .allMatch(
                write ->
                    rewinding.carried().contains(write.at())
                        || store().isNightOf(user, write.step().night()))) {
      throw ReceiptRequest.overtakenAt(name);
    }
    boolean isAsPublished =
        !rewinding.isWritten()
            && rewinding.position() == NameWrite.END
            && editor().hasSameAttributes(name);
    boolean hasOwnWrite = draft.writes().stream().anyMatch(write -> write.at() == 0);
    if (!(rewinding.mayPublish() && (hasOwnWrite || editor().mayReplace(name, true)))) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to put \"%s\" back; that takes its owner, or INSERT and DELETE if only rows change"
              .formatted(name));
    }
    if (isAsPublished) {
      editor().release(name);
    } else {
      editor()
          .requireColumnsFor(
              name,
              reader ->
                  store()
                      .writes(reader, 0)
                      .noneMatch(write -> store().isNightOf(user, write.step().night())));
    }
  }

  private static Set<Long> unitsOf(Stream<NameWrite> writes) {
    Set<Long> units =
        writes
            .flatMap(write -> write.units().all().stream())
            .collect(Collectors.toCollection(TreeSet::new));
    return units.contains(TouchedUnits.ALL) ? TouchedUnits.EVERYTHING : units;
  }

  private long transaction() {
    return names.scope().transaction();
  }

  private NightStore store() {
    return timelines.store();
  }

  private PrivateCopyEditor editor() {
    return new PrivateCopyEditor(names, user);
  }
}
