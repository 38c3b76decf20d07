package io.stowage.worker.replica;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.ComputeCopiesRequest;
import io.stowage.protocol.link.ComputedCopyOutcome;
import io.stowage.protocol.link.FileTransferChunk;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.link.WorkerApiProvider;
import io.stowage.storage.store.DamagedFileException;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.worker.transfer.LinkCompression;
import io.stowage.worker.transfer.LinkUser;
import io.stowage.worker.transfer.TransferScheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoublePredicate;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sends files to other workers in chunks. Small files share a chunk, so that the receiver syncs
 * them together.
 */
public final class ReplicaSender implements AutoCloseable {
  /**
   * Each transfer may have a chunk in flight, and all together so many more. No pool counts them.
   */
  private static final int FURTHER_CHUNKS = 8;

  /** A limit for each peer, so that one that hangs holds up no other's copies. */
  private static final int TRANSFERS_PER_PEER = 8;

  private final LocalDataFileStore store;
  private final HungReadGuard hungReads;
  private final WorkerApiProvider workers;
  private final TransferScheduler transfers;
  private final BooleanSupplier compress;
  private final Map<TurnKey, Semaphore> turns = new ConcurrentHashMap<>();
  private final Set<Route> routesWithALeader = ConcurrentHashMap.newKeySet();
  private final UnansweredChunks unanswered = new UnansweredChunks(System::nanoTime);
  private final Semaphore furtherChunks = new Semaphore(FURTHER_CHUNKS);
  private volatile boolean closed;

  /** Where files go, how urgently, and for whom. */
  public record Route(WorkerId to, TransferPriority priority, LinkUser user) {}

  /** One transfer of each user leads the others, so that nobody queues behind all of another's. */
  private record TurnKey(WorkerId to, TransferPriority priority, boolean isLeader) {}

  /** Chunks are compressed while {@code compress} says so. */
  public ReplicaSender(
      LocalDataFileStore store,
      HungReadGuard hungReads,
      WorkerApiProvider workers,
      TransferScheduler transfers,
      BooleanSupplier compress) {
    this.compress = compress;
    this.store = store;
    this.hungReads = hungReads;
    this.workers = workers;
    this.transfers = transfers;
  }

  int chunkBytes() {
    return transfers.uploadBytes(TransferPriority.FOREGROUND);
  }

  /**
   * Completes once the other worker has synced all the files. The result is the ratio of bytes sent
   * to the files' size, which is below 1 if they were compressed. Cancelling it stops the transfer
   * after the current chunk.
   */
  public CompletableFuture<Double> send(List<DataFile> files, Route route) {
    return sendUnless(() -> false, files, route);
  }

  private CompletableFuture<Double> sendUnless(
      BooleanSupplier cancelled, List<DataFile> files, Route route) {
    return send(
        files,
        route,
        new CompletableFuture<>(),
        () -> false,
        _ -> cancelled.getAsBoolean(),
        sending ->
            hungReads.run(
                reads -> sending.run(reads, _ -> Optional.empty()),
                file -> {
                  throw DamagedFileException.hung(file);
                }));
  }

  /**
   * As {@link #send}, but leaves out the files that the other worker has already. The catalog may
   * not have heard of those, or may have distrusted a late report.
   */
  public CompletableFuture<Double> sendMissing(List<DataFile> files, Route route) {
    CompletableFuture<Double> result = new CompletableFuture<>();
    CompletableFuture<List<FileId>> asked = workers.link(route.to()).verify(files);
    var _ = result.whenComplete((_, _) -> asked.cancel(false));
    FutureCombinators.forward(
        asked
            .thenApply(Set::copyOf)
            .thenApply(
                missing -> files.stream().filter(file -> missing.contains(file.id())).toList())
            .exceptionally(_ -> files)
            .thenCompose(missing -> sendUnless(result::isDone, missing, route)),
        result);
    return result;
  }

