package io.stowage.catalog.state;

import io.stowage.catalog.access.AccessCommandExecutor;
import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.access.UsableLocation;
import io.stowage.catalog.job.HeldFailure;
import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.job.JobCrashHistory;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobOutcome;
import io.stowage.catalog.job.JobPurpose;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeptResult;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.Publication;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.replay.UnrecordedPublications;
import io.stowage.catalog.replay.VersionFiveKeys;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.reply.ManifestPage;
import io.stowage.catalog.reply.ManifestPosition;
import io.stowage.catalog.reply.PoolUsage;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.schema.Namespace;
import io.stowage.catalog.schema.NamespaceEditor;
import io.stowage.catalog.schema.NamespaceReader;
import io.stowage.catalog.schema.SchemaCommandExecutor;
import io.stowage.catalog.schema.SearchPathResolver;
import io.stowage.catalog.schema.TransactionCommitter;
import io.stowage.catalog.schema.TransactionUserChanges;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.catalog.table.CommitConflictDetector;
import io.stowage.catalog.table.ManifestPager;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.catalog.table.TableVersionSet;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.access.UserLimit;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies the job commands, from Submit to Commit or Abort. Every check comes before the first
 * change, so a rejected command changes nothing.
 */
final class JobCommandProcessor {
  private final CatalogSequence sequence;
  private final NodeRegistry nodes;
  private final ObjectDirectory directory;
  private final TableMetadataStore tables;
  private final JobRecordStore jobStore;
  private final GarbageHintLog garbageHints;
  private final AccessControl accessControl;
  private final WorkspaceRegistry workspaces;
  private final StagedFileStore stagedFiles;
  private final UserQuotaChecker quotas;
  private final KeyClaims claims;
  private final VersionFiveKeys oldKeys;
  private final SortedMap<Long, JobAttempt> liveAttempts = new TreeMap<>();

  JobCommandProcessor(
      CatalogSequence sequence,
      NodeRegistry nodes,
      ObjectDirectory directory,
      TableMetadataStore tables,
      JobRecordStore jobStore,
      GarbageHintLog garbageHints,
      AccessControl accessControl,
      WorkspaceRegistry workspaces,
      StagedFileStore stagedFiles) {
    this.stagedFiles = stagedFiles;
    this.workspaces = workspaces;
    this.accessControl = accessControl;
    this.garbageHints = garbageHints;
    this.sequence = sequence;
    this.nodes = nodes;
    this.directory = directory;
    this.tables = tables;
    this.jobStore = jobStore;
    claims = new KeyClaims(jobStore, workspaces, nodes, this::recordHeldFailures);
    oldKeys = new VersionFiveKeys(workspaces, jobStore);
    quotas =
        new UserQuotaChecker(directory, accessControl, tables, jobStore, nodes::clusterVersion);
    jobStore.unfinished().forEach(job -> job.liveAttempt().ifPresent(this::open));
  }

  /** A read-only view of the live attempts, by number. */
  SortedMap<Long, JobAttempt> liveAttempts() {
    return Collections.unmodifiableSortedMap(liveAttempts);
  }

  Map<String, Map<String, Integer>> countUnfinishedJobs() {
    Map<String, Map<String, Integer>> counts = new TreeMap<>();
    for (JobRecord job : jobStore.unfinished()) {
      if (nodes.isAlive(job.owner())) {
        counts
            .computeIfAbsent(job.owner().name(), _ -> new TreeMap<>())
            .merge(job.submission().user(), 1, Integer::sum);
      }
    }
    return counts;
  }

  List<PoolUsage> usageOfPools() {
    Map<String, List<JobRecord>> byPool =
        jobStore.unfinished().stream()
            .filter(
                job ->
                    job.submission().isListed()
                        && !job.submission().principal().equals(UserIdentity.SYSTEM))
            .collect(
                Collectors.groupingBy(
                    job -> accessControl.pools().poolOf(job.submission().user())));
    return accessControl.pools().all().stream()
        .map(each -> PoolUsage.of(each, byPool.getOrDefault(each.pool().name(), List.of())))
        .toList();
  }

