package io.stowage.catalog.state;

import io.stowage.catalog.access.AccessCommandExecutor;
import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.audit.AuditRecorder;
import io.stowage.catalog.job.HeldFailure;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.night.AttributeRecorder;
import io.stowage.catalog.night.NightRecorder;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.replay.VersionFiveKeys;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.ClaimReply;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.schema.HistoryRightsUpdater;
import io.stowage.catalog.schema.Namespace;
import io.stowage.catalog.schema.NamespaceEditor;
import io.stowage.catalog.schema.NamespaceReader;
import io.stowage.catalog.schema.ReceiptWriter;
import io.stowage.catalog.schema.SchemaCommandExecutor;
import io.stowage.catalog.schema.SearchPathResolver;
import io.stowage.catalog.schema.TransactionCommitter;
import io.stowage.catalog.schema.TransactionUserChanges;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/** Records new jobs, once for each key, and runs those that need no workers. */
final class JobIntake {
  private final NodeRegistry nodes;
  private final JobRecordStore jobStore;
  private final AccessControl accessControl;
  private final WorkspaceRegistry workspaces;
  private final AuditRecorder audit;
  private final JobEnder ender;
  private final AttemptStarter starter;
  private final AttemptCommitter commits;
  private final UserQuotaChecker quotas;
  private final NightRecorder nights;
  private final KeyClaims claims;
  private final VersionFiveKeys oldKeys;

  JobIntake(
      CatalogStores stores, JobEnder ender, AttemptStarter starter, AttemptCommitter commits) {
    nodes = stores.nodes();
    jobStore = stores.jobStore();
    accessControl = stores.accessControl();
    workspaces = stores.workspaces();
    audit = stores.audit();
    this.ender = ender;
    this.starter = starter;
    this.commits = commits;
    quotas = stores.quotas();
    nights = stores.nights();
    claims = new KeyClaims(jobStore, workspaces, nodes, this::recordHeldFailures);
    oldKeys = new VersionFiveKeys(workspaces, jobStore);
  }

  SubmitReply addJob(JobCatalogCommand.NewJob newJob, CatalogTime now) {
    JobSubmission submission = newJob.submission();
    if (VersionFiveKeys.appliesTo(submission)) {
      recordFailures(workspaces.failuresOfOtherSendings(submission), now);
    } else if (submission.key().isPresent() && jobStore.madeBy(submission).isEmpty()) {
      Optional<JobFailure> lost = claims.errorIfRolledBack(submission, now);
      if (lost.isPresent()) {
        return new SubmitReply.RolledBack(lost.get());
      }
      claims.fenceOthers(submission, now);
    }
    requireFreshNames(newJob, now);
    requireSafeSource(newJob, now);
    if (!(newJob instanceof JobCatalogCommand.RunSchemaCommand run
        && run.schemaCommand() instanceof SchemaCommand.CommitTransaction)) {
      return admitAndStart(newJob, now);
    }
    var committer = new TransactionCommitter(workspaces.namespaceOf(run.submission()));
    if (lacksCopies(committer.writtenHolders()) && holderOfKey(run.submission(), now).isEmpty()) {
      throw TransactionCommitter.tooFewReplicas();
    }
    Optional<JobRecord> awaited = commits.awaitedBy(committer, run.submission());
    if (awaited.isPresent() && holderOfKey(run.submission(), now).isEmpty()) {
      throw TransactionCommitter.deferredTo(awaited.get().id());
    }
    if (committer.isLost()
        && VersionFiveKeys.appliesTo(submission)
        && nodes.clusterVersion() >= SoftwareRelease.KEY_OUTCOMES_VERSION) {
      // A closed workspace can never be published, so the key stays free for another sending.
      return admitAndStart(
          new JobCatalogCommand.Refuse(run.submission(), JobFailure.LOST_TRANSACTION), now);
    }
    SubmitReply reply = admitAndStart(newJob, now);
    if (reply instanceof SubmitReply.Recorded own && own.job().state() == JobState.DONE) {
      run.submission().transaction().ifPresent(jobStore.privateWrites()::notePublished);
    }
    // In an old log, an overtaken sending has another COMMIT to come, for its temporary tables.
    if (!(reply instanceof SubmitReply.Repeated
        && run.submission().transaction().filter(workspaces::isOvertaken).isPresent())) {
      committer.close();
    }
    return reply;
  }

  /** Rejects a CLONE or a RESTORE before it is recorded, so that it can wait for repair. */
  private void requireSafeSource(JobCatalogCommand.NewJob newJob, CatalogTime now) {
    JobSubmission job = newJob.submission();
    if (newJob instanceof JobCatalogCommand.RunSchemaCommand run
        && jobStore.madeBy(job).isEmpty()
        && lacksCopies(
            SchemaCommandExecutor.holdersOfSource(
                workspaces.namespaceOf(job), job.principal(), run.schemaCommand()))
        && holderOfKey(job, now).isEmpty()) {
      throw new StowageException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the rows to be cloned or restored are not on two live machines; try again when more workers are up");
    }
  }

