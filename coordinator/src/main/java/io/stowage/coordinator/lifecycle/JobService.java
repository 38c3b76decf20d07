package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.SnapshotCatalog;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.NightCommand;
import io.stowage.coordinator.activity.ClusterActivity;
import io.stowage.coordinator.admission.AdmissionCapacity;
import io.stowage.coordinator.admission.AdmissionQueue;
import io.stowage.coordinator.admission.ClusterJobCounts;
import io.stowage.coordinator.admission.MemoryAdmissionController;
import io.stowage.coordinator.catalogclient.BatchedJobRequests;
import io.stowage.coordinator.catalogclient.CancelledJobWatcher;
import io.stowage.coordinator.catalogclient.CatalogUnreachableException;
import io.stowage.coordinator.catalogclient.JobCatalogClient;
import io.stowage.coordinator.catalogclient.RetryingCatalog;
import io.stowage.coordinator.catalogclient.RetryingClusterView;
import io.stowage.coordinator.catalogclient.SharedFileLists;
import io.stowage.coordinator.copyin.CopyInputSpool;
import io.stowage.coordinator.dispatch.ExchangeRequestBudget;
import io.stowage.coordinator.external.ExportStates;
import io.stowage.coordinator.membership.ClusterView;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.KeyMismatchException;
import io.stowage.coordinator.request.SessionWorkspaces;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.statement.PlanningSnapshot;
import io.stowage.coordinator.statement.StatementPlanner;
import io.stowage.coordinator.statement.StatementRows;
import io.stowage.coordinator.systemtables.CatalogDatabaseListing;
import io.stowage.coordinator.systemtables.SystemTableReadLimiter;
import io.stowage.coordinator.systemtables.SystemTableScanInliner;
import io.stowage.coordinator.workload.WorkloadProfileUpdater;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.StoredObject;
import io.stowage.model.limit.TempSpaceTracker;
import io.stowage.model.plan.Scan;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.protocol.disk.DiskCapacity;
import io.stowage.protocol.engine.ExecutionEngine;
import io.stowage.protocol.link.CoordinatorActivityApi;
import io.stowage.sql.bind.StatementBinder;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.pgcatalog.DatabaseListing;
import io.stowage.sql.pgtype.ResultColumn;
import io.stowage.sql.statement.CopyOptions;
import io.stowage.sql.statement.SqlStatement;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A coordinator's entry point for statements. It turns each request into a job, and the job's
 * outcome into a reply.
 */
public final class JobService implements StatementExecutor, AutoCloseable {
  private static final int MOST_LOOKUPS = 12;
  private static final int MOST_LOOKUPS_OF_ONE_USER = 4;

  /** These places are only for users who have no other, so that a few users cannot take all. */
  private static final int SPARE_LOOKUPS = 20;

  private static final int MOST_WAITING_LOOKUPS = 1000;
  private static final Duration LARGE_READ_PATIENCE = Duration.ofMinutes(1);

  /** Rows take up to six times what they weigh, so this is an eighth of the heap. */
  private static final long LARGE_READ_ROOM_BYTES = Runtime.getRuntime().maxMemory() / 48;

  private final RetryingCatalog catalog;
  private final CoordinatorContext context;
  private final Path spools;
  private final TempSpaceTracker tempSpace;
  private final AdmissionQueue queue;

  /** For what the coordinator computes outside any job: queries of system tables. */
  private final AdmissionQueue lookups =
      new AdmissionQueue(
          MOST_LOOKUPS + SPARE_LOOKUPS,
          (own, all) -> own == 0 || (own < MOST_LOOKUPS_OF_ONE_USER && all < MOST_LOOKUPS),
          MOST_WAITING_LOOKUPS,
          System::nanoTime);

  /** The admin waits for no other user, and so can always find and end what they run. */
  private final AdmissionQueue adminLookups =
      new AdmissionQueue(MOST_LOOKUPS, MOST_WAITING_LOOKUPS, System::nanoTime);

  /** Maintenance limits itself, and takes no turn from users. So nothing ever waits in this. */
  private final AdmissionQueue maintenance =
      new AdmissionQueue(Integer.MAX_VALUE, 0, System::nanoTime);

  private final PoolReader pools;
  private final JobRecovery recovery;
  private final CatalogJobKeys keys;
  private volatile boolean hasUserJobsElsewhere;

