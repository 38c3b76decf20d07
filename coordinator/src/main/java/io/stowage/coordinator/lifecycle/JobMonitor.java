package io.stowage.coordinator.lifecycle;

import io.stowage.coordinator.activity.WatchedJob;
import io.stowage.coordinator.progress.PlanReport;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.statement.JobMetricsCollector;
import io.stowage.protocol.link.CoordinatorActivityApi.JobActivity;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shows one job to people: its figures, its plan, what it waits for, and its lines in the log. */
final class JobMonitor implements WatchedJob {
  private final Supplier<OptionalLong> id;
  private final String user;
  private final JobEventLog log;
  private final JobMetricsCollector metrics;
  private volatile @Nullable Supplier<String> waitingFor;
  private volatile boolean delivering;

  JobMonitor(StatementRequest request, Supplier<OptionalLong> id, JobEventLog log) {
    this.id = id;
    this.user = request.jobSettings().user().name();
    this.log = log;
    this.metrics = new JobMetricsCollector(System::nanoTime, request.parsing(), this::log);
  }

  JobMetricsCollector metrics() {
    return metrics;
  }

  /** Logs an event, which completes a sentence whose subject is the job. */
  void log(String event) {
    log.write(id(), user, event);
  }

  /** Runs a wait. The reason is worked out only if somebody asks for it. */
  <T> T waiting(Supplier<String> reason, Supplier<T> wait) {
    waitingFor = reason;
    try {
      return wait.get();
    } finally {
      waitingFor = null;
    }
  }

  /** Notes that the job has nothing left to do but to send its rows. */
  void waitForClient() {
    waitingFor = () -> "its client to read the rows";
    delivering = true;
  }

  @Override
  public boolean isDelivering() {
    return delivering;
  }

  @Override
  public OptionalLong id() {
    return id.get();
  }

  @Override
  public JobActivity activity() {
    return metrics.activity(id().orElseThrow(), Optional.ofNullable(waitingFor).map(Supplier::get));
  }

  @Override
  public Optional<PlanReport> plan() {
    return metrics.latestRun().map(run -> run.report().with(metrics.timeline().stages()));
  }

  @Override
  public boolean readsClosedTables() {
    return metrics.readsClosedTables();
  }
}
