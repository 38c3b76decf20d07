package io.stowage.coordinator.lifecycle;

import com.google.common.base.Suppliers;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.SnapshotCatalog;
import io.stowage.catalog.request.WorkspaceCommand;
import io.stowage.coordinator.catalogclient.CatalogUnreachableException;
import io.stowage.coordinator.engine.JobTermsAttemptExecution;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.statement.AttemptContext;
import io.stowage.coordinator.statement.JobIdentity;
import io.stowage.coordinator.statement.PlannedStatement;
import io.stowage.coordinator.systemtables.SystemTableReadLimiter;
import io.stowage.model.error.StowageException;
import io.stowage.model.scheduling.SchedulingClass;
import io.stowage.model.table.View;
import io.stowage.optimizer.OptimizerSettings;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Runs a query that reads system tables. Such a query is not a job: it bypasses the job queue and
 * outside a transaction writes nothing to the catalog's log. It pins no files and is not in the
 * audit, so one that turns out to read other rows too ends with {@link AttemptOutcome.NeedsPins}.
 */
record SystemTableQuery(
    CoordinatorContext context,
    StatementRequest request,
    StatementCancellation cancellation,
    Instant now,
    JobMonitor monitor) {
  AttemptOutcome.Final run() {
    try {
      return new JobRetryLoop(request, context.patience(), monitor, cancellation, () -> false)
          .run(this::attempt);
    } catch (CatalogUnreachableException e) {
      throw e;
    } catch (StowageException e) {
      throw JobLifecycle.asDefiniteFailure(e);
    }
  }

  private AttemptOutcome attempt(OptimizerSettings settings) {
    try (SystemTableReadLimiter.Reader reader =
        context.largeReads().newReader(request.jobSettings().user().name())) {
      return attempt(settings, reader);
    }
  }

  private AttemptOutcome attempt(OptimizerSettings settings, SystemTableReadLimiter.Reader reader) {
    JobSettings session = request.jobSettings();

    if (session.scope().transaction() != 0) {
      var _ = context.catalog().call(new WorkspaceCommand.CatchUp(session.scope()));
    }
    PlannedStatement planned =
        SnapshotCatalog.read(
            monitor.metrics().excludedFromPlanningTime(context.catalogFor(session)),
            session.user(),
            frozen -> plan(settings, reader, frozen));
    if (planned.readWriteSet().readsRows()) {
      return new AttemptOutcome.NeedsPins();
    }
    List<String> stale = changedViews(planned.readWriteSet().views());
    return stale.isEmpty() ? deliver(planned) : new AttemptOutcome.StalePlan(stale);
  }

  private PlannedStatement plan(
      OptimizerSettings settings, SystemTableReadLimiter.Reader reader, Catalog frozen) {
    return cancellation.polled(
        () ->
            context.followingMoves(
                request,
                named ->
                    context.prepare(
                        named,
                        frozen,
                        Optional.empty(),
                        JobIdentity.NONE,
                        now,
                        settings,
                        monitor.metrics(),
                        reader,
                        new PositionalColumnsCheck(),
                        cancellation::noteNotices)));
  }

  /** Views are read before the snapshot is taken. */
  private List<String> changedViews(Map<String, Long> versions) {
    if (versions.isEmpty()) {
      return List.of();
    }
    return context
        .followingMoves(
            request, named -> context.snapshot(named.statement(), named.jobSettings(), now))
        .views()
        .stream()
        .filter(view -> versions.getOrDefault(view.name(), 0L) != view.version())
        .map(View::name)
        .toList();
  }

  private AttemptOutcome deliver(PlannedStatement planned) {
    AttemptContext attemptContext =
        context.attemptContext(
            JobTermsAttemptExecution.engine(
                context.engine(JobSettings.NATIVE),
                Suppliers.memoize(() -> context.tempQuotaOf(request.jobSettings().user())),
                SchedulingClass.DEFAULT),
            AttemptContext.unlistedAttempt(),
            Map.of(),
            monitor.metrics());
    try {
      var rows =
          new QueryResultStreamer(
              request,
              cancellation.during(() -> planned.body().run(attemptContext)).answer(),
              attemptContext,
              cancellation,
              context.spools(),
              _ -> {});
      return new AttemptOutcome.Delivering(() -> rows);
    } catch (RuntimeException e) {
      attemptContext.close();
      throw e;
    }
  }
}