  Object apply(JobCatalogCommand<?> command, CatalogTime now) {
    return switch (command) {
      case JobCatalogCommand.NewJob newJob -> addJob(newJob, now);
      case JobCatalogCommand.NewJobBatch(List<JobCatalogCommand.NewJob> arrivals) ->
          arrivals.stream().map(newJob -> addJobOfBatch(newJob, now)).toList();
      case JobCatalogCommand.Begin begin -> begin(begin, now);
      case JobCatalogCommand.Commit commit -> commit(commit, now);
      case JobCatalogCommand.StartPublishing start -> startPublishing(start);
      case JobCatalogCommand.StageFiles page ->
          liveAttempts.containsKey(page.attempt())
              && stagedFiles.add(page, workspaces.memory().capacity());
      // An attempt that has ended has no pages, and its answer needs none.
      case JobCatalogCommand.CommitStaged staged ->
          commit(
              liveAttempts.containsKey(staged.commit().attempt())
                  ? stagedFiles.assemble(staged)
                  : staged.commit(),
              now);
      case JobCatalogCommand.Finish finish -> finish(finish, now);
      case JobCatalogCommand.Abort abort -> abort(abort, now);
      case JobCatalogCommand.TakeOver takeOver -> takeOver(takeOver, now);
      case JobCatalogCommand.Isolate isolate -> isolate(isolate, now);
      case JobCatalogCommand.ReportCrash crash -> reportCrash(crash, now);
      case JobCatalogCommand.FindKeyHolder(UserIdentity user, String key) ->
          jobStore.holderOf(user, key, now).map(jobStore::withResults);
      case JobCatalogCommand.ClaimKey claim -> {
        var _ = accessControl.requireUser(claim.sending().principal());
        yield claims.claim(claim, now);
      }
      case JobCatalogCommand.WatchKey watch -> oldKeys.watch(watch, now);
      case JobCatalogCommand.HoldFailure hold ->
          workspaces.holdFailure(hold.transaction(), hold.failure());
    };
  }

  private SubmitReply addJob(JobCatalogCommand.NewJob newJob, CatalogTime now) {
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
    if (!(newJob instanceof JobCatalogCommand.RunSchemaCommand run
        && run.schemaCommand() instanceof SchemaCommand.CommitTransaction)) {
      return admitAndStart(newJob, now);
    }
    var committer = new TransactionCommitter(workspaces.namespaceOf(run.submission()));
    ClusterTopology topology = nodes.topology();
    if (committer.writtenHolders().stream()
            .anyMatch(holders -> topology.liveMachines(holders).size() < Copyset.SAFE_COPIES)
        && holderOfKey(run.submission(), now).isEmpty()) {
      throw TransactionCommitter.tooFewReplicas();
    }
    Optional<JobRecord> awaited = awaitedBy(committer, run.submission());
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

  private void keepResults(JobRecord job, List<KeptResult> results, CatalogTime now) {
    jobStore.keepResults(job, results, workspaces.memory().capacity(), now);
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
          end(
              record(submission, accessControl.requireUser(submission.principal()), now),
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
                            begin(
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
                      JobSubmission submission,
                      SchemaCommand command,
                      NameResolution _) ->
                  runAtOnce(
                      job,
                      () ->
                          new SchemaCommandExecutor(
                                  workspaces.namespaceOf(submission), submission.principal())
                              .execute(command),
                      now);
              case JobCatalogCommand.RecordFailure(JobSubmission _, JobFailure failure) ->
                  new SubmitReply.Recorded(
                      end(
                          job,
                          JobState.after(failure.state()),
                          Optional.of(failure),
                          JobMetrics.NONE,
                          now),
                      Optional.empty());
              case JobCatalogCommand.Refuse(JobSubmission _, JobFailure reason) ->
                  new SubmitReply.Recorded(
                      end(job, JobState.REFUSED, Optional.of(reason), JobMetrics.NONE, now),
                      Optional.empty());
            });
  }