  /** The keys of {@code engines} are the names that {@code SET engine} takes. */
  public JobService(
      Catalog catalog,
      ClusterView view,
      Map<String, ExecutionEngine> engines,
      JobServiceOptions options) {
    this(catalog, ClusterActivity.withoutPeers(view), engines, options);
  }

  /** Likewise, for a coordinator that shares its activity with others. */
  public JobService(
      Catalog catalog,
      ClusterActivity activity,
      Map<String, ExecutionEngine> engines,
      JobServiceOptions options) {
    RetryingClusterView clusterView = new RetryingClusterView(activity.view());
    AdmissionCapacity capacity = AdmissionCapacity.of(clusterView.topology());
    this.catalog = new RetryingCatalog(catalog);
    this.context =
        new CoordinatorContext(
            this.catalog,
            clusterView,
            Map.copyOf(engines),
            new MemoryAdmissionController(capacity, System::nanoTime),
            new ExchangeRequestBudget(),
            new SystemTableReadLimiter(LARGE_READ_PATIENCE, LARGE_READ_ROOM_BYTES),
            new BatchedJobRequests(this.catalog),
            new SharedFileLists(this.catalog),
            new WriterQueue(),
            new ReplicaReporter(this.catalog),
            new CancelledJobWatcher(this.catalog),
            new WorkloadProfileUpdater(this.catalog),
            activity,
            JobEventLog.toSystemLog(),
            options.spools(),
            options.patience(),
            options.planningTime());
    this.spools = options.spools();
    this.tempSpace = new TempSpaceTracker(DiskCapacity.bytesOf(spools));
    this.queue = AdmissionQueue.ofJobs(capacity.jobs(), options.maxQueued(), System::nanoTime);
    this.pools = new PoolReader(context, queue);
    this.recovery = new JobRecovery(context, queue);
    this.keys = new CatalogJobKeys(context, recovery);
    CopyInputSpool.deleteLeftovers(spools);
  }

  /**
   * Adjusts admission to the topology and the other coordinators' load, takes over orphaned jobs,
   * and stops cancelled ones. One thread must call this a few times a second.
   */
  public void tick() {
    ClusterTopology topology = context.clusterView().topology();
    ClusterJobCounts demand =
        topology.liveCoordinators().size() > 1 && !queue.isIdle()
            ? new ClusterJobCounts(catalog.call(new CatalogQuery.CountJobs()))
            : ClusterJobCounts.NONE;
    AdmissionCapacity capacity =
        AdmissionCapacity.of(topology, demand, context.clusterView().self().name());
    queue.resize(capacity.jobs(), demand);
    pools.read();
    context.memoryAdmission().resize(capacity);
    recovery.adoptOrphans();
    context.cancelledJobs().tick();
    if (!maintenance.isIdle()) {
      hasUserJobsElsewhere =
          topology.liveCoordinators().size() > 1
              && catalog.call(new CatalogQuery.CountJobs()).values().stream()
                  .flatMap(byUser -> byUser.keySet().stream())
                  .anyMatch(user -> !user.equals(BuiltInUsers.SYSTEM));
    }
  }

  /**
   * Whether users have unfinished jobs. Other coordinators are asked about only during maintenance.
   */
  public boolean hasUserJobs() {
    return !queue.isIdle() || hasUserJobsElsewhere;
  }

  @Override
  public StatementDescription describe(
      JobSettings jobSettings, SqlStatement statement, List<Optional<DataType>> declared) {
    SqlStatement subject =
        statement instanceof SqlStatement.Explain explain ? explain.statement() : statement;
    boolean needsBinding =
        statement instanceof SqlStatement.Select
            || (subject instanceof SqlStatement.Planned planned
                && planned.parameters() + declared.size() > 0);
    StatementDescription bound =
        needsBinding
            ? context.inPlanningTime(
                () ->
                    context.followingMoves(
                        new StatementRequest(jobSettings, statement, List.of(), Duration.ZERO),
                        named ->
                            context
                                .snapshot(named.statement(), named.jobSettings(), Instant.now())
                                .binder()
                                .describe(named.statement(), declared)))
            : StatementDescription.NOTHING;
    return statement instanceof SqlStatement.Explain
        ? new StatementDescription(
            bound.parameters(),
            Optional.of(ResultColumn.of(StatementRows.PLAN_FIELDS)),
            bound.instants())
        : bound;
  }