  /**
   * As {@link #send}, but begins no further file of a background copy once the link is saturated.
   * Repair sends those later, each from its start. Files that have just been written are read
   * without a guard, which saves a thread.
   *
   * @param promoted is done once a job waits for a background copy after all
   * @param streamed gives the start of a file, if the worker has it already
   * @param betterComputed tells, from the share that is left to send, whether to give up for that
   * @param onFailure is first given the files that the other worker has synced all the same
   */
  CompletableFuture<Double> sendOutput(
      List<DataFile> files,
      Route route,
      CompletableFuture<Void> promoted,
      Function<FileId, Optional<OutgoingReplica>> streamed,
      DoublePredicate betterComputed,
      Consumer<Set<FileId>> onFailure) {
    return send(
        files,
        route,
        promoted,
        () ->
            route.priority() == TransferPriority.BACKGROUND
                && !promoted.isDone()
                && transfers.load().isSaturated(),
        betterComputed,
        sending -> {
          try {
            return sending.run(new ReplicaReads(store, _ -> false), streamed);
          } catch (StowageException e) {
            onFailure.accept(
                files.stream()
                    .limit(sending.filesSynced)
                    .map(DataFile::id)
                    .collect(Collectors.toSet()));
            throw e;
          }
        });
  }

  private CompletableFuture<Double> send(
      List<DataFile> files,
      Route route,
      CompletableFuture<Void> promoted,
      BooleanSupplier leavesRest,
      DoublePredicate givenUp,
      ToDoubleFunction<FileTransfer> run) {
    boolean isLeader = routesWithALeader.add(route);
    Semaphore turn = turnsOf(route, isLeader);
    CompletableFuture<Double> result = new CompletableFuture<>();
    FileTransfer sending =
        new FileTransfer(
            files, route, promoted, leavesRest, unsent -> result.isDone() || givenUp.test(unsent));
    FutureCombinators.forward(
        CompletableFuture.supplyAsync(
            () -> {
              turn.acquireUninterruptibly();
              try {
                return run.applyAsDouble(sending);
              } finally {
                turn.release();
                if (isLeader) {
                  routesWithALeader.remove(route);
                }
              }
            },
            Thread::startVirtualThread),
        result);
    return result;
  }

  /** Asks a worker to repeat tasks of one stage. */
  CompletableFuture<List<ComputedCopyOutcome>> askToCompute(
      List<WritingTask> tasks, WorkerId to, boolean mayWait) {
    var originals = tasks.stream().map(WritingTask::original).toList();
    return FutureCombinators.allOf(originals)
        .thenApply(_ -> originals.stream().map(CompletableFuture::resultNow).toList())
        .thenCompose(
            all ->
                workers
                    .link(to)
                    .computeCopies(
                        new ComputeCopiesRequest(tasks.getFirst().stage(), all, mayWait)));
  }

  /** How long ago the newest chunk, of any files, was sent that a worker has accepted. */
  long ageOfNewestAcceptedChunk(WorkerId worker) {
    return unanswered.ageOfNewestAccepted(worker);
  }

  long usualChunkNanos() {
    return unanswered.usualNanos();
  }

  boolean isLagging(WorkerId worker) {
    return workers.isLagging(worker);
  }

  /** Whether a worker has left a chunk unanswered for far longer than the others do. */
  boolean isStalled(WorkerId worker) {
    return unanswered.isStalled(worker);
  }

  /** Keeps the order of the others, and of those that lag. */
  List<WorkerId> laggingLast(Stream<WorkerId> targets) {
    Map<Boolean, List<WorkerId>> lagging =
        targets.collect(Collectors.partitioningBy(this::isLagging));
    return Stream.of(false, true).map(lagging::get).flatMap(List::stream).toList();
  }

  boolean linkIsBusy() {
    return transfers.load().isBusy();
  }

  /** As {@link #send}, but asks another holder of the files to send them. */
  CompletableFuture<Double> sendFrom(List<DataFile> files, WorkerId from, Route route) {
    return workers
        .link(from)
        .copy(files, route.to(), route.priority())
        .thenApply(
            fault -> {
              if (fault.isPresent()) {
                throw new StowageException(
                    SqlState.IO_ERROR, "worker %s made no copy: %s".formatted(from, fault.get()));
              }
              return 1.0;
            });
  }

