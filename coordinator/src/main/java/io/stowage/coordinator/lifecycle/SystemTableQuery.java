package io.stowage.coordinator.lifecycle;

import com.google.common.base.Suppliers;
import io.stowage.catalog.client.ManifestReader;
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
import io.stowage.optimizer.OptimizerSettings;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Runs a query that reads system tables. Such a query is not a job: it bypasses the job queue and
 * writes nothing to the catalog's log. Ordinary tables in it are verified but not pinned, so the
 * query starts again if one of them is replaced meanwhile.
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
    PlannedStatement planned =
        cancellation.polled(
            () ->
                context.prepare(
                    request,
                    Optional.empty(),
                    JobIdentity.NONE,
                    now,
                    settings,
                    monitor.metrics(),
                    reader));
    Map<String, TableManifest> inputs = new HashMap<>();
    for (TableVersionAssumption assumption : planned.readWriteSet().assumptions()) {
      Optional<TableManifest> input =
          ManifestReader.current(
                  context.catalogFor(request.jobSettings()),
                  assumption.table(),
                  context.clusterView().topology().clusterVersion())
              .filter(found -> assumption.holdsFor(found.table()));
      if (input.isEmpty()) {
        return new AttemptOutcome.StalePlan(List.of(assumption.table()));
      }
      inputs.put(assumption.table(), input.get());
    }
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
