package io.stowage.worker.replica;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.FileTransferChunk;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.TaskFaultException;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.link.WorkerApiProvider;
import io.stowage.protocol.rpc.FailureUnwrapper;
import io.stowage.storage.store.DamagedFileException;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.worker.transfer.LinkCompression;
import io.stowage.worker.transfer.TransferScheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.ToDoubleFunction;

/**
 * Sends files to other workers in chunks. Small files share a chunk, so that the receiver syncs
 * them together.
 */
public final class ReplicaSender implements AutoCloseable {
  private static final int PARTS_PER_CHUNK = 256;

  /** A limit for each peer, so that one that hangs holds up no other's copies. */
  private static final int TRANSFERS_PER_PEER = 8;

  private final LocalDataFileStore store;
  private final HungReadGuard hungReads;
  private final WorkerApiProvider workers;
  private final TransferScheduler transfers;
  private final BooleanSupplier compress;
  private final Map<Route, Semaphore> turns = new ConcurrentHashMap<>();
  private final Map<WorkerId, Long> taken = new ConcurrentHashMap<>();

  private volatile boolean closed;

  /** Where files go, and how urgently. */
  public record Route(WorkerId to, TransferPriority priority) {}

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
    return send(
        files,
        route,
        () -> false,
        sending ->
            hungReads.run(
                sending::run,
                file -> {
                  throw DamagedFileException.hung(file);
                }));
  }

  /**
   * As {@link #send}, but gives a background copy up when the link is saturated. Repair makes it
   * later. Files that have just been written are read without a guard, which saves a thread.
   */
  CompletableFuture<Double> sendOutput(List<DataFile> files, Route route) {
    return send(
        files,
        route,
        () -> route.priority() == TransferPriority.BACKGROUND && transfers.load().isSaturated(),
        sending -> sending.run(new ReplicaReads(store, _ -> false)));
  }

  private CompletableFuture<Double> send(
      List<DataFile> files,
      Route route,
      BooleanSupplier givenUp,
      ToDoubleFunction<FileTransfer> run) {
    Semaphore turn = turns.computeIfAbsent(route, _ -> new Semaphore(TRANSFERS_PER_PEER, true));
    CompletableFuture<Double> result = new CompletableFuture<>();
    FileTransfer sending =
        new FileTransfer(files, route, () -> result.isDone() || givenUp.getAsBoolean());
    FutureCombinators.forward(
        CompletableFuture.supplyAsync(
            () -> {
              turn.acquireUninterruptibly();
              try {
                return run.applyAsDouble(sending);
              } finally {
                turn.release();
              }
            },
            Thread::startVirtualThread),
        result);
    return result;
  }

  /** How many chunks, of any files, a worker has accepted from this one. */
  long chunksAcceptedBy(WorkerId worker) {
    return taken.getOrDefault(worker, 0L);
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

  /** Some files on their way to one worker. For one thread. */
  private final class FileTransfer {
    private final long transfer = ThreadLocalRandom.current().nextLong();
    private final List<DataFile> files;
    private final WorkerId to;
    private final BooleanSupplier cancelled;
    private final TransferScheduler.Rank rank;
    private final long totalBytes;
    private final List<FileTransferChunk.Part> parts = new ArrayList<>();
    private long bytesDelivered;
    private long wireBytes;

    /** What the next chunk can still take, and how far the present file has been read. */
    private int room;

    private long offset;

    FileTransfer(List<DataFile> files, Route route, BooleanSupplier cancelled) {
      this.files = files;
      this.to = route.to();
      this.cancelled = cancelled;
      this.totalBytes = files.stream().mapToLong(DataFile::size).sum();
      this.rank = transfers.rank(route.priority(), totalBytes);
    }

    double run(ReplicaReads reads) {
      room = transfers.uploadBytes(rank.priority());
      for (DataFile file : files) {
        offset = 0;
        reads.readAll(file, () -> room, bytes -> add(file, bytes));
      }
      if (!parts.isEmpty()) {
        deliver();
      }
      return (double) wireBytes / Math.max(1, totalBytes);
    }

    private void add(DataFile file, ByteBuffer bytes) {
      ByteBuffer sent = compress.getAsBoolean() ? LinkCompression.compress(bytes) : bytes;
      var part = new FileTransferChunk.Part(file, offset, bytes.remaining(), sent);
      parts.add(part);
      offset += part.length();
      room -= part.length();
      if (room == 0 || parts.size() == PARTS_PER_CHUNK) {
        deliver();
        room = transfers.uploadBytes(rank.priority());
      }
    }

    private void deliver() {
      if (closed || cancelled.getAsBoolean()) {
        throw new StowageException(SqlState.QUERY_CANCELED, "the copy is no longer wanted");
      }
      FileTransferChunk chunk = new FileTransferChunk(transfer, parts);
      long bytes = parts.stream().mapToLong(part -> part.bytes().remaining()).sum();
      var request = new TransferScheduler.Request(rank, to, bytes, totalBytes - bytesDelivered);
      try {
        transfers.upload(request, () -> workers.link(to).store(chunk)).join();
      } catch (CompletionException e) {
        StowageException refusal = FailureUnwrapper.unwrap(e);
        throw refusal.state() == SqlState.CONNECTION_FAILURE
            ? TaskFaultException.lost(to, "took no copy: " + refusal.getMessage(), refusal)
            : refusal;
      }
      taken.merge(to, 1L, Long::sum);
      wireBytes += bytes;
      bytesDelivered += parts.stream().mapToLong(FileTransferChunk.Part::length).sum();
      parts.clear();
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
