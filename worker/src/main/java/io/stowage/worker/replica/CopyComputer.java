package io.stowage.worker.replica;

import io.stowage.execution.operator.CancellationToken;
import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.execution.task.SharedWorkerResources;
import io.stowage.execution.task.StageTaskRunner;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.protocol.link.ComputeCopiesRequest;
import io.stowage.protocol.link.ComputeCopiesRequest.OriginalFile;
import io.stowage.protocol.link.ComputeCopiesRequest.OriginalTask;
import io.stowage.protocol.link.ComputedCopyOutcome;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.store.StagedFiles;
import io.stowage.storage.write.FileRecipe;
import io.stowage.storage.write.WrittenFile;
import io.stowage.worker.scheduler.JobShare;
import io.stowage.worker.scheduler.TaskScheduler;
import io.stowage.worker.transfer.TransferScheduler;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes this worker's replicas of other workers' files by running their tasks again. The files stay
 * out of the store until their digests equal the writer's, so nothing relies on a task's being
 * deterministic. Whatever goes wrong, the writer sends the bytes instead.
 *
 * <p>In a chain of jobs on full links, a third holder may lack its own third copy of the input. It
 * then waits for that, for as long as the output could not have been sent either.
 */
public final class CopyComputer {
  private static final System.Logger LOGGER = System.getLogger(CopyComputer.class.getName());

  private static final int MOST_WAITING_REQUESTS = 512;
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(10);
  private static final Duration POLL = Duration.ofMillis(100);

  /** How long a wait lasts without any replica arriving. Repair takes a few rounds to begin. */
  private static final Duration QUIET_ON_A_SLOW_LINK = Duration.ofSeconds(8);

  private static final Duration QUIET_ON_A_FREE_LINK = Duration.ofMillis(500);

  /** Tasks share the cores with others, so they may take longer than the writer's did. */
  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(10);

  private static final int PATIENCE_PER_WRITERS_TIME = 5;

  private final LocalDataFileStore store;
  private final ReplicaReceiver receiver;
  private final TransferScheduler transfers;
  private final TaskScheduler scheduler;
  private final ComputedCopyPolicy policy;
  private final InstantSource clock;
  private final Semaphore waiting = new Semaphore(MOST_WAITING_REQUESTS);
  private final AtomicLong computedBytes = new AtomicLong();
  private final AtomicLong differences = new AtomicLong();

  /**
   * What a worker has computed since it started.
   *
   * @param bytes the size of the replicas that equalled their originals
   * @param differences the tasks whose files did not
   */
  public record Totals(long bytes, long differences) {}

  public CopyComputer(
      LocalDataFileStore store,
      ReplicaReceiver receiver,
      TransferScheduler transfers,
      TaskScheduler scheduler,
      ComputedCopyPolicy policy,
      InstantSource clock) {
    this.store = store;
    this.receiver = receiver;
    this.transfers = transfers;
    this.scheduler = scheduler;
    this.policy = policy;
    this.clock = clock;
  }

  public Totals totals() {
    return new Totals(computedBytes.get(), differences.get());
  }

  /** As {@link WorkerApi#computeCopies}. The tasks are charged to {@code share}. */
  public CompletableFuture<List<ComputedCopyOutcome>> compute(
      ComputeCopiesRequest request, SharedWorkerResources resources, JobShare share) {
    Computation computation = new Computation(request, resources, share);
    FutureCombinators.forward(
        CompletableFuture.supplyAsync(computation::run, Thread::startVirtualThread),
        computation.outcomes);
    return computation.outcomes;
  }

  private final class Computation {
    private final ComputeCopiesRequest request;
    private final SharedWorkerResources resources;
    private final JobShare share;
    private final CancellationToken cancellation = new CancellationToken();
    private final CompletableFuture<List<ComputedCopyOutcome>> outcomes = new CompletableFuture<>();
    private final List<FileId> admitted = new CopyOnWriteArrayList<>();

    Computation(ComputeCopiesRequest request, SharedWorkerResources resources, JobShare share) {
      this.request = request;
      this.resources = resources;
      this.share = share;
      var _ = outcomes.whenComplete((_, _) -> cancellation.cancel());
    }

    List<ComputedCopyOutcome> run() {
      if (request.mayWait() && waiting.tryAcquire()) {
        failIfLate(LONGEST_WAIT);
        try {
          awaitInputsAndCores();
        } finally {
          waiting.release();
        }
      }
      failIfLate(Duration.ZERO);
      try (StageTaskRunner runner = new StageTaskRunner(request.stage(), resources)) {
        List<CompletableFuture<ComputedCopyOutcome>> started =
            request.tasks().stream().map(task -> start(task, runner)).toList();
        return started.stream().map(CompletableFuture::join).toList();
      } finally {
        // Also after a cancellation, since only synced files are ever collected as garbage.
        if (!admitted.isEmpty()) {
          receiver.sync(admitted);
        }
      }
    }