  CompletableFuture<Void> abandon(OutgoingReplica replica, WorkerId to) {
    return workers.link(to).store(new FileTransferChunk(List.of(), List.of(replica.stream())));
  }

  Semaphore turnsOf(Route route) {
    return turnsOf(route, false);
  }

  private Semaphore turnsOf(Route route, boolean isLeader) {
    return turns.computeIfAbsent(
        new TurnKey(route.to(), route.priority(), isLeader),
        _ -> new Semaphore(TRANSFERS_PER_PEER, true));
  }

  Semaphore furtherChunks() {
    return furtherChunks;
  }

  TransferScheduler transfers() {
    return transfers;
  }

  ByteBuffer forTheLink(ByteBuffer bytes) {
    return compress.getAsBoolean() ? LinkCompression.compress(bytes) : bytes;
  }

  /** Sends a chunk when its turn has come. Cancelling the result withdraws it. */
  CompletableFuture<Void> upload(
      FileTransferChunk chunk,
      TransferScheduler.Request request,
      CompletableFuture<Void> promoted,
      BooleanSupplier cancelled) {
    if (closed || cancelled.getAsBoolean()) {
      return CompletableFuture.failedFuture(unwanted());
    }
    return transfers.upload(
        request,
        promoted,
        () ->
            cancelled.getAsBoolean()
                ? CompletableFuture.failedFuture(unwanted())
                : unanswered.follow(request.peer(), workers.link(request.peer()).store(chunk)));
  }

  private static StowageException unwanted() {
    return new StowageException(SqlState.QUERY_CANCELED, "the copy is no longer wanted");
  }

  /** Some complete files on their way to one worker. For one thread. */
  private final class FileTransfer {
    private final List<DataFile> files;
    private final Route route;
    private final CompletableFuture<Void> promoted;
    private final BooleanSupplier leavesRest;
    private final DoublePredicate cancelled;
    private final long totalBytes;
    private final List<OutgoingReplica> replicas = new ArrayList<>();
    private boolean resumed;
    private int filesSynced;

    FileTransfer(
        List<DataFile> files,
        Route route,
        CompletableFuture<Void> promoted,
        BooleanSupplier leavesRest,
        DoublePredicate cancelled) {
      this.promoted = promoted;
      this.leavesRest = leavesRest;
      this.files = files;
      this.route = route;
      this.cancelled = cancelled;
      this.totalBytes = files.stream().mapToLong(DataFile::size).sum();
    }

    double run(ReplicaReads reads, Function<FileId, Optional<OutgoingReplica>> streamed) {
      try {
        sendAll(reads, streamed);
      } catch (StowageException e) {
        // The receiver discards the start of a file whose task has written nothing for long.
        if (!resumed || e.state() != SqlState.INSUFFICIENT_RESOURCES) {
          throw e;
        }
        sendAll(reads, _ -> Optional.empty());
      }
      return (double) replicas.stream().mapToLong(OutgoingReplica::wireBytes).sum()
          / Math.max(1, totalBytes);
    }

    private void sendAll(ReplicaReads reads, Function<FileId, Optional<OutgoingReplica>> streamed) {
      var chunks = new ChunkPipeline(ReplicaSender.this, route, totalBytes, promoted, cancelled);
      try (chunks) {
        for (DataFile file : files) {
          if (leavesRest.getAsBoolean()) {
            chunks.finish();
            throw unwanted();
          }
          OutgoingReplica replica =
              streamed.apply(file.id()).orElseGet(() -> new OutgoingReplica(file.id()));
          resumed |= replica.offset() > 0;
          replicas.add(replica);
          reads.readFrom(
              file,
              replica.offset(),
              chunks::room,
              bytes -> {
                boolean last = replica.offset() + bytes.remaining() == file.size();
                chunks.add(
                    replica, bytes, last ? OptionalInt.of(file.checksum()) : OptionalInt.empty());
              });
        }
        chunks.finish();
      } finally {
        filesSynced = chunks.filesSynced();
      }
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