  private void runAccessCommand(JobRecord job, AccessCommand accessCommand, CatalogTime now) {
    NamespaceEditor editor = editorFor(job);
    var users = new TransactionUserChanges(editor.names());
    AccessCommandExecutor executor =
        new AccessCommandExecutor(
            accessControl,
            workspaces.memory()::requireRoomForGrants,
            users,
            jobStore::get,
            () -> jobStore.unfinished().stream(),
            (other, reason) ->
                endFromAfar(other, JobState.CANCELLED, reason, JobMetrics.NONE, now));

    editor
        .onKeys(accessCommand, command -> executor.requireAllowed(command, job))
        .ifPresent(
            command -> users.withoutOwnConflict(command, () -> executor.execute(command, job)));
    if (!accessCommand.objects().isEmpty() || accessCommand instanceof AccessCommand.ReplaceUser) {
      noteIfPrivate(job);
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
        end(latest, state, failure, JobMetrics.NONE, now), Optional.empty());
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

  private Optional<SubmitReply> addJobOfBatch(JobCatalogCommand.NewJob newJob, CatalogTime now) {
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
    CatalogUser user = accessControl.requireUser(submission.principal());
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
    JobRecord job = jobStore.add(submission.inPool(accessControl.pools().poolOf(user.name())), now);
    Optional<JobFailure> refusal =
        submission
            .key()
            .flatMap(
                _ ->
                    quotas.refusalOfKey(
                        user, submission.fingerprint(), workspaces.memory().capacity()));
    return refusal.isPresent() ? end(job, JobState.REFUSED, refusal, JobMetrics.NONE, now) : job;
  }

  private BeginReply begin(JobCatalogCommand.Begin command, CatalogTime now) {
    JobRecord job = jobStore.get(command.job());
    Optional<JobAttempt> live = job.liveAttempt();
    if (job.ended()
        || !job.owner().equals(command.owner())
        || live.filter(attempt -> attempt.turn() > command.turn()).isPresent()) {
      return new BeginReply.Superseded(job);
    }
    if (live.isPresent() && live.get().turn() == command.turn()) {
      return begun(job, live.get(), command.readWriteSet());
    }
    var _ = accessControl.requireUser(job.submission().principal());
    JobReadWriteSet readWriteSet = command.readWriteSet();
    Namespace names = workspaces.namespaceOf(job.submission());
    List<String> stale = staleObjects(readWriteSet, names, job.submission().principal());
    if (!stale.isEmpty()) {
      return new BeginReply.Stale(stale);
    }
    names.requireReserveToChange(readWriteSet.target().stream().toList());
    Optional<String> target = readWriteSet.target().map(names::scopedNameForChange);
    if (target.isPresent()) {
      nodes.fixPlacement();
    }
    List<JobAttempt.PinnedInput> inputs =
        readWriteSet.assumptions().stream()
            .map(TableVersionAssumption::table)
            .distinct()
            .map(
                name ->
                    new JobAttempt.PinnedInput(
                        names.scopedNameOf(name),
                        tables.table(names.keyOf(name)).orElseThrow().dataVersion(),
                        names.idOf(name)))
            .toList();
    JobAttempt attempt =
        new JobAttempt(
            sequence.next(),
            command.owner(),
            command.turn(),
            now.millis(),
            target,
            inputs,
            readWriteSet.purpose());
    open(attempt);
    live.ifPresent(this::close);
    jobStore.update(job.running(attempt));
    return begun(job, attempt, readWriteSet);
  }

  /** The tables and views that are not as the plan assumes, or no longer the user's to read. */
  private List<String> staleObjects(JobReadWriteSet plan, Namespace names, UserIdentity user) {
    List<String> conflicting =
        Stream.concat(
                plan.assumptions().stream().map(TableVersionAssumption::table),
                plan.target().stream())
            .filter(table -> names.conflictOver(table).isPresent())
            .toList();
    if (!conflicting.isEmpty()) {
      // Planning again reports the conflict.
      return conflicting;
    }
    NamespaceReader reader = new NamespaceReader(names);
    Stream<String> staleTables =
        plan.assumptions().stream()
            .filter(
                assumption -> {
                  Optional<Table> table = tables.table(names.keyForReading(assumption.table()));
                  return table.filter(assumption::holdsFor).isEmpty()
                      || !reader.mayPin(user, assumption.table(), plan);
                })
            .map(TableVersionAssumption::table);
    return Stream.concat(staleTables, reader.staleViews(user, plan.views())).distinct().toList();
  }

  private BeginReply begun(JobRecord job, JobAttempt attempt, JobReadWriteSet readWriteSet) {
    Map<String, TableManifest> inputs = new TreeMap<>();
    List<ManifestPosition> unread = new ArrayList<>();
    ManifestPager pager = ManifestPager.forOneReply();
    for (JobAttempt.PinnedInput input : attempt.inputs()) {
      String table = StorageKeys.nameOf(input.table());
      ManifestPage page =
          tables.pinnedPage(
              input.key(),
              table,
              attempt.number(),
              layout -> readWriteSet.readsLayout(table, layout),
              pager);
      inputs.put(table, page.manifest());
      page.next().ifPresent(unread::add);
    }

    return new BeginReply.Begun(
        attempt.number(),
        inputs,
        attempt.target().map(directory::keyOf).flatMap(tables::table),
        nodes.version(),
        accessControl.requireUser(job.submission().principal()).limit(UserLimit.MAX_TEMP_BYTES),
        unread);
  }

  private CommitReply commit(JobCatalogCommand.Commit command, CatalogTime now) {
    JobRecord job = jobStore.get(command.job());
    Optional<JobAttempt> named =
        job.attempt().filter(latest -> latest.number() == command.attempt());
    if (named.isPresent() && job.state() == JobState.DONE) {
      return new CommitReply.Published(job);
    }
    if (named.isEmpty() || job.liveAttempt().isEmpty()) {
      return new CommitReply.Fenced(job);
    }
    JobAttempt attempt = named.get();
    if (attempt.target().isEmpty()
        || command.change().files().stream()
            .anyMatch(file -> file.id().attempt() != attempt.number())) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "job %d commits without a target, or with the files of another attempt"
              .formatted(job.id()));
    }
    String scopedName = attempt.target().get();
    String name = StorageKeys.nameOf(scopedName);
    String target = directory.keyOf(scopedName);
    NamespaceEditor editor = editorFor(job);
    editor.names().requireOpenTransaction();
    if (job.submission().transaction().filter(workspaces::isOvertaken).isPresent()
        && !editor.names().scopedNameOf(name).equals(scopedName)) {
      return new CommitReply.Conflict("another sending of the transaction was committed");
    }
    Optional<String> conflict =
        new CommitConflictDetector(tables, attempt, target).conflict(command.change());
    if (conflict.isPresent()) {
      return new CommitReply.Conflict(conflict.get());
    }
    if (!accessControl.mayChange(job.submission().principal(), target, command.change())) {
      return new CommitReply.Conflict("the right to change table \"%s\" was lost".formatted(name));
    }
    if (regroupsByAppend(target, command.change()) && !editor.names().mayRegroupByAppend(name)) {
      return new CommitReply.Conflict("a transaction has changed table \"%s\"".formatted(name));
    }
    requireNoTransactionOver(name, job, command.change());
    Runnable updateDependents = editor.prepareFor(name, command.change());
    quotas.requireRoom(job.submission().user(), target, command.change());
    Optional<JobRecord> awaited =
        jobStore.unfinished().stream()
            .filter(other -> mustWaitFor(other, job, attempt))
            .findFirst();
    // The awaited job may be a suspect that waits for this one to end.
    if (awaited.isPresent() && !job.crashHistory().isolated()) {
      return new CommitReply.Deferred(awaited.get().id());
    }
    TableChange change =
        command
            .change()
            .withFiles(
                command.change().files().stream()
                    .map(file -> withValidReceipts(file, command))
                    .toList());
    long required = requiredMachines(change);
    List<FileId> unsafe =
        change.files().stream()
            .filter(file -> machines(file.holders()) < required)
            .map(DataFile::id)
            .toList();
    if (!unsafe.isEmpty()) {
      return new CommitReply.TooFewReplicas(unsafe);
    }
    long version = sequence.last() + 1;
    Optional<TableVersionSet> next = tables.withChange(target, attempt.number(), change, version);
    next.ifPresent(
        versions ->
            workspaces.memory().requireRoomFor(job.submission().user(), target, change, versions));
    var _ = sequence.next();
    nodes.fixPlacement();
    String key = editor.names().objects().keyForStoring(scopedName);
    accessControl.recordChange(job.submission().user(), key, command.change());
    next.ifPresentOrElse(versions -> tables.publish(key, versions), () -> tables.drop(key));
    updateDependents.run();
    if (next.isPresent() && nodes.clusterVersion() >= SoftwareRelease.STRICT_RIGHTS_VERSION) {
      accessControl.recordBounds(
          job.submission().user(),
          key,
          change,
          tables.table(key).orElseThrow(),
          attempt.purpose() == JobPurpose.BORROWING_BOUNDS);
    }
    return new CommitReply.Published(
        end(job, JobState.DONE, Optional.empty(), command.metrics(), now));
  }

  /**
   * Whether a commit is deferred for another job that writes the same table. A compaction waits for
   * any job that it could force to start again. Every job waits for an older, ordinary job that has
   * had to start again already.
   */
  private static boolean mustWaitFor(JobRecord other, JobRecord job, JobAttempt attempt) {
    return other
        .liveAttempt()
        .filter(rival -> rival.target().equals(attempt.target()))
        .filter(
            rival ->
                (attempt.purpose() == JobPurpose.COMPACTION
                        && rival.purpose() != JobPurpose.COMPACTION
                        && rival.readsTarget())
                    || goesBefore(other, job.id()))
        .isPresent();
  }

  private static boolean goesBefore(JobRecord other, long job) {
    return other.id() < job
        && other.liveAttempt().filter(it -> it.turn() > 0 && it.purpose().isForUser()).isPresent();
  }

  /**
   * A COMMIT likewise waits for such a job, if it would make that start yet again. It is as old as
   * its transaction's last write, so later jobs cannot keep it waiting. Before cluster version 5
   * those writes are not recorded, and it waits for nobody.
   */
  private Optional<JobRecord> awaitedBy(TransactionCommitter committer, JobSubmission commit) {
    long lastWrite = commit.transaction().map(jobStore.privateWrites()::lastJobOf).orElse(0L);
    return jobStore.unfinished().stream()
        .filter(other -> goesBefore(other, lastWrite))
        .filter(
            other ->
                other
                    .liveAttempt()
                    .filter(JobAttempt::readsTarget)
                    .flatMap(JobAttempt::target)
                    .filter(committer::replaces)
                    .isPresent())
        .findFirst();
  }

  /** One that chooses range bounds alters the table in any case, and does not count. */
  private boolean regroupsByAppend(String key, TableChange change) {
    return change instanceof TableChange.Append append
        && tables
            .table(key)
            .flatMap(table -> table.layout().slices())
            .filter(before -> !before.isOpen())
            .flatMap(
                before ->
                    append.layout().slices().filter(after -> !after.group().equals(before.group())))
            .isPresent();
  }

  /** A split would fail such a transaction. The system's own can be tried again later instead. */
  private void requireNoTransactionOver(String table, JobRecord job, TableChange change) {
    if (change instanceof TableChange.Rewrite
        && job.submission().principal().equals(UserIdentity.SYSTEM)
        && nodes.clusterVersion() >= SoftwareRelease.COMMIT_CONFLICTS_VERSION
        && workspaces.isDrafted(table)) {
      throw new StowageException(
          SqlState.OBJECT_IN_USE,
          "an open transaction has changed table \"%s\", so it will be split later"
              .formatted(table));
    }
  }

  private DataFile withValidReceipts(DataFile file, JobCatalogCommand.Commit commit) {
    return file.heldBy(
        file.holders().stream()
            .distinct()
            .filter(
                holder ->
                    nodes.find(holder).filter(worker -> isValidHolder(worker, commit)).isPresent())
            .toList());
  }

  private static boolean isValidHolder(RegisteredWorker worker, JobCatalogCommand.Commit commit) {
    return worker.serves()
        && (worker.incarnation() < commit.attempt()
            || commit.newcomers().getOrDefault(worker.id(), 0L) == worker.incarnation());
  }

  /** A compaction must not leave a table's rows on fewer machines than they were on before. */
  private long requiredMachines(TableChange change) {
    long before =
        change instanceof TableChange.Compact compact && compact.secondLayout().isEmpty()
            ? compact.replaced().stream()
                .mapToLong(file -> machines(tables.holders(file).orElseThrow()))
                .max()
                .orElse(0)
            : 0;
    return Math.clamp(before, Copyset.SAFE_COPIES, Copyset.COPIES);
  }

  private long machines(List<WorkerId> holders) {
    return holders.stream().map(holder -> nodes.worker(holder).spec().machine()).distinct().count();
  }

  private JobRecord startPublishing(JobCatalogCommand.StartPublishing command) {
    JobRecord job = jobStore.get(command.job());
    Publication publication = command.publication();
    if (job.ended() || !job.owner().equals(command.owner())) {
      return job;
    }
    if (job.publication().isPresent()) {
      Publication recorded = job.publication().get();
      if (!publication.equals(recorded) && publication.equals(recorded.onceAppeared())) {
        jobStore.update(job.publishing(publication));
      }
    } else if (job.liveAttempt().filter(live -> live.number() == command.attempt()).isPresent()) {
      CatalogUser user = accessControl.requireUser(job.submission().principal());
      UsableLocation.requireWritable(
          accessControl.locations().usableBy(user), publication.location(), publication.url());
      if (jobStore.unfinished().stream()
          .flatMap(other -> other.publication().stream())
          .noneMatch(other -> other.url().equals(publication.url()))) {
        jobStore.update(job.publishing(publication));
      }
    }
    return jobStore.get(job.id());
  }

  private JobRecord finish(JobCatalogCommand.Finish command, CatalogTime now) {
    JobRecord job = jobStore.get(command.job());
    if (job.ended() || !job.owner().equals(command.owner())) {
      return job;
    }
    keepResults(job, command.result().stream().toList(), now);
    return end(job, JobState.DONE, Optional.empty(), command.metrics(), now);
  }

  private JobRecord abort(JobCatalogCommand.Abort command, CatalogTime now) {
    if (!EnumSet.of(JobState.FAILED, JobState.CANCELLED, JobState.REFUSED)
        .contains(command.state())) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "job %d cannot be aborted as %s".formatted(command.job(), command.state()));
    }
    JobRecord job = jobStore.get(command.job());
    boolean entitled = command.owner().map(job.owner()::equals).orElse(true);
    if (!entitled) {
      return job;
    }
    if (command.owner().isEmpty()) {
      return endFromAfar(job, command.state(), command.failure(), command.metrics(), now);
    }
    return job.wasTakenOver()
        ? endUnwitnessed(job, command.state(), command.failure(), command.metrics(), now)
        : end(job, command.state(), Optional.of(command.failure()), command.metrics(), now);
  }

  private List<JobRecord> takeOver(JobCatalogCommand.TakeOver command, CatalogTime now) {
    if (!nodes.isAlive(command.newOwner())) {
      return List.of();
    }
    for (JobRecord orphan :
        jobStore.unfinished().stream()
            .filter(job -> !nodes.isAlive(job.owner()))
            .limit(Math.max(0, command.limit()))
            .toList()) {
      JobRecord suspect =
          orphan.crashHistory().accountsFor(orphan.owner()) ? orphan : noteLostOwner(orphan, now);
      if (!suspect.ended()) {
        suspect.liveAttempt().ifPresent(this::close);
        jobStore.update(suspect.ownedBy(command.newOwner()));
      }
    }
    return jobStore.unfinished().stream()
        .filter(job -> job.wasTakenOver() && job.owner().equals(command.newOwner()))
        .toList();
  }

  private JobRecord noteLostOwner(JobRecord orphan, CatalogTime now) {
    JobRecord suspect = noteDeath(orphan, now);
    return suspect.withCrashHistory(
        suspect
            .crashHistory()
            .afterTakeover(Optional.of(orphan.owner()).filter(_ -> takesDeathsBack())));
  }

  /** The process of this incarnation has registered again, so no job can have killed it. */
  void takeBackDeathOf(CoordinatorId survivor) {
    for (JobRecord job : List.copyOf(jobStore.unfinished())) {
      if (takesDeathsBack()
          && (job.owner().equals(survivor) || job.crashHistory().accountsFor(survivor))) {
        jobStore.update(job.withCrashHistory(job.crashHistory().afterReturnOf(survivor)));
      }
    }
  }

  private boolean takesDeathsBack() {
    return nodes.clusterVersion() >= SoftwareRelease.WRONG_DEATHS_VERSION;
  }

  private JobRecord isolate(JobCatalogCommand.Isolate command, CatalogTime now) {
    JobRecord job = jobStore.get(command.job());
    if (!job.ended()
        && job.owner().equals(command.owner())
        && !job.crashHistory().mustWait(now.millis())
        && jobStore.unfinished().stream().noneMatch(other -> other.crashHistory().isolated())) {
      jobStore.update(job.withCrashHistory(job.crashHistory().inIsolation()));
    }
    return jobStore.get(job.id()).abridgedTo(0);
  }

  private JobRecord reportCrash(JobCatalogCommand.ReportCrash command, CatalogTime now) {
    JobRecord job = jobStore.get(command.job());
    if (job.liveAttempt().filter(live -> live.number() == command.attempt()).isPresent()) {
      noteDeath(job, now);
    }
    return jobStore.get(job.id()).abridgedTo(0);
  }

  private JobRecord noteDeath(JobRecord job, CatalogTime now) {
    if (job.crashHistory().isOnLastTry()) {
      return endFromAfar(
          job, JobState.FAILED, JobCrashHistory.TOO_MANY_CRASHES, JobMetrics.NONE, now);
    }
    JobRecord suspect = job.withCrashHistory(job.crashHistory().afterDeath(now.millis()));
    jobStore.update(suspect);
    return suspect;
  }

  /** Ends a job for anyone but its owner, unless it is publishing outside the cluster. */
  private JobRecord endFromAfar(
      JobRecord job, JobState state, JobFailure failure, JobMetrics metrics, CatalogTime now) {
    return job.publication().isPresent() ? job : endUnwitnessed(job, state, failure, metrics, now);
  }

  /**
   * Where publications are not recorded, only the coordinator that ran all of a job's attempts
   * knows whether it has published. This ends a job for any other.
   */
  private JobRecord endUnwitnessed(
      JobRecord job, JobState state, JobFailure failure, JobMetrics metrics, CatalogTime now) {
    return hasBegunToWriteOutside(job) && !nodes.recordsPublicationsOf(job.id())
        ? end(
            job,
            state.withOutputInDoubt(),
            Optional.of(UnrecordedPublications.inDoubt(failure)),
            metrics,
            now)
        : end(job, state, Optional.of(failure), metrics, now);
  }

  private static boolean hasBegunToWriteOutside(JobRecord job) {
    return job.submission().writesOutside() && job.attempt().isPresent();
  }

  /** The newest unfinished job that has begun to write outside the cluster, or zero. */
  long lastOutsideWriter() {
    return jobStore.unfinished().stream()
        .filter(JobCommandProcessor::hasBegunToWriteOutside)
        .mapToLong(JobRecord::id)
        .max()
        .orElse(0);
  }

  /** Ends the job, unless it has ended already. */
  private JobRecord end(
      JobRecord job,
      JobState state,
      Optional<JobFailure> failure,
      JobMetrics metrics,
      CatalogTime now) {
    if (job.ended()) {
      return job;
    }
    if (state == JobState.FAILED && failsWithLostTransaction(job.submission(), failure)) {
      return end(job, JobState.REFUSED, Optional.of(JobFailure.LOST_TRANSACTION), metrics, now);
    }
    job.liveAttempt().ifPresent(this::close);
    if (state == JobState.DONE && job.target().isPresent() && !job.submission().writesOutside()) {
      noteIfPrivate(job);
    }
    JobRecord ended =
        jobStore.end(job.endedWith(new JobOutcome(state, now.millis(), failure, metrics)), now);
    if (state == JobState.DONE) {
      oldKeys.noteDone(job.submission());
      keepResults(job, job.submission().fingerprint().replies().results(), now);
    } else {
      job.attempt()
          .flatMap(JobAttempt::target)
          .filter(StorageKeys::isPrivate)
          .ifPresent(target -> releaseTarget(job, target));
    }
    return ended;
  }

  /** A keyed part of a transaction, such as a COPY to a URL, must be sent again with the whole. */
  private boolean failsWithLostTransaction(JobSubmission job, Optional<JobFailure> failure) {
    return job.key().isPresent()
        && job.transaction().isPresent()
        && failure.filter(error -> error.state() == SqlState.SERIALIZATION_FAILURE).isPresent()
        && nodes.clusterVersion() >= SoftwareRelease.KEY_OUTCOMES_VERSION
        && new TransactionCommitter(workspaces.namespaceOf(job)).isLost();
  }

  /** The transaction of a failed write may go on from a savepoint, as if that had never begun. */
  private void releaseTarget(JobRecord failed, String target) {
    if (jobStore.unfinished().stream()
        .flatMap(other -> other.liveAttempt().flatMap(JobAttempt::target).stream())
        .noneMatch(target::equals)) {
      workspaces.namespaceOf(failed.submission()).releaseIfUnchanged(StorageKeys.nameOf(target));
    }
  }

  private void noteIfPrivate(JobRecord write) {
    write
        .submission()
        .transaction()
        .filter(_ -> nodes.clusterVersion() >= SoftwareRelease.KEY_OUTCOMES_VERSION)
        .filter(_ -> !new TransactionCommitter(workspaces.namespaceOf(write.submission())).isLost())
        .ifPresent(transaction -> jobStore.privateWrites().add(write.id(), transaction));
  }

  /** Has the live attempts of an older cluster version hold the ids that these names were given. */
  void pinByIds(Map<String, Long> ids) {
    for (JobRecord job : List.copyOf(jobStore.unfinished())) {
      job.liveAttempt()
          .map(
              live ->
                  live.withInputs(
                      live.inputs().stream()
                          .map(
                              old ->
                                  new JobAttempt.PinnedInput(
                                      old.table(),
                                      old.dataVersion(),
                                      ids.getOrDefault(old.table(), ObjectIds.NONE)))
                          .toList()))
          .ifPresent(
              live -> {
                liveAttempts.put(live.number(), live);
                jobStore.update(job.withAttempt(live));
              });
    }
  }

  private void open(JobAttempt attempt) {
    liveAttempts.put(attempt.number(), attempt);
    attempt.inputs().forEach(input -> tables.pin(input.key(), attempt.number()));
  }

  private void close(JobAttempt attempt) {
    liveAttempts.remove(attempt.number());
    stagedFiles.remove(attempt.number());
    if (attempt.target().isPresent() && !tables.hasFilesOf(attempt.number())) {
      garbageHints.add(attempt.number());
    }
    attempt.inputs().forEach(input -> tables.unpin(input.key(), attempt.number()));
  }
}