    private void failIfLate(Duration wait) {
      long writersNanos = request.tasks().stream().mapToLong(OriginalTask::nanos).sum();
      var _ =
          outcomes.completeOnTimeout(
              Collections.nCopies(request.tasks().size(), ComputedCopyOutcome.FAILED),
              wait.plus(LEAST_PATIENCE).toNanos() + PATIENCE_PER_WRITERS_TIME * writersNanos,
              TimeUnit.NANOSECONDS);
    }

    private void awaitInputsAndCores() {
      Instant start = clock.instant();
      Instant lastBusy = start;
      Instant checkedArrival = receiver.lastArrival();
      List<DataFile> missing =
          request.tasks().stream().flatMap(task -> missingInputs(task).stream()).toList();
      while (!cancellation.isCancelled() && !(missing.isEmpty() && policy.hasCoresToSpare())) {
        LockSupport.parkNanos(POLL.toNanos());
        Instant now = clock.instant();
        Instant arrival = receiver.lastArrival();
        if (!arrival.equals(checkedArrival) && !missing.isEmpty()) {
          missing = missing.stream().dropWhile(CopyComputer.this::holds).toList();
          checkedArrival = arrival;
          lastBusy = now;
        } else if (transfers.load().isSaturated()) {
          lastBusy = now;
        }
        Duration quiet = policy.pressure().isLimit() ? QUIET_ON_A_SLOW_LINK : QUIET_ON_A_FREE_LINK;
        if (now.isAfter(lastBusy.plus(quiet)) || now.isAfter(start.plus(LONGEST_WAIT))) {
          return;
        }
      }
    }

    private CompletableFuture<ComputedCopyOutcome> start(
        OriginalTask task, StageTaskRunner runner) {
      List<DataFile> missing = missingInputs(task);
      if (policy.mode() == ComputedCopyMode.NEVER
          || !missing.stream().allMatch(DataFile::lacksThirdCopy)) {
        return CompletableFuture.completedFuture(ComputedCopyOutcome.FAILED);
      }
      if (!missing.isEmpty() || !policy.hasCoresToSpare()) {
        return CompletableFuture.completedFuture(ComputedCopyOutcome.NOT_NOW);
      }
      return scheduler
          .submit(share, cancellation, checkpoint -> repeat(task, runner, checkpoint))
          .exceptionally(
              failure -> {
                LOGGER.log(System.Logger.Level.DEBUG, "a copy could not be computed", failure);
                return ComputedCopyOutcome.FAILED;
              });
    }

    private ComputedCopyOutcome repeat(
        OriginalTask original, StageTaskRunner runner, TaskCheckpoint checkpoint) {
      Map<FileId, String> digests =
          original.files().stream()
              .collect(Collectors.toMap(it -> it.file().id(), OriginalFile::digest));
      try (StagedFiles files = new StagedFiles(store)) {
        runner.rewrite(original.task(), filesOf(original), checkpoint, files);
        if (!files.admitIfEqual(digests)) {
          differences.incrementAndGet();
          LOGGER.log(
              System.Logger.Level.INFO,
              "task %d of attempt %d wrote other bytes here than on %s, which will send its own"
                  .formatted(
                      original.task().id(), request.stage().attempt(), original.task().worker()));
          return ComputedCopyOutcome.FAILED;
        }
      }
      original.files().forEach(it -> admitted.add(it.file().id()));
      computedBytes.addAndGet(original.files().stream().mapToLong(it -> it.file().size()).sum());
      return ComputedCopyOutcome.SYNCED;
    }
  }

  private static List<WrittenFile> filesOf(OriginalTask original) {
    WriteDestination any = original.task().destinations().getFirst();
    return original.files().stream()
        .map(it -> new WrittenFile(it.file(), any, FileRecipe.fromBytes(it.recipe().toArray())))
        .toList();
  }

  private List<DataFile> missingInputs(OriginalTask original) {
    return original.task().sources().values().stream()
        .flatMap(it -> it instanceof TaskInput.Files read ? read.files().stream() : Stream.empty())
        .filter(file -> !holds(file))
        .toList();
  }

  private boolean holds(DataFile file) {
    return file.storedFiles().map(DataFile::id).allMatch(store::hasSynced);
  }
}
