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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Wraps an attempt's execution, and tells {@link PoisonJobDetector} about workers that crash while
 * running its tasks. A call that starts a suspect task blocks until that may run.
 */
final class CrashReportingAttemptExecution extends ForwardingAttemptExecution {
  private final PoisonJobDetector deaths;
  private final Supplier<ClusterTopology> topologies;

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
        : watch(
            () -> tasks.stream().map(task -> TaskIdentity.of(stage, task)).toList(),
            tasks.getFirst().worker(),
            () -> super.run(stage, tasks),
            all -> all);
  }

  @Override
  public CompletableFuture<TaskOutcome> load(
      WorkerId worker, int task, List<Field> fields, CopyInputChunk chunk) {
    return watch(
        () -> List.of(TaskIdentity.of(chunk)),
        worker,
        () -> super.load(worker, task, fields, chunk),
        List::of);
  }

  /** A death is noted before the caller learns of it, and so before it can retry. */
  private <R> CompletableFuture<R> watch(
      Supplier<List<TaskIdentity>> tasks,
      WorkerId worker,
      Supplier<CompletableFuture<R>> call,
      Function<R, List<TaskOutcome>> outcomes) {
    PoisonJobDetector.Launch launch = deaths.admit(deaths.isClear() ? List.of() : tasks.get());
    Optional<Long> incarnation = incarnationOf(worker);
    var death = new WorkerDeath(worker, incarnation, clusterLoad().activity(worker).process());
    CompletableFuture<Boolean> wasAlive =
        launch.followsCrash() ? ping(worker) : CompletableFuture.completedFuture(true);
    Runnable noteDeath =
        () -> {
          if (wasAlive.getNow(false) && !clusterLoad().isCordoned(worker)) {
            deaths.noteCrash(launch, chainsAfter(death, launch, tasks.get()));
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
                    if (!deaths.isClear()) {
                      deaths.noteSuccess(succeeded(tasks.get(), outcomes.apply(answer)));
                    }
                    result.complete(answer);
                    return;
                  }
                  // A chain's first link costs the job nothing, so its retry does not wait for a
                  // ping.
                  CompletableFuture<Boolean> died =
                      launch.followsCrash() && wasAlive.getNow(false)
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

  private Map<TaskIdentity, List<WorkerDeath>> chainsAfter(
      WorkerDeath death, PoisonJobDetector.Launch launch, List<TaskIdentity> tasks) {
    Map<TaskIdentity, List<WorkerDeath>> chains = new HashMap<>();
    for (TaskIdentity task : tasks) {
      Stream<WorkerDeath> earlier =
          launch.chains().getOrDefault(task, List.of()).stream().filter(it -> !wasWrong(it));
      chains.put(task, Stream.concat(earlier, Stream.of(death)).toList());
    }
    return chains;
  }

  private static Set<TaskIdentity> succeeded(List<TaskIdentity> tasks, List<TaskOutcome> outcomes) {
    return IntStream.range(0, outcomes.size())
        .filter(i -> outcomes.get(i) instanceof TaskOutcome.Done)
        .mapToObj(tasks::get)
        .collect(Collectors.toSet());
  }

  /** Whether the same process has registered again, and so had only been paused or cut off. */
  private boolean wasWrong(WorkerDeath death) {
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