  @Override
  public void requireTarget(JobSettings jobSettings, SqlStatement statement) {
    PlanningSnapshot snapshot = context.snapshot(statement, jobSettings, Instant.now());
    if (statement instanceof SqlStatement.ChangeIndex index) {
      StatementPlanner.requireChangeable(
          context.catalogFor(jobSettings), snapshot, index, jobSettings.resolution());
    } else {
      StatementPlanner.requireTarget(snapshot, statement);
    }
  }

  @Override
  public List<StoredObject> listFiles(JobSettings jobSettings, SqlStatement.CopyFromFiles copy) {
    PlanningSnapshot snapshot = context.snapshot(copy, jobSettings, Instant.now());
    StatementPlanner.requireTarget(snapshot, copy);
    return snapshot.external().listFiles(copy.reader());
  }

  @Override
  public boolean readsBeyondSystemTables(StatementRequest query) {
    if (!(query.statement() instanceof SqlStatement.Planned planned)) {
      return false;
    }
    PlanningSnapshot snapshot = context.snapshot(planned, query.jobSettings(), query.now());
    return context
        .inPlanningTime(() -> snapshot.binder().bind(planned, query.parameters()))
        .nodes()
        .anyMatch(
            node ->
                node.operator() instanceof Scan scan
                    && SystemTableScanInliner.find(scan.table()).isEmpty());
  }

  @Override
  public Optional<StatementBinder> binderFor(StatementRequest request) {
    return Optional.of(context.snapshot(request.statement(), request.jobSettings(), request.now()))
        .filter(snapshot -> snapshot.closed().isEmpty())
        .map(PlanningSnapshot::binder);
  }

  @Override
  public <T> T inPlanningTime(Supplier<T> work) {
    return context.inPlanningTime(work);
  }

  @Override
  public StatementReply execute(StatementRequest request, StatementCancellation cancellation) {

    if (request.statement() instanceof SqlStatement.Administer) {
      return runAccessCommand(request, cancellation);
    }
    if (SchemaStatementRunner.runs(request.statement())) {
      return new SchemaStatementRunner(context, request, cancellation).run();
    }
    if (!StatementRequest.isJob(request.statement())) {
      return lookUp(request, cancellation);
    }
    StatementReply reply =
        request
            .input()
            .map(options -> startCopyIn(request, options, cancellation))
            .orElseGet(() -> admit(request, Optional.empty(), cancellation));
    return new GoalAwaiter(
            context.catalogFor(request.jobSettings()),
            further -> admit(further, Optional.empty(), cancellation))
        .await(request, reply);
  }

  /** Only a job's record can pin files, so a query that needs any gets an unlisted one. */
  private StatementReply lookUp(StatementRequest request, StatementCancellation cancellation) {
    try (AdmissionQueue.Ticket ticket = enterLookup(request.jobSettings())) {
      cancellation.during(ticket::await);
      var monitor = new JobMonitor(request, OptionalLong::empty, context.log());
      AttemptOutcome.Final outcome =
          new SystemTableQuery(context, request, cancellation, request.now(), monitor).run();
      return outcome instanceof AttemptOutcome.NeedsPins
          ? runToOutcome(
              request,
              Optional.empty(),
              cancellation,
              lifecycle -> lifecycle.runWhenAdmitted(ticket))
          : ReplyBuilder.of(request.statement(), outcome);
    }
  }

  @Override
  public <T> T withListing(
      JobSettings jobSettings,
      StatementCancellation cancellation,
      Function<DatabaseListing, T> work) {
    try (AdmissionQueue.Ticket ticket = enterLookup(jobSettings);
        SystemTableReadLimiter.Reader reader =
            context.largeReads().newReader(jobSettings.user().name())) {
      cancellation.during(ticket::await);

      UserIdentity user = jobSettings.user();
      return cancellation.polled(
          () ->
              SnapshotCatalog.read(
                  context.catalogFor(jobSettings),
                  user,
                  catalog -> work.apply(new CatalogDatabaseListing(catalog, user, reader::hold))));
    }
  }

  @Override
  public long lastRevocationOf(UserIdentity user, OptionalLong query) {
    return user.equals(UserIdentity.ADMIN)
        ? 0
        : context.catalog().call(new CatalogQuery.ReadLastRevocation(user, query));
  }

