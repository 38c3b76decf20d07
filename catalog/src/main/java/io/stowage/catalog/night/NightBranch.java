package io.stowage.catalog.night;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.catalog.schema.Namespace;
import io.stowage.catalog.schema.PastTableReader;
import io.stowage.catalog.schema.PrivateCopyEditor;
import io.stowage.catalog.table.TableVersion;
import io.stowage.catalog.table.VersionSplicer;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Table;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Rewinds names within a transaction. {@link WriteCarrier} carries later writes over what a mend
 * has written there, and {@link BranchPublisher} checks the result.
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

  boolean canRewind(NightCall.CanRewind call) {
    return restoration(
            call.name(),
            new PastUnitFinder(timelines, user, call.name(), call.position()),
            call.units())
        .isPresent();
  }

  void rewind(NightCall.Rewind call) {
    String name = call.name();
    long from =
        store()
            .draft(transaction(), name)
            .filter(draft -> !draft.writes().isEmpty())
            .flatMap(NameDraft::rewinding)
            .map(NameDraft.Rewinding::from)
            .orElse(call.position());
    if (!call.revision().isEmpty() && !timelines.isOnlyAppendedTo(name, from, call.revision())) {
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
    long copiedThrough = 0;
    if (names.objects().mendsCarefully()) {
      editor().tolerateRowChanges(name);
      if (!call.revision().isEmpty() && !restoration.hidden.isEmpty()) {
        new DesignCarrier(this).rewind(name, past.writes());
      }
      copiedThrough = call.revision().isEmpty() ? 0 : timelines.noteCopied(name);
    }
    var rewinding =
        new NameDraft.Rewinding(
            from,
            call.position(),
            call.revision(),
            restoration.hidden,
            first.map(NameDraft.Rewinding::carried).orElse(List.of()),
            mayPublish,
            false,
            Optional.empty(),
            copiedThrough);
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
        .filter(found -> past.fit(found, now.get()))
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

  void splice(String name, Set<Long> replaced, PastUnitFinder.FoundFiles found) {
    if (replaced.isEmpty() && found.files().isEmpty()) {
      return;
    }
    PastTableReader.ReadableVersion base = editor().current(name).orElseThrow();
    editor()
        .putRows(
            name,
            spliced(base.version(), replaced, found),
            Stream.concat(Stream.of(base), found.sources().stream()).toList());
  }

  /** A version that has other files in some units. */
  TableVersion spliced(TableVersion base, Set<Long> replaced, PastUnitFinder.FoundFiles found) {
    var splicer = new VersionSplicer(names.objects().tables());
    Table table = base.table();
    List<DataFile> files =
        Stream.concat(
                splicer.filesOf(base).stream()
                    .filter(
                        file ->
                            !TouchedUnits.covers(
                                replaced, TableUnits.unitOf(table, file.subpartition()))),
                found.files().stream())
            .toList();
    List<TableVersion> donors =
        found.sources().stream().map(PastTableReader.ReadableVersion::version).toList();
    return splicer.withFiles(base, files, donors, names.objects().sequence().getAsLong());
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

  static Set<Long> unitsOf(Stream<NameWrite> writes) {
    Set<Long> units =
        writes
            .flatMap(write -> write.units().all().stream())
            .collect(Collectors.toCollection(TreeSet::new));
    return units.contains(TouchedUnits.ALL) ? TouchedUnits.EVERYTHING : units;
  }

  long transaction() {
    return names.scope().transaction();
  }

  NightStore store() {
    return timelines.store();
  }

  PrivateCopyEditor editor() {
    return new PrivateCopyEditor(names, user);
  }
}
