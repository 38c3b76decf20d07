package io.stowage.worker.core;

import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.task.Facilities;
import io.stowage.execution.task.TaskResult;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.TempSpace;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.disk.DiskCapacity;
import io.stowage.protocol.engine.Fault;
import io.stowage.protocol.engine.InputChunk;
import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.BlockRange;
import io.stowage.protocol.link.Opening;
import io.stowage.protocol.link.Parcel;
import io.stowage.protocol.link.Pending;
import io.stowage.protocol.link.Portion;
import io.stowage.protocol.link.Priority;
import io.stowage.protocol.link.TextPage;
import io.stowage.protocol.link.WorkerLink;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.link.Workers;
import io.stowage.protocol.rpc.Causes;
import io.stowage.storage.store.DamagedFileException;
import io.stowage.storage.store.FileStore;
import io.stowage.worker.held.HoldingSpace;
import io.stowage.worker.held.Holdings;
import io.stowage.worker.replica.Arrivals;
import io.stowage.worker.replica.Courier;
import io.stowage.worker.replica.Replicator;
import io.stowage.worker.slot.Slots;
import io.stowage.worker.text.ChunkLoad;
import io.stowage.worker.text.RowText;
import io.stowage.worker.text.WaitingChunk;
import io.stowage.worker.transfer.LinkCompression;
import io.stowage.worker.transfer.TransferScheduler;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * A worker without its sockets: it owns the files, memory and threads, and implements every call of
 * {@link WorkerLink}. Only {@link #run} and {@link #load} wait for an execution slot, so tasks that
 * wait for other workers cannot deadlock.
 */
public final class Worker implements WorkerLink, AutoCloseable {
  /** New work is declined while so many tasks are unfinished. One message may bring more. */
  static final int MAX_UNFINISHED_TASKS = 16_384;

  /** A load keeps its text in memory while it waits, and so counts as many tasks. */
  private static final int LOAD_BYTES_PER_TASK = 4096;

  private static final long SWEEP_SECONDS = 5;

  private final InstantSource clock;
  private final int cores;
  private final FileStore store;
  private final Slots arrangers;

  /** Reading a large file on a virtual thread would hold up pings and heartbeats on one core. */
  private final Slots verifier;

  private final Courier courier;
  private final Arrivals arrivals;
  private final Workshop shop;
  private final Attempts attempts;
  private final Pending calls = new Pending();
  private final AtomicInteger unfinishedTasks = new AtomicInteger();
  private final ScheduledExecutorService sweeper =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("sweeper").factory());
  private volatile boolean closed;

  public Worker(Equipment equipment, Workers peers, InstantSource clock, Observers observers) {
    WorkerId self = equipment.id();
    Path scratch = equipment.folder().resolve("scratch");
    MemoryPool memory = new MemoryPool(equipment.memory());
    HoldingSpace space = new HoldingSpace(memory, scratch);
    this.clock = clock;
    cores = equipment.cores();
    store = FileStore.in(equipment.folder().resolve("files"));
    arrangers = new Slots(self + "-arrange", equipment.cores());
    verifier = new Slots(self + "-verify", 1);
    TransferScheduler transfers = new TransferScheduler(space.messageBytes(), System::nanoTime);
    Slots slots = new Slots(self + "-task", equipment.cores());
    courier =
        new Courier(
            store, peers, transfers, () -> transfers.compressionPays() && !slots.hasQueue());
    arrivals = new Arrivals(store, clock);
    attempts =
        new Attempts(
            self,
            clock,
            number ->
                new Attempt(
                    number, new Holdings(self, arrangers.of(number)), store, clock.instant()));
    shop =
        new Workshop(
            self,
            worker -> worker.equals(self) ? this : peers.link(worker),
            new Facilities(memory, scratch, store, equipment.cores()),
            space,
            new TempSpace(DiskCapacity.bytesOf(equipment.folder())),
            transfers,
            slots,
            new Replicator(self, store, courier, clock),
            new Pending(),
            observers);
    var _ =
        sweeper.scheduleWithFixedDelay(
            () -> answerNow(this::sweep).exceptionally(_ -> null).join(),
            SWEEP_SECONDS,
            SWEEP_SECONDS,
            TimeUnit.SECONDS);
  }

  public FileStore store() {
    return store;
  }

  public WorkerLoad currentLoad() {

    return new WorkerLoad(
        shop.transfers().load(),
        (double) unfinishedTasks.get() / cores,
        shop.slots().isBusy(),
        !shop.awaitedTransfers().isEmpty(),
        shop.replicator().copyingAttempts());
  }

  public MemoryPool memory() {
    return shop.facilities().memory();
  }

  @Override
  public CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
    return admit(
        tasks.size(),
        () ->
            new StageRun(
                    shop.under(stage.tempQuota()), attempts.join(stage.attempt()), stage, tasks)
                .start());
  }

  @Override
  public CompletableFuture<TaskOutcome> load(
      long number, int task, List<Field> fields, InputChunk chunk) {
    return admit(
        1 + chunk.bytes().size() / LOAD_BYTES_PER_TASK,
        () -> {
          Attempt attempt = attempts.join(number);
          WaitingChunk waiting = new WaitingChunk(chunk, shop.space());
          return CompletableFuture.supplyAsync(
                  () -> keep(attempt, parse(attempt, number, task, fields, waiting)),
                  shop.slots().of(number))
              .exceptionally(failure -> new TaskOutcome.Failed(shop.faultOf(failure)));
        });
  }

  private TaskReport parse(
      Attempt attempt, long number, int task, List<Field> fields, WaitingChunk chunk) {
    try (chunk) {
      return shop.facilities()
          .limits(attempt.cancellation())
          .apply(() -> ChunkLoad.run(store, number, task, fields, chunk.read()));
    }
  }

  private TaskOutcome keep(Attempt attempt, TaskReport report) {
    attempt.keep(report.files());
    List<DataFile> held =
        report.files().stream().map(file -> file.heldBy(List.of(shop.self()))).toList();
    return new TaskOutcome.Done(new TaskResult(report, List.of()).reportWith(held, 0));
  }

  @Override
  public CompletableFuture<List<Portion>> open(Opening opening) {
    return answer(() -> attempts.holdings(opening.attempt()).open(opening));
  }

  @Override
  public CompletableFuture<List<ByteBuffer>> fetch(BlockRange range) {
    boolean compress = range.compress() && !shop.slots().hasQueue();
    return answer(
        () ->
            attempts
                .holdings(range.attempt())
                .fetch(range)
                .thenApply(
                    blocks ->
                        compress
                            ? blocks.stream().map(LinkCompression::compress).toList()
                            : blocks));
  }

  @Override
  public CompletableFuture<TextPage> read(long attempt, int task, int page, RowForm form) {
    return answer(
        () ->
            CompletableFuture.completedFuture(
                RowText.page(attempts.holdings(attempt).piece(task), page, form)));
  }

  @Override
  public CompletableFuture<Void> store(Parcel parcel) {
    return answerNow(() -> arrivals.take(parcel));
  }

  @Override
  public CompletableFuture<Optional<Fault>> copy(
      List<DataFile> files, WorkerId to, Priority priority) {
    return answer(
        () -> {
          CompletableFuture<Double> sent = courier.send(files, new Courier.Route(to, priority));
          CompletableFuture<Optional<Fault>> outcome =
              sent.handle((_, failure) -> Optional.ofNullable(failure).map(shop::faultOf));
          var _ = outcome.whenComplete((_, _) -> sent.cancel(false));
          return outcome;
        });
  }

  @Override
  public CompletableFuture<List<FileId>> verify(List<DataFile> files) {
    return answer(
        () ->
            CompletableFuture.supplyAsync(
                () -> files.stream().filter(this::isDamaged).map(DataFile::id).toList(),
                verifier.of(0)));
  }

  private boolean isDamaged(DataFile file) {
    try {
      store.verify(file);
      return false;
    } catch (DamagedFileException _) {
      return true;
    }
  }

  @Override
  public CompletableFuture<List<DataFile>> finishCopies(long attempt, List<Integer> tasks) {
    return end(attempt).thenCompose(_ -> answer(() -> shop.replicator().finish(attempt, tasks)));
  }

  @Override
  public CompletableFuture<Void> release(long attempt, List<Integer> tasks) {
    return answerNow(
        () -> attempts.find(attempt).ifPresent(found -> tasks.forEach(found.holdings()::release)));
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
    arrivals.expire(cutoff);
    shop.replicator().expire(cutoff);
  }

  /** Stops as if killed: calls under way and later ones get no answer. Synced files stay. */
  @Override
  public void close() {
    closed = true;
    calls.failAll(stopped());
    sweeper.shutdown();
    courier.close();
    attempts.expire(Instant.MAX);
    shop.slots().close();
    arrangers.close();
    verifier.close();
    arrivals.close();
  }

  private <R> CompletableFuture<R> admit(int tasks, Supplier<CompletableFuture<R>> work) {
    CompletableFuture<R> result =
        unfinishedTasks.getAndAdd(tasks) < MAX_UNFINISHED_TASKS
            ? answer(work)
            : CompletableFuture.failedFuture(
                new StowageException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "worker %s has too many tasks waiting; try again later"
                        .formatted(shop.self())));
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
      return CompletableFuture.failedFuture(closed ? stopped() : Causes.explain(e));
    }
  }

  private StowageException stopped() {
    return new StowageException(
        SqlState.CONNECTION_FAILURE, "worker " + shop.self() + " has stopped");
  }
}