  @Override
  public long historySerial() {
    return context
        .catalog()
        .call(new CatalogQuery.ReadVersionsAsOf(Optional.empty(), List.of()))
        .serial();
  }

  @Override
  public String searchPathOf(UserIdentity user) {
    return Optional.of(user)
        .filter(other -> !other.equals(UserIdentity.ADMIN))
        .flatMap(other -> context.catalog().call(new CatalogQuery.ReadUser(other.name())))
        .map(CatalogUser::searchPath)
        .orElse(ObjectNames.PUBLIC_SCHEMA);
  }

  private AdmissionQueue.Ticket enterLookup(JobSettings settings) {
    return (settings.user().equals(UserIdentity.ADMIN) ? adminLookups : lookups)
        .enter(settings.user().name());
  }

  public AdmissionQueue queue() {
    return queue;
  }

  /** What past jobs of all coordinators wanted from layouts. */
  public WorkloadProfileUpdater workload() {
    return context.workload();
  }

  @Override
  public NightReply callNight(JobSettings jobSettings, NightCall call) {
    UserIdentity user = jobSettings.user();
    if (call instanceof NightCall.NightChange) {
      return context.catalog().call(new NightCommand(user, jobSettings.scope(), call));
    }
    NightReply reply = context.catalog().call(new CatalogQuery.ReadNights(user, call));
    return call instanceof NightCall.ReadTimelines
        ? ExportStates.filledInto(
            (NightReply.Timelines) reply,
            () -> context.catalog().call(new CatalogQuery.ListLocations(user)))
        : reply;
  }

  @Override
  public SessionWorkspaces workspaces() {
    return new CatalogSessionWorkspaces(context, recovery);
  }

  @Override
  public boolean isCrowded() {
    return queue.isCrowded();
  }

  @Override
  public Optional<KeyHolder> recordFailure(
      JobSettings jobSettings, String text, StowageException failure) {
    return keys.recordFailure(
        JobSubmissionCodec.of(jobSettings, text, context.clusterView().self()), failure);
  }

  @Override
  public Optional<KeyHolder> holderOfKey(UserIdentity user, String key) {
    return keys.holderOf(user, key);
  }

  /**
   * An access command needs no worker and skips the queue, so CANCEL JOB works however full the
   * queue is.
   */
  private StatementReply runAccessCommand(
      StatementRequest request, StatementCancellation cancellation) {

    boolean hashesPassword =
        request.jobSettings().key().isPresent()
            && request.statement() instanceof SqlStatement.Administer statement
            && statement.password().isPresent();
    String salt =
        hashesPassword
            ? context.catalog().call(new CatalogQuery.ReadOrigin()).orElseThrow().token()
            : "";
    JobCatalogClient jobClient =
        context.newJobClient(
            JobSubmissionCodec.of(
                request,
                JobSubmissionCodec.passwordDigest(request, salt),
                context.clusterView().self()));
    cancellation.belongsTo(jobClient::answeringId);
    JobRecord job =
        jobClient.await(
            context.followingMoves(request, named -> sendAccessCommand(named, jobClient)),
            cancellation);
    if (request.statement() instanceof SqlStatement.Administer statement
        && statement.decree() instanceof AccessCommand.PoolCommand) {
      pools.read();
    }
    return ReplyBuilder.of(request.statement(), new AttemptOutcome.Recorded(job));
  }

  private JobRecord sendAccessCommand(StatementRequest request, JobCatalogClient jobClient) {
    new FunctionSignatureCheck(context, request).requireMatches();
    var statement = (SqlStatement.Administer) request.statement();
    return jobClient.runAccessCommand(
        statement.decree() instanceof AccessCommand.CancelJob cancel
            ? new AccessCommand.CancelJob(cancel.id(), cpuMicrosOf(cancel.id()))
            : statement.decree(),
        request.jobSettings().resolutionOf(statement));
  }

  private long cpuMicrosOf(long id) {
    return context
        .catalog()
        .call(new CatalogQuery.ReadJob(id))
        .filter(job -> !job.ended())
        .flatMap(job -> context.activity().ask(job.owner(), CoordinatorActivityApi::jobs))
        .orElse(List.of())
        .stream()
        .filter(activity -> activity.job() == id)
        .mapToLong(activity -> activity.counters().cpuMicros())
        .sum();
  }

