package io.stowage.coordinator.engine;

import com.google.common.collect.MapMaker;
import io.stowage.model.limit.TempQuota;
import io.stowage.model.scheduling.SchedulingClass;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.ExecutionEngine;
import io.stowage.protocol.engine.TaskOutcome;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Tells the workers whose attempt it is, how urgent it is, and what quota its temporary files count
 * against.
 */
public final class JobTermsAttemptExecution extends ForwardingAttemptExecution {
  private final Supplier<TempQuota> quota;
  private final SchedulingClass scheduling;

  /**
   * Keyed by identity, because a stage is encoded once for all its workers only if it is one
   * object.
   */
  private final Map<Stage, Stage> limited = new MapMaker().weakKeys().concurrencyLevel(1).makeMap();

  private JobTermsAttemptExecution(
      AttemptExecution execution, Supplier<TempQuota> quota, SchedulingClass scheduling) {
    super(execution);
    this.quota = quota;
    this.scheduling = scheduling;
  }

  /** Wraps an engine. The quota is looked up only when a task is actually sent to a worker. */
  public static ExecutionEngine engine(
      ExecutionEngine engine, Supplier<TempQuota> quota, SchedulingClass scheduling) {
    return attempt -> new JobTermsAttemptExecution(engine.open(attempt), quota, scheduling);
  }

  @Override
  public CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
    TempQuota own = quota.get();
    return super.run(limited.computeIfAbsent(stage, _ -> stage.under(own, scheduling)), tasks);
  }
}
