package io.stowage.protocol.dispatch;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.ClusterLoad;
import io.stowage.protocol.engine.CopyInputChunk;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.Redirection;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.engine.StartedTasks;
import io.stowage.protocol.engine.SurrenderedTasks;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.PendingFutures;
import io.stowage.protocol.link.TaskFaultClassifier;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.protocol.link.WorkerApiProvider;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs one attempt's tasks by calling its workers. */
final class NativeAttemptExecution implements AttemptExecution {
  private final long attempt;
  private final WorkerApiProvider workers;
  private final ClusterLoad clusterLoad;
  private final Consumer<NativeAttemptExecution> onClose;
  private final Set<WorkerId> involved = ConcurrentHashMap.newKeySet();
  private final PendingFutures pending = new PendingFutures();
  private final WrittenFileTracker written = new WrittenFileTracker();
  private final AtomicBoolean closed = new AtomicBoolean();

  NativeAttemptExecution(
      long attempt,
      WorkerApiProvider workers,
      ClusterLoad clusterLoad,
      Consumer<NativeAttemptExecution> onClose) {
    this.clusterLoad = clusterLoad;
    this.attempt = attempt;
    this.workers = workers;
    this.onClose = onClose;
  }

  long attempt() {
    return attempt;
  }

  /** The workers that may hold state of this attempt. */
  Set<WorkerId> involved() {
    return involved;
  }

  @Override
  public CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
    if (tasks.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return call(
        tasks.getFirst().worker(),
        link -> link.run(stage, tasks),
        outcomes -> written.note(tasks, outcomes),
        failed -> Collections.nCopies(tasks.size(), failed));
  }

  @Override
  public CompletableFuture<TaskOutcome> load(
      WorkerId worker, int task, List<Field> fields, CopyInputChunk chunk) {
    return call(worker, link -> link.load(attempt, task, fields, chunk), _ -> {}, failed -> failed);
  }

  /**
   * Calls a worker. A failure is turned into a task outcome, and cancelling the result cancels the
   * call.
   */
  private <R> CompletableFuture<R> call(
      WorkerId worker,
      Function<WorkerApi, CompletableFuture<R>> work,
      Consumer<R> onAnswer,
      Function<TaskOutcome, R> onFailure) {
    involved.add(worker);
    CompletableFuture<R> answer =
        closed.get()
            ? CompletableFuture.failedFuture(ended())
            : pending.add(work.apply(workers.link(worker)));
    CompletableFuture<R> result =
        answer.handle(
            (value, failure) -> {
              if (failure != null) {
                return onFailure.apply(
                    new TaskOutcome.Failed(TaskFaultClassifier.faultOf(failure, worker)));
              }
              onAnswer.accept(value);
              return value;
            });
    var _ = result.whenComplete((_, _) -> answer.cancel(false));
    return result;
  }

  @Override
  public Stream<EncodedResultRows> read(
      TaskOutput output, List<DataType> types, ResultRowFormat form) {
    return ResultPageReader.stream(
        workers.link(output.worker()),
        () -> clusterLoad.isSilent(output.worker()),
        attempt,
        output,
        form);
  }

  @Override
  public CompletableFuture<Boolean> copy(DataFile file, WorkerId from, WorkerId to) {
    return workers
        .link(from)
        .copy(List.of(file), to, TransferPriority.FOREGROUND)
        .handle((fault, failure) -> failure == null && fault.isEmpty())
        .thenApply(
            copied -> {
              if (copied) {
                written.addHolders(file.id(), List.of(to));
              }
              return copied;
            });
  }

  @Override
  public CompletableFuture<Boolean> verify(DataFile file, WorkerId holder) {
    return workers
        .link(holder)
        .verify(List.of(file.forCopying().heldBy(List.of())))
        .handle((damaged, failure) -> failure == null && damaged.isEmpty());
  }

  @Override
  public CompletableFuture<List<DataFile>> awaitCopies(
      WorkerId writer, long other, List<Integer> tasks) {
    return pending
        .add(workers.link(writer).awaitCopies(other, tasks))
        .exceptionally(_ -> List.of());
  }

  @Override
  public CompletableFuture<Boolean> ping(WorkerId worker) {
    return workers.link(worker).renew(List.of()).handle((_, failure) -> failure == null);
  }

  @Override
  public CompletableFuture<SurrenderedTasks> surrender(
      WorkerId worker, List<Integer> tasks, int atLeast) {
    return workers
        .link(worker)
        .surrender(attempt, tasks, atLeast)
        .exceptionally(_ -> SurrenderedTasks.NONE);
  }

  @Override
  public void redirect(WorkerId worker, Redirection news) {
    var _ = workers.link(worker).redirect(attempt, news);
  }

  @Override
  public CompletableFuture<List<StartedTasks>> stopOrphan(WorkerId worker, long former) {
    return workers.link(worker).stopOrphan(former).exceptionally(_ -> List.of());
  }

  @Override
  public CompletableFuture<List<Integer>> adopt(WorkerId worker, long former, List<Integer> tasks) {
    return call(worker, link -> link.adopt(former, tasks, attempt), _ -> {}, _ -> List.of());
  }

  @Override
  public ClusterLoad clusterLoad() {
    return clusterLoad;
  }

  @Override
  public void release(List<TaskOutput> outputs) {
    tellHolders(outputs, (holder, tasks) -> holder.release(attempt, tasks));
  }

  @Override
  public void retire(List<TaskOutput> outputs) {
    tellHolders(outputs, (holder, tasks) -> holder.retire(attempt, tasks));
  }

  private void tellHolders(
      List<TaskOutput> outputs,
      BiFunction<WorkerApi, List<Integer>, CompletableFuture<Void>> call) {
    outputs.stream()
        .collect(
            Collectors.groupingBy(
                TaskOutput::worker, Collectors.mapping(TaskOutput::task, Collectors.toList())))
        .forEach(
            (worker, tasks) -> {
              var _ = call.apply(workers.link(worker), tasks);
            });
  }

  /** If a writer does not answer, its files keep the holders that it reported earlier. */
  @Override
  public CompletableFuture<List<DataFile>> finishCopies() {
    Map<WorkerId, List<Integer>> writers = written.stillCopying();
    // This call also ends the attempt on those workers, which saves one message to each.
    involved.removeAll(writers.keySet());
    CompletableFuture<?>[] answers =
        writers.entrySet().stream()
            .map(writer -> workers.link(writer.getKey()).finishCopies(attempt, writer.getValue()))
            .map(answer -> answer.thenAccept(written::addHolders))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(answers).handle((_, _) -> written.files());
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      onClose.accept(this);
      pending.failAll(ended());
      for (WorkerId worker : involved) {
        var _ = workers.link(worker).end(attempt);
      }
    }
  }

  private StowageException ended() {
    return new StowageException(SqlState.QUERY_CANCELED, "attempt " + attempt + " has ended");
  }
}
