package io.stowage.catalog.night;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.Publication;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.nightrecord.StepLabel;
import io.stowage.catalog.nightrecord.StepMoment;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.catalog.schema.Namespace;
import io.stowage.catalog.schema.PrivateCopyEditor;
import io.stowage.catalog.schema.ReceiptWriter;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.catalog.table.TableVersion;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.schema.WriteExtent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Enters jobs into the record, in the same commands that publish them: the steps of nights, and
 * anybody's writes to the names that nights have written.
 */
public final class NightRecorder {
  private final NightStore store;
  private final WorkspaceRegistry workspaces;
  private final NameTimelines timelines;

  /** What the present command's job is about to change, by name. It is empty between commands. */
  private final Map<String, JobEffects.ComingChange> changing = new TreeMap<>();

  public NightRecorder(NightStore store, WorkspaceRegistry workspaces) {
    this.store = store;
    this.workspaces = workspaces;
    timelines = new NameTimelines(store, workspaces.namespaceOf(SessionScope.NONE));
  }

  public NightStore store() {
    return store;
  }

  /**
   * Notes that a step has begun. Gives the reason if its job belongs to a run that has been fenced.
   */
  public Optional<JobFailure> admit(JobRecord job, CatalogTime now) {
    Optional<StepLabel> label = StepLabel.of(job.submission());
    if (label.isEmpty()) {
      return Optional.empty();
    }
    if (!isCurrent(label.get(), job)) {
      return Optional.of(JobFailure.of(NightCallProcessor.overtakenRun()));
    }
    changeProgress(
        label.get().step(),
        old ->
            new NightStep.StepProgress(
                NightStep.RUNNING,
                old.detail(),
                job.id(),
                old.state().equals(NightStep.RUNNING) ? old.startedAt() : now.millis(),
                0,
                old.inDoubt()));
    Optional<StepMoment> moment = StepMoment.of(job.submission());
    StepId id = label.get().step();
    moment
        .flatMap(_ -> store.step(id))
        .ifPresent(step -> store.put(id.night(), step.with(step.inputs().at(moment))));
    return Optional.empty();
  }

  private boolean isCurrent(StepLabel label, JobRecord job) {
    return store
            .night(label.run().night())
            .filter(night -> night.run() == label.run().run() && !night.isExpired())
            .isPresent()
        && isOwn(label, job);
  }

  private boolean isOwn(StepLabel label, JobRecord job) {
    UserIdentity user = job.submission().principal();
    return store.isNightOf(user, label.run().night())
        && (label.step().night() == label.run().night()
            || label.step().equals(StepId.NOBODY)
            || store.isNightOf(user, label.step().night()));
  }

  /** Call it as the last check before the change is made. */
  public void beforeChange(JobRecord job, String name, TableChange change) {
    Namespace names = workspaces.namespaceOf(job.submission());
    if (change instanceof TableChange.Drop) {
      beforeWrites(job, List.of(name), false);
    }
    Optional<TableVersion> version =
        names.objects().tables().versionsOf(names.keyOf(name)).current();
    Optional<WriteExtent> extent = TableUnits.extentOf(change, version.map(TableVersion::table));
    if (extent.isEmpty()) {
      changing.remove(name);
      new AttributeRecorder(store, names, job)
          .noteRedesign(name, change, version.orElseThrow().table());
    } else if (isOfInterest(job, name)) {
      TouchedUnits units =
          extent.get() == WriteExtent.DEFINITION
              ? TouchedUnits.WHOLE
              : timelines
                  .units()
                  .touchedBy(
                      change, version.orElseThrow(), StepLabel.of(job.submission()).isPresent());
      changing.put(name, comingChange(job, name, extent.get(), units, false));
    }
    if (change instanceof TableChange.Drop) {
      noteTakenBack(name, NameWrite.DROPPED);
    }
  }

