package io.stowage.coordinator.lifecycle;

import com.google.common.base.Suppliers;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.ManifestReader;
import io.stowage.catalog.client.SnapshotCatalog;
import io.stowage.catalog.request.WorkspaceCommand;
import io.stowage.coordinator.catalogclient.CatalogUnreachableException;
import io.stowage.coordinator.engine.TempQuotaAttemptExecution;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.statement.AttemptContext;
import io.stowage.coordinator.statement.JobIdentity;
import io.stowage.coordinator.statement.PlannedStatement;
import io.stowage.coordinator.systemtables.SystemTableReadLimiter;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.model.table.View;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.protocol.version.SoftwareRelease;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Runs a query that reads system tables. Such a query is not a job: it bypasses the job queue and
 * outside a transaction writes nothing to the catalog's log. The files of its ordinary tables come
 * from the same snapshot as its listings. They are not pinned, so the query starts again if one of
 * those tables is replaced meanwhile.
 */
record SystemTableQuery(
    CoordinatorContext context,
    StatementRequest request,
    StatementCancellation cancellation,
    Instant now,
    JobMonitor monitor) {
  private record PlanAndInputs(
      PlannedStatement planned, Map<String, TableManifest> inputs, List<String> stale) {}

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
    int version = context.clusterView().topology().clusterVersion();
    if (session.scope().transaction() != 0
        && version >= SoftwareRelease.LISTING_SNAPSHOTS_VERSION) {
      var _ = context.catalog().call(new WorkspaceCommand.CatchUp(session.scope()));
    }
    PlanAndInputs read =
        SnapshotCatalog.read(
            monitor.metrics().excludedFromPlanningTime(context.catalogFor(session)),
            version,
            session.user(),
            frozen -> plan(settings, reader, frozen, version));
    return read.stale().isEmpty()
        ? deliver(read.planned(), read.inputs())
        : new AttemptOutcome.StalePlan(read.stale());
  }

  private PlanAndInputs plan(
      OptimizerSettings settings,
      SystemTableReadLimiter.Reader reader,
      Catalog frozen,
      int version) {
    PlannedStatement planned =
        cancellation.polled(
            () ->
                context.prepare(
                    request,
                    frozen,
                    Optional.empty(),
                    JobIdentity.NONE,
                    now,
                    settings,
                    monitor.metrics(),
                    reader));
    Map<String, TableManifest> inputs = new HashMap<>();
    List<String> stale = new ArrayList<>();
    for (TableVersionAssumption assumption : planned.readWriteSet().assumptions()) {
      ManifestReader.current(frozen, assumption.table(), version)
          .filter(found -> assumption.holdsFor(found.table()))
          .ifPresentOrElse(
              input -> inputs.put(assumption.table(), input), () -> stale.add(assumption.table()));
    }
    stale.addAll(changedViews(planned.readWriteSet().views()));
    return new PlanAndInputs(planned, inputs, stale);
  }

  /** Views are read before the snapshot is taken. */
  private List<String> changedViews(Map<String, Long> versions) {
    if (versions.isEmpty()) {
      return List.of();
    }
    return context.snapshot(request.statement(), request.jobSettings(), now).views().stream()
        .filter(view -> versions.getOrDefault(view.name(), 0L) != view.version())
        .map(View::name)
        .toList();
  }

  private AttemptOutcome deliver(PlannedStatement planned, Map<String, TableManifest> inputs) {
    AttemptContext attemptContext =
        context.attemptContext(
            TempQuotaAttemptExecution.engine(
                context.engine(JobSettings.NATIVE),
                Suppliers.memoize(() -> context.tempQuotaOf(request.jobSettings().user()))),
            AttemptContext.unlistedAttempt(),
            inputs,
            monitor.metrics());
    try {
      return new AttemptOutcome.Delivering(
          new QueryResultStreamer(
              request,
              cancellation.during(() -> planned.body().run(attemptContext)).answer(),
              attemptContext,
              cancellation,
              _ -> {}));
    } catch (RuntimeException e) {
      attemptContext.close();
      throw e;
    }
  }
}
