package io.stowage.catalog.night;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.nightrecord.StepMoment;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.catalog.schema.Namespace;
import io.stowage.catalog.schema.PrivateCopyEditor;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.WriteExtent;
import io.stowage.model.table.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Works out what one done job has read and written, and enters the writes into the timelines, or
 * into the drafts of its transaction.
 *
 * @param step empty for a job outside any night
 * @param isOfOtherNight whether the mend of another night has replayed the step
 */
record JobEffects(
    NameTimelines timelines,
    Namespace names,
    JobRecord job,
    StepId author,
    Optional<NightStep> step,
    boolean isOfOtherNight) {
  /**
   * What was known just before a name was changed.
   *
   * @param extent by the change alone, whatever statement has made it, or NONE in a COMMIT
   * @param moves whether an object that exists already gets or loses the name
   * @param table as the job has found it
   * @param restored as in {@link NameWrite}
   */
  record ComingChange(
      String publishedState,
      WriteExtent extent,
      TouchedUnits units,
      ByteString definition,
      boolean moves,
      Optional<Table> table,
      String restored) {
    ComingChange restoring(String state) {
      return new ComingChange(publishedState, extent, units, definition, moves, table, state);
    }
  }

  /**
   * Returns the step's result, with that of its earlier jobs in the transaction.
   *
   * @param transaction 0 if the job has been published
   * @param carriesRows whether the job only inserts the rows of a write that has been carried
   */
  NightStep.StepResult record(
      Map<String, ComingChange> changes, long transaction, boolean carriesRows) {
    Optional<NightStep.StepResult> earlier =
        store().result(transaction, author).map(NightStore.DraftResult::result);
    Set<String> written = new TreeSet<>(changes.keySet());
    step.filter(_ -> changes.isEmpty())
        .flatMap(_ -> job.receipt())
        .ifPresent(receipt -> receipt.writes().forEach(write -> written.add(write.name())));
    written.removeIf(ObjectNames::isTemporary);
    Map<String, String> reads =
        new TreeMap<>(step.isEmpty() ? Map.of() : readsOf(changes, written, transaction));
    earlier.ifPresent(it -> reads.putAll(it.reads()));
    List<String> missing =
        earlier
            .map(NightStep.StepResult::missing)
            .orElseGet(
                () ->
                    step.stream()
                        .flatMap(it -> it.plan().names().stream())
                        .filter(name -> stateBefore(name, changes, transaction).isEmpty())
                        .toList());
    NightStep.StepInputs inputs =
        earlier
            .map(NightStep.StepResult::inputs)
            .or(() -> step.map(NightStep::inputs))
            .orElse(NightStep.StepInputs.NONE);
    boolean isRepeat =
        isOfOtherNight
            && step.flatMap(NightStep::result)
                .filter(
                    old ->
                        old.reads().entrySet().containsAll(reads.entrySet())
                            && old.inputs().listing().equals(inputs.listing())
                            && old.inputs()
                                .moment()
                                .map(StepMoment::seed)
                                .equals(inputs.moment().map(StepMoment::seed)))
                .isPresent();
    for (String name : Sets.filter(written, it -> !NameWrite.isOutside(it))) {
      NameWrite write = writeTo(name, changes, reads.containsKey(name), transaction);
      Optional<NameDraft> draft = store().draft(transaction, name);
      if (transaction == 0) {
        timelines.append(
            name,
            write.with(
                new NameWrite.WriteAuthor(
                    author,
                    job.id(),
                    step.isPresent() || timelines.isWatched(name)
                        ? names.objects().sequence().getAsLong()
                        : 0,
                    write.author().asIs())));
      } else if (draft.flatMap(NameDraft::rewinding).isEmpty()) {
        store()
            .put(
                transaction,
                draft
                    .orElseGet(
                        () -> new NameDraft(name, write.before(), List.of(), Optional.empty()))
                    .then(write, Optional.empty()));
      } else if (!carriesRows) {
        Optional<Table> former =
            Optional.ofNullable(changes.get(name)).flatMap(ComingChange::table);
        if (write.redefines()) {
          editor().reviveColumns(name, former.map(Table::fields).orElse(List.of()));
        }
        store()
            .put(
                transaction,
                onBranch(
                    draft.get(),
                    write,
                    changes.containsKey(name) && changes.get(name).moves,
                    isRepeat));
      }
    }
    earlier.ifPresent(it -> written.addAll(it.writes()));
    return new NightStep.StepResult(0, 0, reads, missing, List.copyOf(written), inputs);
  }

  private Map<String, String> readsOf(
      Map<String, ComingChange> changes, Set<String> written, long transaction) {
    Map<String, String> reads =
        new TreeMap<>(job.receipt().map(JobReceipt::reads).orElse(Map.of()));
    // Planning pins a target whose rows it does not use.
    reads.keySet().removeIf(name -> written.contains(name) && !usesTarget(name, changes));
    changes.forEach(
        (name, change) -> {
          if (change.moves && !names.has(name)) {
            reads.put(name, change.publishedState);
          }
        });
    Map<String, String> found = new TreeMap<>();
    reads.forEach(
        (name, state) -> {
          String object = JobReceipt.describedBy(name).orElse(name);
          Optional<NameDraft> draft = store().draft(transaction, object);
          Optional<NameWrite> own = draft.flatMap(it -> it.ownWriteOf(author));
          if (!ObjectNames.isTemporary(object) && own.filter(NameWrite::startsAfresh).isEmpty()) {
            found.put(
                name,
                own.map(NameWrite::before).or(() -> draft.map(NameDraft::state)).orElse(state));
          }
        });
    return found;
  }

  /** Nothing tells which subpartition a replacement has meant, if it found and left no rows. */
  private boolean usesTarget(String name, Map<String, ComingChange> changes) {
    WriteExtent stated = statedExtent();
    return stated == WriteExtent.EDIT
        || stated == WriteExtent.DEFINITION
        || (stated == WriteExtent.SUBPARTITION
            && (!changes.containsKey(name) || changes.get(name).units.all().isEmpty()))
        || (stated != WriteExtent.NONE && step.orElseThrow().plan().queried().contains(name));
  }

  private String stateBefore(String name, Map<String, ComingChange> changes, long transaction) {
    return store()
        .draft(transaction, name)
        .map(NameDraft::state)
        .orElseGet(
            () ->
                changes.containsKey(name)
                    ? changes.get(name).publishedState
                    : timelines.stateOf(name));
  }

  private NameWrite writeTo(
      String name, Map<String, ComingChange> changes, boolean isRead, long transaction) {
    String before = stateBefore(name, changes, transaction);
    Optional<ComingChange> change =
        Optional.ofNullable(changes.get(name))
            .filter(_ -> statedExtent() != WriteExtent.IF_MISSING || before.isEmpty());
    String after =
        transaction == 0
            ? timelines.stateOf(name)
            : change.isEmpty() ? before : editor().stateOf(name, "." + job.id());
    WriteExtent extent =
        step.isEmpty()
            ? change.map(ComingChange::extent).orElse(WriteExtent.NONE)
            : extentOf(change, isRead);
    TouchedUnits units = change.map(ComingChange::units).orElse(TouchedUnits.NONE);
    return new NameWrite(
        0,
        new NameWrite.WriteAuthor(
            author, job.id(), 0, step.filter(it -> it.inputs().asIs().contains(name)).isPresent()),
        new NameWrite.StateChange(before, after),
        extent,
        switch (extent) {
          case OBJECT, DEFINITION -> TouchedUnits.WHOLE;
          case ALL_ROWS ->
              TouchedUnits.WHOLE.withFresh(
                  Sets.intersection(units.fresh(), TouchedUnits.EVERYTHING));
          case SUBPARTITION ->
              new TouchedUnits(units.scheme(), units.added(), units.all(), units.fresh());
          default -> units;
        },
        Optional.empty(),
        change.map(ComingChange::definition).orElse(ByteString.EMPTY),
        change.map(ComingChange::restored).orElse(""),
        extent == WriteExtent.OBJECT
            && changesConstraints(name, change.flatMap(ComingChange::table)));
  }

  private boolean changesConstraints(String name, Optional<Table> before) {
    Optional<Table> after = names.objects().tables().table(names.keyOf(name));
    return names.objects().mendsCarefully()
        && before.isPresent()
        && after.isPresent()
        && !constraintsOf(before.get()).equals(constraintsOf(after.get()));
  }

  private static Set<List<?>> constraintsOf(Table table) {
    return table.constraints().stream()
        .map(
            it ->
                List.of(
                    it.name(),
                    it.kind(),
                    it.keys(),
                    it.condition(),
                    it.fields().stream().map(at -> table.fields().get(at).name()).toList()))
        .collect(Collectors.toSet());
  }

  private WriteExtent extentOf(Optional<ComingChange> change, boolean isRead) {
    boolean redefines = change.filter(it -> it.extent == WriteExtent.DEFINITION).isPresent();
    return switch (statedExtent()) {
      case IF_MISSING -> redefines ? WriteExtent.OBJECT : WriteExtent.NONE;
      case OBJECT -> isRead ? WriteExtent.DEFINITION : WriteExtent.OBJECT;
      case NONE, DEFINITION -> redefines ? WriteExtent.DEFINITION : WriteExtent.NONE;
      case SUBPARTITION, ALL_ROWS -> isRead ? WriteExtent.EDIT : statedExtent();
      case APPEND, EDIT -> redefines ? WriteExtent.DEFINITION : statedExtent();
    };
  }

  private WriteExtent statedExtent() {
    return Optional.ofNullable(job.submission().settings().get(ReceiptRequest.EXTENT_SETTING))
        .flatMap(WriteExtent::parse)
        .orElse(WriteExtent.DEFINITION);
  }

  /** The copy may have units that were not put back, so it does not show which were empty. */
  private NameDraft onBranch(NameDraft draft, NameWrite write, boolean moves, boolean isRepeat) {
    String name = draft.name();
    NameDraft.Rewinding rewinding = draft.rewinding().orElseThrow();
    List<NameWrite> replaced = timelines.read(name, rewinding.position());
    Optional<NameWrite> old = replaced.stream().filter(it -> it.step().equals(author)).findFirst();
    String after = write.after();
    if (write.before().isEmpty() && !after.isEmpty() && !moves) {
      // A correction takes the place of what its own night has made, and not of a later night's.
      old.or(
              () ->
                  replaced.reversed().stream()
                      .filter(it -> timelines.isCareful() && it.step().night() == author.night())
                      .filter(it -> it.before().isEmpty() && !it.after().isEmpty())
                      .findFirst())
          .or(
              () ->
                  replaced.reversed().stream()
                      .filter(it -> it.before().isEmpty() && !it.after().isEmpty())
                      .findFirst())
          .map(it -> NameWrite.idIn(it.after()))
          .filter(id -> editor().mayBecome(name, id))
          .ifPresent(
              id -> {
                new NightBranch(timelines, names, job.submission().principal()).vacate(id, name);
                editor().become(name, id);
              });
      after = editor().stateOf(name, "." + job.id());
    }
    String found = draft.ownWriteOf(author).orElse(write).before();
    long id = NameWrite.idIn(after);
    // The readers of a step that has only been taken along stay as they are.
    after =
        old.filter(
                it ->
                    isRepeat
                        && (it.startsAfresh() || it.before().equals(found))
                        && NameWrite.idIn(it.after()) == id
                        && !it.after().contains("v"))
            .map(NameWrite::after)
            .orElse(after);
    Set<Long> fresh =
        Sets.filter(
            write.units().all(),
            unit ->
                draft.writes().stream()
                        .noneMatch(it -> it.units().under(write.units().scheme()).touches(unit))
                    && TouchedUnits.covers(
                        replaced.stream()
                            .filter(it -> it.units().under(write.units().scheme()).touches(unit))
                            .findFirst()
                            .orElse(write)
                            .units()
                            .under(write.units().scheme())
                            .fresh(),
                        unit));
    Set<Long> overwritten =
        write.startsAfresh() || write.extent() == WriteExtent.SUBPARTITION
            ? write.units().edited()
            : Set.of();
    // If only the name was put back, the step has found the published view, and not the former one.
    boolean hasFoundOtherView =
        write.before().contains("v")
            && rewinding.hidden().isEmpty()
            && !write.before().equals(timelines.stateOf(name));
    ByteString definition =
        hasFoundOtherView
            ? replaced.stream()
                .filter(it -> it.before().equals(write.before()))
                .filter(it -> store().isNightOf(job.submission().principal(), it.step().night()))
                .map(NameWrite::replacedDefinition)
                .filter(it -> !it.isEmpty())
                .findFirst()
                .orElse(ByteString.EMPTY)
            : write.replacedDefinition();
    return draft.then(
        write
            .replacing(definition)
            .between(write.before(), after)
            .with(write.units().withFresh(write.redefines() ? Set.of() : fresh)),
        Optional.of(rewinding.written(overwritten)));
  }

  private NightStore store() {
    return timelines.store();
  }

  private PrivateCopyEditor editor() {
    return new PrivateCopyEditor(names, job.submission().principal());
  }
}