  /** Likewise, but the command may yet fail. It throws if a mend's branch cannot be published. */
  public void beforeCommand(JobRecord job, SchemaCommand command) {
    Namespace names = workspaces.namespaceOf(job.submission());
    if (command instanceof SchemaCommand.CommitTransaction) {
      names
          .transaction()
          .ifPresent(
              open -> {
                new BranchPublisher(new NightBranch(timelines, names, job.submission().principal()))
                    .prepareToPublish();
                store
                    .drafts(open.workspace().number())
                    .forEach(
                        draft ->
                            changing.put(
                                draft.name(),
                                comingChange(
                                    job,
                                    draft.name(),
                                    WriteExtent.NONE,
                                    TouchedUnits.NONE,
                                    false)));
              });
    } else if (!(command instanceof SchemaCommand.SetComment
        || command instanceof SchemaCommand.SetRetention
        || command instanceof SchemaCommand.PurgeDropped)) {
      beforeWrites(
          job,
          command.objects(),
          command instanceof SchemaCommand.RenameObject
              || command instanceof SchemaCommand.UndropTable);
      if (command instanceof SchemaCommand.RestoreTable(String name, String source, _)) {
        noteTakenBack(name, new ReceiptWriter(names).stateOfPast(source));
      } else if (command instanceof SchemaCommand.DropObjects
          || command instanceof SchemaCommand.PurgeTables) {
        List.copyOf(changing.keySet()).forEach(name -> noteTakenBack(name, NameWrite.DROPPED));
      }
    }
  }

  private void noteTakenBack(String name, String state) {
    if (new ReceiptWriter(timelines.published()).recordsRestores()) {
      changing.computeIfPresent(name, (_, change) -> change.restoring(state));
    }
  }

  private void beforeWrites(JobRecord job, List<String> named, boolean moves) {
    Namespace names = workspaces.namespaceOf(job.submission());
    // A schema that a branch has put back to nothing still seems to have its members.
    List<String> withDependents =
        job.receipt().filter(_ -> named.stream().anyMatch(names::has)).stream()
            .flatMap(it -> it.writes().stream())
            .map(JobReceipt.Write::name)
            .toList();
    StepLabel.of(job.submission())
        .filter(_ -> names.transaction().isPresent() && !moves)
        .ifPresent(
            label ->
                new NightBranch(timelines, names, job.submission().principal())
                    .requireOwnDependents(label.step().night(), named, withDependents));
    Stream.concat(named.stream(), withDependents.stream())
        .distinct()
        .filter(name -> isOfInterest(job, name))
        .forEach(
            name ->
                changing.put(
                    name,
                    comingChange(job, name, WriteExtent.DEFINITION, TouchedUnits.WHOLE, moves)));
  }

  /** A night may begin to watch a name before a transaction that has written it commits. */
  private boolean isOfInterest(JobRecord job, String name) {
    return !ObjectNames.isTemporary(name)
        && (job.receipt().isPresent()
            || job.submission().transaction().isPresent()
            || timelines.isWatched(name));
  }

  private JobEffects.ComingChange comingChange(
      JobRecord job, String name, WriteExtent extent, TouchedUnits units, boolean moves) {
    ByteString definition =
        job.receipt().isEmpty()
            ? ByteString.EMPTY
            : new PrivateCopyEditor(
                    workspaces.namespaceOf(job.submission()), job.submission().principal())
                .definitionOf(name);
    Namespace names = workspaces.namespaceOf(job.submission());
    return new JobEffects.ComingChange(
        timelines.stateOf(name),
        extent,
        units,
        definition,
        moves,
        names.objects().tables().table(names.keyOf(name)),
        "");
  }

  /** Forgets the changes of a command that has thrown. The timelines show them as unlisted. */
  public void endCommand() {
    changing.clear();
  }

  /** An export belongs to its night from before it appears. */
  public void noteExporting(JobRecord job) {
    StepLabel.of(job.submission())
        .filter(label -> isOwn(label, job))
        .ifPresent(
            label -> {
              changeProgress(label.step(), old -> old.at(0, true));
              boolean replaces =
                  job.publication().orElseThrow() instanceof Publication.SingleFile file
                      && !file.replacedVersion().isEmpty();
              var states =
                  new NameWrite.StateChange(
                      replaces ? JobReceipt.UNKNOWN : JobReceipt.ABSENT, JobReceipt.UNSEEN);
              WriteExtent extent =
                  job.receipt()
                      .flatMap(receipt -> WriteExtent.parse(receipt.extent()))
                      .orElse(WriteExtent.APPEND);
              outsideNamesOf(job)
                  .forEach(
                      name ->
                          timelines.add(
                              name,
                              new NameWrite(
                                  0,
                                  authorOf(job, label.step()),
                                  states,
                                  extent,
                                  TouchedUnits.WHOLE,
                                  Optional.empty(),
                                  ByteString.EMPTY)));
            });
  }

