package io.stowage.worker.core;

import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.execution.task.SharedWorkerResources;
import io.stowage.execution.task.TaskResult;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.TempSpaceTracker;
import io.stowage.model.scheduling.SchedulingClass;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.disk.DiskCapacity;
import io.stowage.protocol.engine.CopyInputChunk;
import io.stowage.protocol.engine.Redirection;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.engine.StartedTasks;
import io.stowage.protocol.engine.SurrenderedTasks;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.engine.WorkerActivity;
import io.stowage.protocol.link.ComputeCopiesRequest;
import io.stowage.protocol.link.ComputedCopyOutcome;
import io.stowage.protocol.link.FileTransferChunk;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.OpenShuffleRequest;
import io.stowage.protocol.link.PendingFutures;
import io.stowage.protocol.link.ResultPage;
import io.stowage.protocol.link.ShuffleBlockRange;
import io.stowage.protocol.link.ShufflePartitionData;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.protocol.link.WorkerApiProvider;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.rpc.FailureUnwrapper;
import io.stowage.protocol.rpc.SentBytesCounter;
import io.stowage.storage.disk.DiskSet;
import io.stowage.storage.disk.TempFolders;
import io.stowage.storage.store.DamagedFileException;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.write.FileWritePolicy;
import io.stowage.worker.output.RetiredOutputs;
import io.stowage.worker.output.TaskOutputMemoryBudget;
import io.stowage.worker.output.UnreportedSpills;
import io.stowage.worker.replica.ComputedCopyPolicy;
import io.stowage.worker.replica.CopyComputer;
import io.stowage.worker.replica.HungReadGuard;
import io.stowage.worker.replica.OutputFileReplicator;
import io.stowage.worker.replica.ReplicaReceiver;
import io.stowage.worker.replica.ReplicaSender;
import io.stowage.worker.scheduler.JobShare;
import io.stowage.worker.scheduler.ProcessorDemand;
import io.stowage.worker.scheduler.TaskScheduler;
import io.stowage.worker.text.CopyChunkLoader;
import io.stowage.worker.text.CopyLoadBudget;
import io.stowage.worker.text.QueuedCopyChunk;
import io.stowage.worker.text.ResultRowFormatter;
import io.stowage.worker.thread.ProcessPriorities;
import io.stowage.worker.transfer.LinkPressure;
import io.stowage.worker.transfer.LinkUser;
import io.stowage.worker.transfer.TransferScheduler;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A worker without its sockets: it owns the files, memory and threads, and implements every call of
 * {@link WorkerApi}. A task is scheduled only once its input has arrived, so tasks that wait for
 * other workers cannot deadlock.
 */
public final class Worker implements WorkerApi, AutoCloseable {
  /** New work is declined while so many tasks are unfinished. One message may bring more. */
  static final int MAX_UNFINISHED_TASKS = 16_384;

  /** A load keeps its text in memory while it waits, and so counts as many tasks. */
  private static final int LOAD_BYTES_PER_TASK = 4096;

  private static final long SWEEP_SECONDS = 5;
  private static final int MOST_STAGES_IN_A_HEARTBEAT = 32;

  private final InstantSource clock;
  private final int cores;
  private final long process = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  private final LocalDataFileStore store;

  /** Reading a large file on a virtual thread would hold up pings and heartbeats on one core. */
  private final ExecutorService verifier;

