package io.stowage.worker.core;

import io.stowage.execution.operator.Cancellation;
import io.stowage.execution.operator.Columns;
import io.stowage.execution.operator.Resource;
import io.stowage.execution.task.NodeObserver;
import io.stowage.execution.task.StageRunner;
import io.stowage.execution.task.TaskLinks;
import io.stowage.execution.task.TaskResult;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.protocol.engine.Fault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.Futures;
import io.stowage.worker.exchange.StageInputs;
import io.stowage.worker.exchange.Surroundings;
import io.stowage.worker.held.HeldPiece;
import io.stowage.worker.replica.Outbox;
import io.stowage.worker.replica.Replicator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of one stage that arrived in one request. A task occupies an execution slot only
 * while it computes: its input is downloaded before that, and its files are synced and replicated
 * afterwards.
 */
final class StageRun {
  private final Workshop shop;
  private final Attempt attempt;
  private final Stage stage;
  private final List<Task> tasks;
  private final Cancellation cancellation = new Cancellation();
  private final StageInputs inputs;
  private final StageRunner runner;
  private final Outbox outbox;
  private volatile @Nullable Fault jobError;

  /** A task that has finished computing, and whose files are being replicated. */
  private record Computed(TaskResult result, CompletableFuture<Replicator.Secured> secured) {
    CompletableFuture<TaskOutcome> outcome() {
      return secured.thenApply(
          safe -> new TaskOutcome.Done(result.reportWith(safe.files(), safe.replicaBytes())));
    }
  }

  StageRun(Workshop shop, Attempt attempt, Stage stage, List<Task> tasks) {
    this.shop = shop;
    this.attempt = attempt;
    this.stage = stage;
    this.tasks = tasks;
    this.inputs =
        new StageInputs(
            stage,
            tasks,
            new Surroundings(
                shop.self(),
                shop.workers(),
                attempt.holdings(),
                attempt.interrupted(),
                shop.space(),
                shop.transfers(),
                cancellation));
    this.runner = new StageRunner(stage, shop.facilities());
    this.outbox = new Outbox(shop.replicator());
  }

  /** The tasks stop if the result is cancelled, or failed from outside. */
  CompletableFuture<List<TaskOutcome>> start() {
    inputs.startDownloads();
    List<CompletableFuture<Computed>> computed =
        tasks.stream()
            .map(
                task ->
                    shop.awaitedTransfers()
                        .add(inputs.arrival(task))
                        .thenApplyAsync(
                            _ -> secure(compute(task)), shop.slots().of(stage.attempt())))
            .toList();
    List<CompletableFuture<TaskOutcome>> outcomes =
        computed.stream()
            .map(each -> each.thenCompose(Computed::outcome).exceptionally(this::failed))
            .toList();
    CompletableFuture<?> freed = Futures.allOf(computed).handle((_, _) -> wrapUp());
    CompletableFuture<List<TaskOutcome>> result =
        CompletableFuture.allOf(freed, Futures.allOf(outcomes))
            .thenApply(_ -> outcomes.stream().map(CompletableFuture::resultNow).toList());
    var _ =
        result.whenComplete(
            (_, _) -> {
              cancellation.cancel();
              inputs.stopDownloads();
            });
    return attempt.watch(result);
  }

  private TaskResult compute(Task task) {
    cancellation.check();
    HeldPiece piece = new HeldPiece(Columns.types(stage.plan().columns()), shop.space());
    boolean held = false;
    try {
      NodeObserver observer = shop.observers().of(stage, task);
      TaskResult result =
          runner.run(task, new TaskLinks(inputs.of(task), piece::append, cancellation, observer));
      if (!(stage.plan().operator() instanceof TableWrite)) {
        attempt.holdings().add(task.id(), piece);
        held = true;
      }
      return new TaskResult(result.report().plus(inputs.charge(task)), result.written());
    } finally {
      if (!held) {
        piece.close();
      }
    }
  }

  private Computed secure(TaskResult result) {
    return new Computed(result, shop.awaitedTransfers().add(outbox.secure(result.written())));
  }

  /**
   * Turns a failure into an outcome. An error in the job itself, such as a division by zero, also
   * stops the other tasks, which then report the same error.
   */
  private TaskOutcome failed(Throwable failure) {
    Fault fault = Objects.requireNonNullElseGet(jobError, () -> shop.faultOf(failure));
    if (fault instanceof Fault.JobError) {
      jobError = fault;
      cancellation.cancel();
      inputs.stopDownloads();
    }
    return new TaskOutcome.Failed(fault);
  }

  private @Nullable Void wrapUp() {
    outbox.flush();
    Resource.closeAll(List.of(runner, inputs));
    return null;
  }
}
