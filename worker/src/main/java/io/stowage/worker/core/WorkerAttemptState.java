package io.stowage.worker.core;

import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.operator.CancellationToken;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.scheduling.SchedulingClass;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.ExecutionEngine;
import io.stowage.protocol.engine.StartedTasks;
import io.stowage.protocol.link.PendingFutures;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.worker.exchange.PartialDownloadCache;
import io.stowage.worker.exchange.SenderCalls;
import io.stowage.worker.output.TaskOutputStore;
import io.stowage.worker.scheduler.JobShare;
import io.stowage.worker.scheduler.TaskScheduler;
import io.stowage.worker.transfer.LinkPressure;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Everything that a worker keeps for one attempt of a job: task outputs, partial downloads, running
 * tasks and files loaded by COPY.
 */
final class WorkerAttemptState implements CloseableResource {
  /** Stands for the user of work whose message names none. */
  static final String NO_USER = "";

  private final long number;
  private final Queue<TaskBatchRecord> batches = new ConcurrentLinkedQueue<>();
  private final MemoryPool memory;
  private final AtomicLong unreportedCpuNanos = new AtomicLong();
  private final TaskOutputStore outputs;
  private final LocalDataFileStore store;
  private final PartialDownloadCache interrupted = new PartialDownloadCache();
  private final Map<Integer, SenderCalls> callsByFirstTask = new ConcurrentHashMap<>();
  private final Map<Integer, JobShare> sharesOfRepeats = new ConcurrentHashMap<>();
  private final PendingFutures runs = new PendingFutures();
  private final List<FileId> loaded = new ArrayList<>();
  private volatile Instant lastRenewed;
  private final CancellationToken cancellation = new CancellationToken();

  private final Map<String, JobShare> shares = new ConcurrentHashMap<>();

  /** Partitioning has a share of its own, so that readers do not wait for the job's other tasks. */
  private volatile JobShare partitioningShare;

  WorkerAttemptState(
      WorkerId self,
      long number,
      TaskScheduler scheduler,
      LinkPressure pressure,
      LocalDataFileStore store,
      MemoryPool memory,
      Instant now) {
    this.memory = memory;
    this.number = number;
    this.partitioningShare = new JobShare(NO_USER, number, true);
    this.outputs =
        new TaskOutputStore(
            self, work -> scheduler.submit(partitioningShare, cancellation, work), pressure);
    this.store = store;
    this.lastRenewed = now;
  }

  static StowageException ended(long number) {
    return new StowageException(SqlState.QUERY_CANCELED, "attempt " + number + " has ended");
  }

  TaskOutputStore outputs() {
    return outputs;
  }

  /** What the scheduler charges for the attempt's tasks. */
  JobShare shareOf(String user, SchedulingClass scheduling) {
    return shares.computeIfAbsent(
        user,
        _ -> {
          if (!user.equals(NO_USER)) {
            partitioningShare =
                new JobShare(user, number, true, scheduling, unreportedCpuNanos::addAndGet);
          }
          return new JobShare(
              user,
              number,
              number >= ExecutionEngine.FIRST_UNLISTED_ATTEMPT,
              scheduling,
              unreportedCpuNanos::addAndGet);
        });
  }

  /** Repeats do not queue behind the attempt's other tasks, which may be waiting for their rows. */
  JobShare shareOfRepeats(Stage stage) {
    return sharesOfRepeats.computeIfAbsent(
        stage.id(),
        _ ->
            new JobShare(
                stage.tempQuota().user(),
                number,
                true,
                stage.scheduling(),
                unreportedCpuNanos::addAndGet));
  }

  /** The calls of the message that starts with this task, which need not have arrived yet. */
  SenderCalls senderCalls(int firstTask) {
    return callsByFirstTask.computeIfAbsent(firstTask, _ -> new SenderCalls(System::nanoTime));
  }

  void forgetSenderCalls(int firstTask) {
    callsByFirstTask.remove(firstTask);
  }

  /** The attempt's view of the worker's pool. */
  MemoryPool memory() {
    return memory;
  }

  /** Its peak of memory so far, and the processor time that no task has reported yet. */
  TaskCounters takeUsage() {
    return TaskCounters.ofUsage(
        TimeUnit.NANOSECONDS.toMicros(unreportedCpuNanos.getAndSet(0)), memory.peak());
  }

  TaskBatchRecord newBatch(Stage stage) {
    var batch = new TaskBatchRecord(stage);
    batches.add(batch);
    return batch;
  }

  /** Stops what is running, and lists all that has started. Task outputs stay. */
  List<StartedTasks> stopTasks() {
    runs.failAll(ended(number));
    return batches.stream().map(TaskBatchRecord::describe).toList();
  }

  /** Returns those of the tasks whose outputs were still here, and now belong to the heir. */
  List<Integer> bequeath(List<Integer> tasks, WorkerAttemptState heir) {
    heir.batches.addAll(batches);
    return tasks.stream().filter(task -> outputs.moveTo(heir.outputs, task)).toList();
  }

  /** Whether the attempt would have to repeat work if this worker stopped between two tasks. */
  synchronized boolean needsWorker() {
    return outputs.hasOutputsInUse() || !loaded.isEmpty();
  }

  /** Is cancelled when the attempt ends. */
  CancellationToken cancellation() {
    return cancellation;
  }

  PartialDownloadCache interrupted() {
    return interrupted;
  }

  void renew(Instant now) {
    lastRenewed = now;
  }

  boolean silentSince(Instant cutoff) {
    return lastRenewed.isBefore(cutoff);
  }

  /** Fails the result of a run if the attempt ends first, which stops its tasks. */
  <R> CompletableFuture<R> watch(CompletableFuture<R> result) {
    var _ = runs.add(result);
    if (cancellation.isCancelled()) {
      result.completeExceptionally(ended(number));
    }
    return result;
  }

  /** Takes ownership of files that are deleted when the attempt ends. */
  synchronized void keep(List<DataFile> files) {
    files.forEach(file -> loaded.add(file.id()));
    if (cancellation.isCancelled()) {
      deleteLoaded();
      throw ended(number);
    }
  }

  private synchronized void deleteLoaded() {
    loaded.forEach(store::delete);
    loaded.clear();
  }

  @Override
  public void close() {
    cancellation.cancel();
    runs.failAll(ended(number));
    outputs.close();
    interrupted.close();
    deleteLoaded();
  }
}
