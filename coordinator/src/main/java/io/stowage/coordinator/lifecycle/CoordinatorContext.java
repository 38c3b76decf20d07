package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.SourceObject;
import io.stowage.catalog.nightrecord.StepMoment;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.activity.ClusterActivity;
import io.stowage.coordinator.admission.MemoryAdmissionController;
import io.stowage.coordinator.catalogclient.BatchedJobRequests;
import io.stowage.coordinator.catalogclient.CancelledJobWatcher;
import io.stowage.coordinator.catalogclient.JobCatalogClient;
import io.stowage.coordinator.catalogclient.RetryingCatalog;
import io.stowage.coordinator.catalogclient.RetryingClusterView;
import io.stowage.coordinator.catalogclient.SharedFileLists;
import io.stowage.coordinator.copyin.CopyInputSpool;
import io.stowage.coordinator.dispatch.ExchangeRequestBudget;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.SessionWorkspaces;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.statement.AttemptContext;
import io.stowage.coordinator.statement.JobIdentity;
import io.stowage.coordinator.statement.JobMetricsCollector;
import io.stowage.coordinator.statement.PlannedStatement;
import io.stowage.coordinator.statement.PlanningSnapshot;
import io.stowage.coordinator.statement.StatementPlanner;
import io.stowage.coordinator.statement.TransactionSnapshot;
import io.stowage.coordinator.systemtables.SystemTableReadLimiter;
import io.stowage.coordinator.workload.WorkloadProfileUpdater;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.PlanningClock;
import io.stowage.model.limit.PlanningMemory;
import io.stowage.model.limit.TempQuota;
import io.stowage.model.limit.UserLimit;
import io.stowage.model.table.TableManifest;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.protocol.engine.ExecutionEngine;
import io.stowage.sql.analyzer.BindingEnvironment;
import io.stowage.sql.statement.SqlStatement;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The services that all jobs of one coordinator share. */
record CoordinatorContext(
    RetryingCatalog catalog,
    RetryingClusterView clusterView,
    Map<String, ExecutionEngine> engines,
    MemoryAdmissionController memoryAdmission,
    ExchangeRequestBudget exchangeRequests,
    SystemTableReadLimiter largeReads,
    BatchedJobRequests batchedRequests,
    SharedFileLists fileLists,
    WriterQueue writers,
    ReplicaReporter replicaReporter,
    CancelledJobWatcher cancelledJobs,
    WorkloadProfileUpdater workload,
    ClusterActivity activity,
    JobEventLog log,
    Path spools,
    Duration patience,
    Duration planningTime) {
  JobCatalogClient newJobClient(JobSubmission submission) {
    return new JobCatalogClient(submission, catalog, batchedRequests, clusterView);
  }

  /** The catalog with a session's temporary tables, and what its transaction has written. */
  Catalog catalogFor(JobSettings settings) {
    return catalog.within(settings.scope());
  }

  /** See {@link MovedNameFollower}. Whatever takes a {@link #snapshot} must run within this. */
  <T> T followingMoves(StatementRequest request, Function<StatementRequest, T> work) {
    return new MovedNameFollower(catalog).run(request, work);
  }

  PlanningSnapshot snapshot(SqlStatement statement, JobSettings settings, Instant now) {
    PlanningSnapshot present =
        PlanningSnapshot.read(
            statement,
            settings.user(),
            settings.resolutionOf(statement),
            settings.moment().map(StepMoment::clock).orElse(now),
            catalogFor(settings),
            clusterView::topology);
    return TransactionSnapshot.of(settings)
        .map(past -> past.applyTo(statement, present, catalogFor(settings)))
        .orElse(present);
  }

  /** The {@code lookups} are the session's catalog, as the planner is to read it. */
  PlannedStatement prepare(
      StatementRequest request,
      Catalog lookups,
      Optional<CopyInputSpool> input,
      JobIdentity job,
      Instant now,
      OptimizerSettings settings,
      JobMetricsCollector metrics,
      SystemTableReadLimiter.Reader reader,
      PositionalColumnsCheck columns,
      Consumer<List<String>> notices) {
    // A statement that was only skimmed is parsed here.
    var _ = metrics.planning(request.statement()::reads);
    PlanningSnapshot snapshot = snapshot(request.statement(), request.jobSettings(), now);
    columns.check(request.statement(), snapshot);
    if (!snapshot.closed().isEmpty()) {
      metrics.noteClosedTables();
    }
    StatementPlanner planner =
        new StatementPlanner(lookups, workload, activity, snapshot, settings, reader);
    PlannedStatement planned =
        metrics.planning(
            () ->
                inPlanningTime(
                    () ->
                        request
                            .jobSettings()
                            .timeZone()
                            .apply(
                                () ->
                                    BindingEnvironment.inStatement(
                                        request.statementStart(),
                                        request.jobSettings().user().name(),
                                        () ->
                                            PlanningMemory.measuredBy(
                                                metrics::notePlanBytes,
                                                () -> planner.plan(request, input, job))))));
    notices.accept(snapshot.external().notices());
    return planned
        .madeFrom(snapshot, request.statement())
        .readingOutside(snapshot.external().sources(), snapshot.external().closedFileErrors());
  }

  /**
   * Does work that binds or optimizes one statement. Only the system's own jobs run on virtual
   * threads, whose processor time cannot be read.
   */
  <T> T inPlanningTime(Supplier<T> work) {
    return Thread.currentThread().isVirtual()
        ? work.get()
        : new PlanningClock(new ThreadProcessorTime(), planningTime).apply(work);
  }

  /**
   * The user's quota for temporary files. The admin has no limits, so that needs no catalog read.
   */
  TempQuota tempQuotaOf(UserIdentity user) {
    return user.equals(UserIdentity.ADMIN)
        ? TempQuota.UNLIMITED
        : new TempQuota(
            user.name(),
            catalog
                .call(new CatalogQuery.ReadUser(user.name()))
                .map(found -> found.limit(UserLimit.MAX_TEMP_BYTES))
                .orElse(0L));
  }

  ExecutionEngine engine(String engine) {
    ExecutionEngine chosen = engines.get(engine);
    if (chosen == null) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "this cluster has no %s engine; SET engine = %s".formatted(engine, JobSettings.NATIVE));
    }
    return chosen;
  }

  AttemptContext attemptContext(
      ExecutionEngine engine,
      long attempt,
      Map<String, TableManifest> inputs,
      JobMetricsCollector metrics) {
    return new AttemptContext(
        attempt, inputs, catalog, engine, clusterView::topology, exchangeRequests, metrics);
  }

  /** See {@link SessionWorkspaces#sourcesOf}. */
  List<SourceObject> sourcesOf(StatementRequest request) {
    JobSettings settings = request.jobSettings();
    List<String> names = request.statement().reads().stream().sorted().toList();
    return names.isEmpty()
        ? List.of()
        : catalogFor(settings).call(new CatalogQuery.FindSources(settings.user(), names));
  }
}