  private StatementReply admit(
      StatementRequest request,
      Optional<CopyInputSpool> input,
      StatementCancellation cancellation) {
    return runToOutcome(
        request,
        input,
        cancellation,
        lifecycle -> {
          AdmissionQueue.Ticket ticket;
          try {
            JobSettings settings = request.jobSettings();
            ticket =
                (settings.isMaintenance() ? maintenance : queue)
                    .enter(settings.user().name(), settings.urgency(), Instant.now());
          } catch (StowageException refusal) {
            return lifecycle.fail(refusal);
          }
          return lifecycle.runWhenAdmitted(ticket);
        });
  }

  /** Runs a job and waits for its outcome, even if another coordinator decides that. */
  private StatementReply runToOutcome(
      StatementRequest request,
      Optional<CopyInputSpool> input,
      StatementCancellation cancellation,
      Function<JobLifecycle, AttemptOutcome.Final> runJob) {
    Instant now = request.now();
    JobSubmission submission =
        JobSubmissionCodec.of(
            request, input.flatMap(CopyInputSpool::digest), context.clusterView().self());
    JobCatalogClient jobClient = context.newJobClient(submission);
    if (submission.isListed()) {
      cancellation.belongsTo(jobClient::answeringId);
    } else {
      cancellation.belongsToUnlisted(jobClient::answeringId);
    }
    AttemptOutcome.Final last =
        runJob.apply(
            new JobLifecycle(
                context,
                request,
                input,
                jobClient,
                cancellation,
                now,
                () -> recovery.resolveInDoubt(submission, jobClient, now)));
    if (!(last instanceof AttemptOutcome.Recorded(JobRecord job, Optional<ResultRowStream> rows))) {
      return ReplyBuilder.of(request.statement(), last);
    }
    JobRecord ended = jobClient.await(job, cancellation);
    return jobClient
        .holderOfKey()
        .filter(_ -> ended.failure().isEmpty())
        .map(first -> ReplyBuilder.ofRepeat(request, keys.withReplies(request, first, ended)))
        .orElseGet(
            () -> ReplyBuilder.of(request.statement(), new AttemptOutcome.Recorded(ended, rows)));
  }

  private StatementReply startCopyIn(
      StatementRequest request, CopyOptions options, StatementCancellation cancellation) {
    try {
      return receive(
          request, options, context.followingMoves(request, this::inputFields), cancellation);
    } catch (CatalogUnreachableException e) {
      throw e;
    } catch (StowageException e) {
      return failBeforeInput(request, options, e, cancellation);
    }
  }

  private List<Field> inputFields(StatementRequest copy) {
    PlanningSnapshot snapshot =
        context.snapshot(copy.statement(), copy.jobSettings(), Instant.now());
    snapshot.requireSchemaOfTarget(copy.statement(), context.catalogFor(copy.jobSettings()));
    return snapshot.inputFields(copy.statement());
  }

  /**
   * Fails a COPY before its input is read. However, its key may belong to an earlier COPY that
   * succeeded before the table was dropped. Only the rows can tell whether this one repeats that
   * one, so in that case the input is read after all.
   */
  private StatementReply failBeforeInput(
      StatementRequest request,
      CopyOptions options,
      StowageException failure,
      StatementCancellation cancellation) {
    try {
      return runToOutcome(
          request, Optional.empty(), cancellation, lifecycle -> lifecycle.fail(failure));
    } catch (KeyMismatchException _) {
      return receive(request, options, List.of(), cancellation);
    }
  }

  private StatementReply receive(
      StatementRequest request,
      CopyOptions options,
      List<Field> columns,
      StatementCancellation cancellation) {
    return new StatementReply.CopyIn(
        columns.size(),
        new CopyInReceiver(
            new CopyInputSpool(
                spools,
                options,
                columns,
                tempSpace.accountFor(context.tempQuotaOf(request.jobSettings().user()))),
            cancellation,
            spool -> ((StatementReply.Done) admit(request, Optional.of(spool), cancellation)).tag(),
            failure ->
                keys.recordFailure(
                    JobSubmissionCodec.of(request.withoutKey(), context.clusterView().self()),
                    failure)));
  }

  /** Leaves unfinished jobs to other coordinators, or to this one's next start. */
  @Override
  public void close() {
    catalog.shutDown();
    context.batchedRequests().close();
    recovery.close();
    context.replicaReporter().close();
  }
}