  private boolean lacksCopies(List<List<WorkerId>> holderLists) {
    return holderLists.stream()
        .anyMatch(holders -> nodes.topology().liveMachines(holders).size() < Copyset.SAFE_COPIES);
  }

  /** To be called whenever workspaces may have been closed. */
  void recordHeldFailures(CatalogTime now) {
    recordFailures(workspaces.takeAbandonedFailures(), now);
  }

  /**
   * Makes errors the outcomes of their keys, where those are free. Their clients have been told
   * that nothing will be published, so this stands even if the present command is then rejected.
   */
  private void recordFailures(List<HeldFailure> failures, CatalogTime now) {
    for (HeldFailure held : failures) {
      JobSubmission submission = held.submission();
      try {
        if (jobStore.madeBy(submission).isEmpty() && holderOfKey(submission, now).isEmpty()) {
          ender.end(
              record(submission, accessControl.requireLogin(submission.principal()), now),
              JobState.after(held.failure().state()),
              Optional.of(held.failure()),
              JobMetrics.NONE,
              now);
        }
      } catch (StowageException _) {
        // Another job has the key, or none can be recorded under it.
      }
    }
  }

  /** Rejects a command before it is recorded, so that its coordinator can bind it again. */
  private void requireFreshNames(JobCatalogCommand.NewJob newJob, CatalogTime now) {
    JobSubmission submission = newJob.submission();
    Optional<StowageException> stale =
        switch (newJob) {
          case JobCatalogCommand.RunSchemaCommand run ->
              moveOf(run.names(), submission).or(() -> changeOfColumns(run));
          case JobCatalogCommand.RunAccessCommand run -> moveOf(run.names(), submission);
          default -> Optional.empty();
        };
    if (stale.isPresent()
        && jobStore.madeBy(submission).isEmpty()
        && holderOfKey(submission, now).isEmpty()) {
      throw stale.get();
    }
  }

  private Optional<StowageException> moveOf(NameResolution names, JobSubmission job) {
    return new SearchPathResolver(workspaces.namespaceOf(job), job.principal()).hasMoved(names)
        ? Optional.of(SearchPathResolver.moved())
        : Optional.empty();
  }

  private Optional<StowageException> changeOfColumns(JobCatalogCommand.RunSchemaCommand run) {
    return run.schemaCommand() instanceof SchemaCommand.CreateView create
            && new NamespaceReader(workspaces.namespaceOf(run.submission())).isStale(create.view())
        ? Optional.of(
            new StowageException(
                SqlState.SERIALIZATION_FAILURE,
                "the columns that view \"%s\" reads were changed while it was being created; send it again"
                    .formatted(create.view().name())))
        : Optional.empty();
  }

  private SubmitReply admitAndStart(JobCatalogCommand.NewJob newJob, CatalogTime now) {
    return admit(
        newJob.submission(),
        now,
        job ->
            switch (newJob) {
              case JobCatalogCommand.Submit(
                      JobSubmission submission,
                      Optional<JobReadWriteSet> readWriteSet) -> {
                Optional<BeginReply> beginning =
                    readWriteSet.map(
                        plan ->
                            starter.begin(
                                new JobCatalogCommand.Begin(
                                    job.id(), submission.coordinator(), 0, plan),
                                now));
                yield new SubmitReply.Recorded(jobStore.get(job.id()), beginning);
              }
              case JobCatalogCommand.RunAccessCommand(
                      JobSubmission _,
                      AccessCommand accessCommand,
                      NameResolution _) ->
                  runAtOnce(job, () -> runAccessCommand(job, accessCommand, now), now);
              case JobCatalogCommand.RunSchemaCommand(
                      JobSubmission _,
                      SchemaCommand command,
                      NameResolution _) ->
                  runAtOnce(job, () -> runSchemaCommand(job, command, now), now);
              case JobCatalogCommand.RecordFailure(JobSubmission _, JobFailure failure) ->
                  new SubmitReply.Recorded(
                      ender.end(
                          job,
                          JobState.after(failure.state()),
                          Optional.of(failure),
                          JobMetrics.NONE,
                          now),
                      Optional.empty());
              case JobCatalogCommand.Refuse(JobSubmission _, JobFailure reason) ->
                  new SubmitReply.Recorded(
                      ender.end(job, JobState.REFUSED, Optional.of(reason), JobMetrics.NONE, now),
                      Optional.empty());
            });
  }

  private void runSchemaCommand(JobRecord job, SchemaCommand command, CatalogTime now) {
    Namespace names = workspaces.namespaceOf(job.submission());
    JobRecord receipted = new ReceiptWriter(names).executing(job, command);
    jobStore.update(receipted);
    Runnable noteInAudit = audit.prepareForCommand(job, command, names, now);
    nights.beforeCommand(receipted, command);
    Runnable noteInNight = new AttributeRecorder(nights.store(), names, job).prepareFor(command);
    new SchemaCommandExecutor(names, job.submission().principal(), quotas::requireRoomToShare)
        .execute(command);
    noteInNight.run();
    noteInAudit.run();
  }