  /** Call it once the job has its outcome and its receipt, and the history has its changes. */
  public void noteEnded(JobRecord job, CatalogTime now) {
    Map<String, JobEffects.ComingChange> changes = new TreeMap<>(changing);
    changing.clear();
    Optional<StepLabel> label = StepLabel.of(job.submission()).filter(it -> isOwn(it, job));
    if (job.submission().writesOutside()) {
      label.ifPresent(_ -> settleOutside(job));
    }
    if (job.state() != JobState.DONE) {
      JobFailure failure = job.failure().orElseThrow();
      boolean inDoubt = job.submission().writesOutside() && failure.state().leavesOutcomeUnknown();
      label.ifPresent(
          it ->
              changeProgress(
                  it.step(),
                  old ->
                      old.job() != job.id()
                          ? old
                          : old.in(
                                  inDoubt ? NightStep.UNKNOWN : NightStep.FAILED, failure.message())
                              .at(now.millis(), inDoubt)));
    } else if (isCommit(job, changes)) {
      publish(job, changes, now);
    } else if (label.isPresent() || !changes.isEmpty()) {
      record(job, label, changes, now);
    }
  }

  private static boolean isCommit(JobRecord job, Map<String, JobEffects.ComingChange> changes) {
    return job.receipt().filter(receipt -> receipt.extent().equals(JobReceipt.COMMIT)).isPresent()
        || changes.values().stream().anyMatch(change -> change.extent() == WriteExtent.NONE);
  }

  private void settleOutside(JobRecord job) {
    for (String name : outsideNamesOf(job).toList()) {
      for (NameWrite write :
          store.writes(name, 0).filter(it -> it.author().job() == job.id()).toList()) {
        if (job.state() == JobState.DONE) {
          store.put(
              name,
              write.between(
                  write.before(), job.receipt().orElseThrow().writes().getFirst().after()));
        } else if (!job.failure().orElseThrow().state().leavesOutcomeUnknown()) {
          store.remove(name, write);
        }
      }
    }
  }

  private static Stream<String> outsideNamesOf(JobRecord job) {
    return job.receipt().stream()
        .flatMap(receipt -> receipt.writes().stream())
        .map(JobReceipt.Write::name)
        .filter(NameWrite::isOutside);
  }

  private void record(
      JobRecord job,
      Optional<StepLabel> label,
      Map<String, JobEffects.ComingChange> changes,
      CatalogTime now) {
    StepId id = label.map(StepLabel::step).orElse(StepId.NOBODY);
    Optional<NightStep> step = store.step(id);
    Namespace names = workspaces.namespaceOf(job.submission());
    long transaction = names.transaction().isPresent() ? names.scope().transaction() : 0;
    boolean isOfOtherNight = label.filter(it -> it.step().night() != it.run().night()).isPresent();
    var effects = new JobEffects(timelines, names, job, id, step, isOfOtherNight);
    NightStep.StepResult result =
        effects.record(changes, transaction, label.isPresent() && step.isEmpty());
    if (step.isPresent() && transaction != 0) {
      store.put(transaction, new NightStore.DraftResult(id, result));
      changeProgress(id, old -> old.at(now.millis(), old.inDoubt()));
    }
    if (job.submission().transaction().isEmpty() || job.submission().writesOutside()) {
      finish(store, id, result, timelines.published().objects().sequence(), now);
    }
  }