  private final WorkerApiProvider peers;
  private final HungReadGuard hungReads;
  private final ReplicaSender sender;
  private final ReplicaReceiver replicaReceiver;
  private final CopyComputer copyComputer;
  private final CopyLoadBudget copyLoads;
  private final StageExecutionServices services;
  private final AtomicReference<FileWritePolicy> writePolicy;
  private final WorkerAttemptRegistry attempts;
  private final RetiredOutputs retiredOutputs;
  private final Queue<WorkerStageExecution> runningStages = new ConcurrentLinkedQueue<>();
  private final PendingFutures calls = new PendingFutures();
  private final AtomicInteger unfinishedTasks = new AtomicInteger();
  private final ScheduledExecutorService sweeper =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("sweeper").factory());
  private volatile boolean closed;

  public Worker(
      WorkerResourceSpec spec,
      WorkerApiProvider peers,
      InstantSource clock,
      OperatorObserverFactory observers) {
    WorkerId self = spec.id();
    this.peers = peers;
    DiskSet disks = DiskSet.of(spec.folders());
    TempFolders scratch = new TempFolders(disks, "scratch");
    MemoryPool memory = new MemoryPool(spec.memory());
    TaskOutputMemoryBudget space = new TaskOutputMemoryBudget(memory, scratch);
    copyLoads = new CopyLoadBudget(memory);
    this.clock = clock;
    cores = spec.cores();
    store = LocalDataFileStore.on(disks, "files");
    var _ = disks.check();
    verifier =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(self + "-verify").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    hungReads = new HungReadGuard(store);
    retiredOutputs =
        new RetiredOutputs(
            memory,
            disks::leastFreeBytes,
            work ->
                ProcessPriorities.start(Thread.ofPlatform().name(self + "-evict").daemon(), work));
    memory.onGrowth(retiredOutputs::poolGrew);
    TransferScheduler transfers = new TransferScheduler(space.messageBytes(), System::nanoTime);
    TaskScheduler scheduler = new TaskScheduler(self + "-task", spec.cores(), memory);
    LinkPressure pressure =
        new LinkPressure(
            transfers, scheduler::busyShare, scheduler::diskWaitShare, spec.machineLoad(), cores);
    sender =
        new ReplicaSender(
            store,
            hungReads,
            peers,
            transfers,
            () -> transfers.compressionPays() && !scheduler.hasBacklog());
    replicaReceiver = new ReplicaReceiver(store, clock);
    var copyPolicy = new ComputedCopyPolicy(spec.computedCopies(), pressure, cores);
    copyComputer =
        new CopyComputer(store, replicaReceiver, transfers, scheduler, copyPolicy, clock);
    attempts =
        new WorkerAttemptRegistry(
            self,
            clock,
            number ->
                new WorkerAttemptState(
                    self, number, scheduler, pressure, store, memory.view(), clock.instant()));

    writePolicy = new AtomicReference<>(pressure::codingLevel);
    services =
        new StageExecutionServices(
            self,
            worker -> worker.equals(self) ? this : peers.link(worker),
            new SharedWorkerResources(memory, scratch, store, spec.cores())
                .withIdleCores(scheduler)
                .withWritePolicy(writePolicy::get),
            space,
            new TempSpaceTracker(DiskCapacity.bytesOf(spec.folders())),
            transfers,
            pressure,
            scheduler,
            new OutputFileReplicator(self, store, sender, replicaReceiver, copyPolicy, clock),
            new PendingFutures(),
            observers,
            spec);
    var _ =
        sweeper.scheduleWithFixedDelay(
            () -> answerNow(this::sweep).exceptionally(_ -> null).join(),
            SWEEP_SECONDS,
            SWEEP_SECONDS,
            TimeUnit.SECONDS);
  }

  public LocalDataFileStore store() {
    return store;
  }

  public WorkerLoad currentLoad() {
    int busyCores = services.scheduler().busyCores();
    TaskScheduler.Stalls stalls = services.scheduler().findStalls();
    return new WorkerLoad(
        services.transfers().load(),
        (double) unfinishedTasks.get() / cores,
        busyCores > 0,
        !services.awaitedTransfers().isEmpty(),
        services.replicator().copyingAttempts(),
        new WorkerActivity(
            busyCores,
            SentBytesCounter.total(),
            runningStages.stream()
                .map(stage -> stage.progress(stalls))
                .sorted(
                    Comparator.comparing(
                        stage -> !stage.stalled() && stage.awaitedSenders().isEmpty()))
                .limit(MOST_STAGES_IN_A_HEARTBEAT)
                .toList(),
            process,
            store.disks().spareBytes(),
            store.disks().capacity(),
            store.disks().error()));
  }

  /** What tasks have wanted and got of the processors since the previous call. */
  public ProcessorDemand.Times takeDemand() {
    return services.scheduler().takeDemand();
  }

  /** Whether a stop would now cost some job work. A cordoned worker waits until it would not. */
  public boolean isNeeded() {
    return unfinishedTasks.get() > 0
        || attempts.anyNeedsWorker()
        || !services.replicator().copyingAttempts().isEmpty();
  }

  public MemoryPool memory() {
    return services.resources().memory();
  }

  /** For tests, which must reach every level of coding without a full link. */
  public void setWritePolicy(FileWritePolicy policy) {
    writePolicy.set(policy);
  }

  @Override
  public CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
    return admit(
        tasks.size(),
        () -> {
          WorkerAttemptState attempt = attempts.join(stage.attempt());
          return start(
              new WorkerStageExecution(
                  services.chargedTo(
                      stage.tempQuota(), attempt.memory(), attempt.outputs().spills()),
                  attempt,
                  stage,
                  tasks));
        });
  }

  private CompletableFuture<List<TaskOutcome>> start(WorkerStageExecution stage) {
    CompletableFuture<List<TaskOutcome>> outcomes = stage.start();
    runningStages.add(stage);
    var _ = outcomes.whenComplete((_, _) -> runningStages.remove(stage));
    return outcomes;
  }

  @Override
  public CompletableFuture<TaskOutcome> load(
      long number, int task, List<Field> fields, CopyInputChunk chunk) {
    return admit(
        1 + chunk.bytes().size() / LOAD_BYTES_PER_TASK,
        () -> {
          WorkerAttemptState attempt = attempts.join(number);
          QueuedCopyChunk waiting = new QueuedCopyChunk(chunk, services.space());
          long bytes = CopyLoadBudget.bytesFor(chunk.bytes().size());
          Function<TaskCheckpoint, TaskOutcome> work =
              checkpoint -> {
                try (var reservation = new MemoryReservation(services.resources().memory())) {
                  reservation.resize(bytes);
                  return keep(attempt, parse(checkpoint, number, task, fields, waiting));
                }
              };
          JobShare share = attempt.shareOf(WorkerAttemptState.NO_USER, SchedulingClass.DEFAULT);
          CompletableFuture<TaskOutcome> loaded =
              copyLoads.whenItFits(
                  bytes, () -> services.scheduler().submit(share, attempt.cancellation(), work));
          var _ = loaded.whenComplete((_, _) -> waiting.close());
          return loaded.exceptionally(failure -> new TaskOutcome.Failed(services.faultOf(failure)));
        });
  }

  private TaskReport parse(
      TaskCheckpoint checkpoint, long number, int task, List<Field> fields, QueuedCopyChunk chunk) {
    return services
        .resources()
        .limits(checkpoint)
        .apply(() -> CopyChunkLoader.run(store, number, task, fields, chunk.read()));
  }

  private TaskOutcome keep(WorkerAttemptState attempt, TaskReport report) {
    attempt.keep(report.files());
    List<DataFile> held =
        report.files().stream().map(file -> file.heldBy(List.of(services.self()))).toList();
    return new TaskOutcome.Done(new TaskResult(report, List.of()).reportWith(held, 0));
  }

  @Override
  public CompletableFuture<List<ShufflePartitionData>> open(OpenShuffleRequest request) {
    return answer(() -> attempts.outputs(request.attempt()).open(request));
  }

  @Override
  public CompletableFuture<List<ByteBuffer>> fetch(ShuffleBlockRange range) {
    return answer(() -> attempts.outputs(range.attempt()).fetch(range));
  }

  @Override
  public CompletableFuture<ResultPage> read(
      long attempt, int task, int page, ResultRowFormat form) {
    return answer(
        () ->
            CompletableFuture.completedFuture(
                ResultRowFormatter.page(attempts.outputs(attempt).output(task), page, form)));
  }

  @Override
  public CompletableFuture<Void> store(FileTransferChunk fileTransferChunk) {
    return answerNow(
        () -> {
          replicaReceiver.take(fileTransferChunk);
          fileTransferChunk.parts().forEach(part -> hungReads.forget(part.file()));
        });
  }

  @Override
  public CompletableFuture<List<ComputedCopyOutcome>> computeCopies(ComputeCopiesRequest request) {
    Stage stage = request.stage();
    return answer(
        () ->
            copyComputer.compute(
                request,
                services.chargedTo(stage.tempQuota(), memory(), new UnreportedSpills()).resources(),
                shareOfCopies(stage)));
  }

  /** A third copy may be computed after its attempt has ended. */
  private JobShare shareOfCopies(Stage stage) {
    String user = stage.tempQuota().user();
    return attempts
        .find(stage.attempt())
        .map(attempt -> attempt.shareOf(user, stage.scheduling()))
        .orElseGet(() -> new JobShare(user, stage.attempt(), false, stage.scheduling(), _ -> {}));
  }

  public CopyComputer.Totals computedCopies() {
    return copyComputer.totals();
  }

  @Override
  public CompletableFuture<Optional<TaskFault>> copy(
      List<DataFile> files, WorkerId to, TransferPriority priority) {
    return answer(
        () -> {
          var route = new ReplicaSender.Route(to, priority, LinkUser.REPAIR);
          CompletableFuture<Double> sent =
              priority == TransferPriority.BACKGROUND
                  ? sender.sendMissing(files, route)
                  : sender.send(files, route);
          CompletableFuture<Optional<TaskFault>> outcome =
              sent.handle((_, failure) -> Optional.ofNullable(failure).map(services::faultOf));
          var _ = outcome.whenComplete((_, _) -> sent.cancel(false));
          return outcome;
        });
  }

  @Override
  public CompletableFuture<List<FileId>> verify(List<DataFile> files) {
    return answer(() -> CompletableFuture.supplyAsync(() -> findDamaged(files), verifier));
  }

  private List<FileId> findDamaged(List<DataFile> files) {
    return files.stream().filter(file -> !isIntactAndSynced(file)).map(DataFile::id).toList();
  }

  /** A replica that is only just arriving can be read before it has been synced. */
  private boolean isIntactAndSynced(DataFile file) {
    try {
      if (hungReads.isDamaged(file)) {
        return false;
      }
      store().sync(List.of(file.id()));
      return true;
    } catch (DamagedFileException _) {
      return false;
    }
  }

  @Override
  public CompletableFuture<List<DataFile>> finishCopies(long attempt, List<Integer> tasks) {
    return end(attempt).thenCompose(_ -> awaitCopies(attempt, tasks));
  }

  @Override
  public CompletableFuture<List<DataFile>> awaitCopies(long attempt, List<Integer> tasks) {
    return answer(() -> services.replicator().finish(attempt, tasks));
  }

  @Override
  public CompletableFuture<Void> release(long attempt, List<Integer> tasks) {
    return answerNow(
        () -> attempts.find(attempt).ifPresent(found -> tasks.forEach(found.outputs()::release)));
  }

  @Override
  public CompletableFuture<Void> retire(long attempt, List<Integer> tasks) {
    return answerNow(
        () -> attempts.find(attempt).ifPresent(it -> it.outputs().retire(tasks, retiredOutputs)));
  }

  @Override
  public CompletableFuture<SurrenderedTasks> surrender(
      long attempt, List<Integer> tasks, int atLeast) {
    return answer(
        () ->
            CompletableFuture.completedFuture(
                runningStages.stream()
                    .filter(stage -> stage.has(attempt, tasks))
                    .findAny()
                    .map(stage -> stage.surrender(tasks, atLeast))
                    .orElse(SurrenderedTasks.NONE)));
  }

  @Override
  public CompletableFuture<Void> redirect(long attempt, Redirection news) {
    return answerNow(() -> attempts.join(attempt).senderCalls(news.firstTask()).redirect(news));
  }

  @Override
  public CompletableFuture<List<StartedTasks>> stopOrphan(long attempt) {
    return answer(
        () ->
            CompletableFuture.completedFuture(
                attempts.find(attempt).map(WorkerAttemptState::stopTasks).orElse(List.of())));
  }

  @Override
  public CompletableFuture<List<Integer>> adopt(long former, List<Integer> tasks, long attempt) {
    return answer(
        () ->
            CompletableFuture.completedFuture(
                attempts
                    .find(former)
                    .map(found -> found.bequeath(tasks, attempts.join(attempt)))
                    .orElse(List.of())));
  }

  @Override
  public CompletableFuture<Void> reach(List<WorkerId> others) {
    return FutureCombinators.allOf(
        others.stream().map(peer -> peers.link(peer).renew(List.of())).toList());
  }

  @Override
  public CompletableFuture<Void> renew(List<Long> numbers) {
    return answerNow(
        () -> numbers.forEach(n -> attempts.find(n).ifPresent(it -> it.renew(clock.instant()))));
  }

  @Override
  public CompletableFuture<Void> end(long attempt) {
    return answerNow(() -> attempts.end(attempt));
  }

  /** Frees whatever has outlived its lease. It runs by itself every few seconds. */
  public void sweep() {
    Instant cutoff = clock.instant().minus(LEASE);
    attempts.expire(cutoff);
    retiredOutputs.review();
    replicaReceiver.expire(cutoff);
    var _ = store.disks().check();
    services.replicator().expire(cutoff);
  }

  /** Stops as if killed: calls under way and later ones get no answer. Synced files stay. */
  @Override
  public void close() {
    closed = true;
    calls.failAll(stopped());
    sweeper.shutdown();
    sender.close();
    attempts.expire(Instant.MAX);
    services.scheduler().close();
    verifier.shutdown();
    hungReads.close();
    replicaReceiver.close();
  }

  private <R> CompletableFuture<R> admit(int tasks, Supplier<CompletableFuture<R>> work) {
    CompletableFuture<R> result =
        unfinishedTasks.getAndAdd(tasks) < MAX_UNFINISHED_TASKS
            ? answer(work)
            : CompletableFuture.failedFuture(
                new StowageException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "worker %s has too many tasks waiting; try again later"
                        .formatted(services.self())));
    var _ = result.whenComplete((_, _) -> unfinishedTasks.addAndGet(-tasks));
    return result;
  }

  private CompletableFuture<Void> answerNow(Runnable work) {
    return answer(() -> CompletableFuture.runAsync(work, Runnable::run));
  }

  private <R> CompletableFuture<R> answer(Supplier<CompletableFuture<R>> work) {
    try {
      CompletableFuture<R> result = closed ? new CompletableFuture<>() : calls.add(work.get());
      if (closed) {
        result.completeExceptionally(stopped());
      }
      return result;
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(closed ? stopped() : FailureUnwrapper.unwrap(e));
    }
  }

  private StowageException stopped() {
    return new StowageException(
        SqlState.CONNECTION_FAILURE, "worker " + services.self() + " has stopped");
  }
}