  private void runAccessCommand(JobRecord job, AccessCommand accessCommand, CatalogTime now) {
    NamespaceEditor editor = editorFor(job);
    var users = new TransactionUserChanges(editor.names());
    JobMetrics used =
        accessCommand instanceof AccessCommand.CancelJob cancel
            ? JobMetrics.ofLocalWork(TaskCounters.ofUsage(cancel.cpuMicros(), 0), 0, 0, 0)
            : JobMetrics.NONE;
    AccessCommandExecutor executor =
        new AccessCommandExecutor(
            accessControl,
            nodes.clusterVersion(),
            workspaces.memory()::requireRoomForGrants,
            quotas::requireRoomToOwn,
            users,
            jobStore::get,
            () -> jobStore.unfinished().stream(),
            (other, reason) -> ender.endFromAfar(other, JobState.CANCELLED, reason, used, now));

    Runnable noteInNight =
        new AttributeRecorder(nights.store(), editor.names(), job).prepareFor(accessCommand);
    editor
        .onKeys(accessCommand, command -> executor.requireAllowed(command, job))
        .ifPresent(
            command -> users.withoutOwnConflict(command, () -> executor.execute(command, job)));
    noteInNight.run();
    if (accessCommand instanceof AccessCommand.SetAuditRetention(OptionalLong millis)) {
      audit.log().setRetention(millis);
    }
    audit.noteRights(job, accessCommand, now);
    new HistoryRightsUpdater(editor).apply(accessCommand);
    if (!accessCommand.objects().isEmpty() || accessCommand instanceof AccessCommand.ReplaceUser) {
      ender.noteIfPrivate(job);
    }
  }

  /** Does all the work of a job that needs no workers and ends it, unless it has ended already. */
  private SubmitReply runAtOnce(JobRecord job, Runnable work, CatalogTime now) {
    Optional<JobFailure> failure = Optional.empty();
    try {
      if (!job.ended()) {
        work.run();
      }
    } catch (StowageException e) {
      failure = Optional.of(JobFailure.of(e));
    }
    JobState state = failure.isPresent() ? JobState.FAILED : JobState.DONE;
    // It may have cancelled itself.
    JobRecord latest = job.ended() ? job : jobStore.get(job.id());
    return new SubmitReply.Recorded(
        ender.end(latest, state, failure, JobMetrics.NONE, now), Optional.empty());
  }

  private Optional<KeyHolder> holderOfKey(JobSubmission submission, CatalogTime now) {
    jobStore.sweepKeys(now);
    return VersionFiveKeys.appliesTo(submission)
        ? oldKeys.holderOf(submission, now)
        : submission.key().flatMap(key -> jobStore.holderOf(submission.principal(), key, now));
  }

  private NamespaceEditor editorFor(JobRecord job) {
    return new NamespaceEditor(
        workspaces.namespaceOf(job.submission()), job.submission().principal());
  }

  Optional<SubmitReply> addJobOfBatch(JobCatalogCommand.NewJob newJob, CatalogTime now) {
    try {
      return Optional.of(addJob(newJob, now));
    } catch (StowageException _) {
      return Optional.empty();
    }
  }

  private SubmitReply admit(
      JobSubmission submission, CatalogTime now, Function<JobRecord, SubmitReply> then) {
    Optional<JobRecord> again = jobStore.madeBy(submission);
    if (again.isPresent()) {
      return then.apply(again.get());
    }
    CatalogUser user = accessControl.requireLogin(submission.principal());
    Optional<KeyHolder> first = holderOfKey(submission, now);
    if (first.isPresent()) {
      return new SubmitReply.Repeated(first.get().job(), first.get().sent());
    }
    return nodes.isAlive(submission.coordinator())
        ? then.apply(record(submission, user, now))
        : new SubmitReply.CoordinatorFenced();
  }

  /**
   * Records a new job. If the user has no quota left for its idempotency key, it is recorded as
   * refused.
   */
  private JobRecord record(JobSubmission submission, CatalogUser user, CatalogTime now) {
    JobRecord job = jobStore.add(submission.inPool(accessControl.poolOf(user.name())), now);
    Optional<JobFailure> refusal =
        submission
            .key()
            .flatMap(
                _ ->
                    quotas.refusalOfKey(
                        user, submission.fingerprint(), workspaces.memory().capacity()))
            .or(() -> audit.log().refusal().filter(_ -> !user.superuser()))
            .or(() -> nights.admit(job, now));
    return refusal.isPresent()
        ? ender.end(job, JobState.REFUSED, refusal, JobMetrics.NONE, now)
        : job;
  }

  ClaimReply claim(JobCatalogCommand.ClaimKey claim, CatalogTime now) {
    var _ = accessControl.requireLogin(claim.sending().principal());
    ClaimReply reply = claims.claim(claim, now);
    if (reply instanceof ClaimReply.Taken(KeyHolder holder)) {
      JobSubmission sending = claim.sending();
      audit.noteRepeat(sending.principal(), holder, workspaces.namespaceOf(sending), now);
    }
    return reply;
  }
}
