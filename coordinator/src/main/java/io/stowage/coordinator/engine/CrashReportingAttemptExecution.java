package io.stowage.coordinator.engine;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.Field;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.CopyInputChunk;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Wraps an attempt's execution, and tells {@link PoisonJobDetector} about workers that die while
 * running its tasks.
 */
final class CrashReportingAttemptExecution extends ForwardingAttemptExecution {
  /** Stands for the stage id of the tasks that load the input of a COPY. */
  private static final int LOADING = -1;

  private final PoisonJobDetector deaths;
  private final Supplier<ClusterTopology> topologies;

  /** For each stage that has lost a worker, the chain of deaths that its next calls continue. */
  private final Map<Integer, List<Death>> chains = new ConcurrentHashMap<>();

  /** The process of a worker that seemed to die, as its heartbeats had named it. */
  private record Death(WorkerId worker, Optional<Long> incarnation, long process) {}

  CrashReportingAttemptExecution(
      AttemptExecution execution, PoisonJobDetector deaths, Supplier<ClusterTopology> topologies) {
    super(execution);
    this.deaths = deaths;
    this.topologies = topologies;
  }

  @Override
  public CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
    return tasks.isEmpty()
        ? super.run(stage, tasks)
        : watch(stage.id(), tasks.getFirst().worker(), () -> super.run(stage, tasks), all -> all);
  }

  @Override
  public CompletableFuture<TaskOutcome> load(
      WorkerId worker, int task, List<Field> fields, CopyInputChunk chunk) {
    return watch(LOADING, worker, () -> super.load(worker, task, fields, chunk), List::of);
  }

  /** A death is noted before the caller learns of it, and so before it can retry. */
  private <R> CompletableFuture<R> watch(
      int stage,
      WorkerId worker,
      Supplier<CompletableFuture<R>> call,
      Function<R, List<TaskOutcome>> outcomes) {
    deaths.checkMayContinue();
    List<Death> earlier = chains.getOrDefault(stage, List.of());
    int chain = deaths.inherited() + earlier.size();
    Optional<Long> incarnation = incarnationOf(worker);
    Death death = new Death(worker, incarnation, clusterLoad().activity(worker).process());
    CompletableFuture<Boolean> wasAlive =
        chain == 0 ? CompletableFuture.completedFuture(true) : ping(worker);
    Runnable noteDeath =
        () -> {
          if (wasAlive.getNow(false)) {
            List<Death> longer =
                Stream.concat(earlier.stream().filter(it -> !wasWrong(it)), Stream.of(death))
                    .toList();
            chains.merge(stage, longer, (one, other) -> one.size() > other.size() ? one : other);
            deaths.noteChain(deaths.inherited() + longer.size());
          }
        };
    CompletableFuture<R> result = new CompletableFuture<>();
    var _ =
        wasAlive
            .thenCompose(_ -> result.isDone() ? result : cancelledWith(result, call.get()))
            .whenComplete(
                (answer, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(failure);
                    return;
                  }
                  if (!outcomes
                      .apply(answer)
                      .contains(new TaskOutcome.Failed(new TaskFault.WorkerLost(worker)))) {
                    result.complete(answer);
                    return;
                  }
                  // A chain's first link costs the job nothing, so its retry does not wait for a
                  // ping.
                  CompletableFuture<Boolean> died =
                      chain > 0 && wasAlive.getNow(false)
                          ? hasDied(worker, incarnation)
                          : CompletableFuture.completedFuture(true);
                  var _ =
                      died.thenAccept(
                          isDead -> {
                            if (isDead) {
                              noteDeath.run();
                            }
                            result.complete(answer);
                          });
                });
    // A worker that hangs gives no outcome: its calls are cancelled once it is declared dead.
    var _ =
        result.whenComplete(
            (_, _) -> {
              if (result.isCancelled() && !incarnationOf(worker).equals(incarnation)) {
                noteDeath.run();
              }
            });
    return result;
  }

  /** Whether the same process has registered again, and so had only been paused or cut off. */
  private boolean wasWrong(Death death) {
    Optional<Long> now = incarnationOf(death.worker());
    return now.isPresent()
        && !now.equals(death.incarnation())
        && death.process() != 0
        && death.process() == clusterLoad().activity(death.worker()).process();
  }

  /** Tells a worker that has died from one whose connection has merely broken. */
  private CompletableFuture<Boolean> hasDied(WorkerId worker, Optional<Long> incarnation) {
    return ping(worker)
        .thenApply(answers -> !answers || !incarnationOf(worker).equals(incarnation));
  }

  private static <R> CompletableFuture<R> cancelledWith(
      CompletableFuture<?> result, CompletableFuture<R> call) {
    var _ = result.whenComplete((_, _) -> call.cancel(true));
    return call;
  }

  private Optional<Long> incarnationOf(WorkerId worker) {
    return topologies
        .get()
        .worker(worker)
        .filter(RegisteredWorker::serves)
        .map(RegisteredWorker::incarnation);
  }
}