  /**
   * The last states of a transaction's copies get the names that they have once it has committed.
   */
  private void publish(JobRecord job, Map<String, JobEffects.ComingChange> found, CatalogTime now) {
    long transaction = job.submission().transaction().orElseThrow();
    Map<String, NameWrite.StateChange> renamed = new HashMap<>();
    SetMultimap<StepId, String> unwritten = HashMultimap.create();
    for (NameDraft draft : store.drafts(transaction)) {
      // A step that only describes one of its inputs goes on following that.
      Predicate<NameWrite> isOfReader =
          write ->
              write.at() == 0
                  && write.extent() == WriteExtent.NONE
                  && store
                      .result(transaction, write.step())
                      .filter(it -> it.result().reads().containsKey(draft.name()))
                      .isPresent();
      draft.writes().stream()
          .filter(isOfReader)
          .forEach(write -> unwritten.put(write.step(), draft.name()));
      boolean isOfNight =
          draft.writes().stream().anyMatch(write -> !write.step().equals(StepId.NOBODY));
      if (!draft.writes().isEmpty() && (isOfNight || timelines.isWatched(draft.name()))) {
        publish(
            draft, Objects.requireNonNull(found.get(draft.name())).publishedState(), isOfReader);
        if (!draft.state().equals(draft.writes().getFirst().before())) {
          renamed.put(
              draft.name(),
              new NameWrite.StateChange(draft.state(), timelines.stateOf(draft.name())));
        }
      }
    }
    for (NightStore.DraftResult each : store.results(transaction)) {
      NightStep.StepResult result = each.result();
      Map<String, String> reads =
          Maps.transformEntries(
              result.reads(),
              (name, state) -> {
                NameWrite.StateChange change =
                    renamed.get(JobReceipt.describedBy(name).orElse(name));
                return change != null && (state + "#").startsWith(change.before() + "#")
                    ? change.after() + state.substring(change.before().length())
                    : state;
              });
      finish(
          store,
          each.step(),
          new NightStep.StepResult(
              0,
              0,
              reads,
              result.missing(),
              result.writes().stream()
                  .filter(name -> !unwritten.containsEntry(each.step(), name))
                  .toList(),
              result.inputs()),
          timelines.published().objects().sequence(),
          now);
    }
  }

  private void publish(NameDraft draft, String found, Predicate<NameWrite> isLeftOut) {
    String name = draft.name();
    String left = timelines.stateOf(name);
    long doneAt = timelines.published().objects().sequence().getAsLong();
    // An append has caught up with the rows that others published meanwhile.
    boolean hasCaughtUp =
        draft.rewinding().isEmpty() && !draft.writes().getFirst().before().equals(found);
    String state = hasCaughtUp ? found : draft.writes().getFirst().before();
    List<NameWrite> writes = new ArrayList<>();
    for (NameWrite write : draft.writes().stream().filter(isLeftOut.negate()).toList()) {
      String after = write.after().equals(draft.state()) ? left : write.after();
      NameWrite.WriteAuthor author = write.author();
      writes.add(
          write
              .between(state, after)
              .with(hasCaughtUp ? write.units().withFresh(Set.of()) : write.units())
              .with(
                  write.at() == 0
                      ? new NameWrite.WriteAuthor(
                          author.step(), author.job(), doneAt, author.asIs())
                      : author));
      state = after;
    }
    draft
        .rewinding()
        .ifPresentOrElse(
            it -> timelines.rewrite(name, it.from(), found, writes),
            () -> writes.forEach(write -> timelines.append(name, write)));
  }

  /** Makes a result the step's own. */
  static void finish(
      NightStore store,
      StepId id,
      NightStep.StepResult result,
      LongSupplier sequence,
      CatalogTime now) {
    store
        .step(id)
        .ifPresent(
            step -> {
              long at = sequence.getAsLong();
              var done =
                  new NightStep.StepResult(
                      step.result().map(NightStep.StepResult::firstDoneAt).orElse(at),
                      at,
                      result.reads(),
                      result.missing(),
                      result.writes(),
                      result.inputs());
              NightStep.StepProgress progress =
                  step.progress().in(NightStep.DONE, step.progress().detail());
              store.put(
                  id.night(),
                  new NightStep(
                      step.id(),
                      step.plan(),
                      progress.at(
                          progress.endedAt() == 0 ? now.millis() : progress.endedAt(), false),
                      NightStep.StepInputs.NONE,
                      Optional.of(done)));
            });
  }

  private NameWrite.WriteAuthor authorOf(JobRecord job, StepId step) {
    return new NameWrite.WriteAuthor(
        step, job.id(), timelines.published().objects().sequence().getAsLong(), false);
  }

  private void changeProgress(StepId id, UnaryOperator<NightStep.StepProgress> change) {
    store
        .step(id)
        .ifPresent(step -> store.put(id.night(), step.with(change.apply(step.progress()))));
  }
}
