package io.stowage.coordinator.engine;

import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.ExecutionEngine;
import io.stowage.protocol.engine.TaskOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Makes a background job yield to users' jobs. While there are any, each worker is sent its tasks
 * of a stage one after another, so the job takes one slot there instead of all of them.
 */
public final class LowPriorityAttemptExecution extends ForwardingAttemptExecution {
  private final BooleanSupplier hasUserJobs;

  private LowPriorityAttemptExecution(AttemptExecution execution, BooleanSupplier hasUserJobs) {
    super(execution);
    this.hasUserJobs = hasUserJobs;
  }

  public static ExecutionEngine engine(ExecutionEngine engine, BooleanSupplier hasUserJobs) {
    return attempt -> new LowPriorityAttemptExecution(engine.open(attempt), hasUserJobs);
  }

  @Override
  public CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
    // The tasks of one message share a broadcast, which must reach each worker only once.
    boolean sharesInput =
        stage
            .plan()
            .nodes()
            .anyMatch(node -> node.operator() instanceof Exchange(ExchangeKind.Broadcast _));
    if (tasks.size() <= 1 || sharesInput) {
      return super.run(stage, tasks);
    }
    CompletableFuture<List<TaskOutcome>> result = new CompletableFuture<>();
    runRemaining(stage, tasks, new ArrayList<>(), result);
    return result;
  }

  private void runRemaining(
      Stage stage,
      List<Task> tasks,
      List<TaskOutcome> outcomes,
      CompletableFuture<List<TaskOutcome>> result) {
    int next = outcomes.size();
    if (next == tasks.size() || result.isDone()) {
      result.complete(outcomes);
      return;
    }
    int end = hasUserJobs.getAsBoolean() ? next + 1 : tasks.size();
    CompletableFuture<List<TaskOutcome>> call = super.run(stage, tasks.subList(next, end));
    var _ = result.whenComplete((_, _) -> call.cancel(true));
    var _ =
        call.thenAcceptAsync(
                finished -> {
                  outcomes.addAll(finished);
                  runRemaining(stage, tasks, outcomes, result);
                },
                Thread::startVirtualThread)
            .exceptionally(
                failure -> {
                  result.completeExceptionally(failure);
                  return null;
                });
  }
}
