package io.stowage.worker.replica;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.FileId;
import io.stowage.protocol.link.FileTransferChunk;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.store.ReplicaFileWriter;
import io.stowage.worker.transfer.LinkCompression;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Receives replicas of files from other workers, one chunk at a time. Between two chunks, a
 * transfer has at most one file open.
 *
 * <p>Chunks are written by a limited number of platform threads. A virtual thread whose write hangs
 * would keep its carrier, and the worker needs those to answer calls.
 */
public final class ReplicaReceiver implements AutoCloseable {
  private static final int MAX_OPEN_FILES = 1024;
  private static final int MOST_WRITES = 64;
  private static final long LONGEST_WAIT_SECONDS = 60;

  private final LocalDataFileStore store;
  private final InstantSource clock;
  private final Map<Long, Unfinished> unfinished = new ConcurrentHashMap<>();
  private final Semaphore writes = new Semaphore(MOST_WRITES, true);
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("replica-write").daemon().factory());

  private record Unfinished(FileId file, long offset, ReplicaFileWriter copy, Instant since) {}

  public ReplicaReceiver(LocalDataFileStore store, InstantSource clock) {
    this.store = store;
    this.clock = clock;
  }

  /** Writes a chunk, and returns once the files that it completes have been synced. */
  public void take(FileTransferChunk chunk) {
    if (!awaitTurn()) {
      throw new StowageException(
          SqlState.IO_ERROR,
          "the disk does not finish its writes; check it, and restart the worker");
    }
    try {
      CompletableFuture.runAsync(() -> writeAndSync(chunk), threads).join();
    } finally {
      writes.release();
    }
  }

  private boolean awaitTurn() {
    try {
      return writes.tryAcquire(LONGEST_WAIT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StowageException(SqlState.CONNECTION_FAILURE, "the worker is stopping", e);
    }
  }

  private void writeAndSync(FileTransferChunk chunk) {
    List<FileId> completed = new ArrayList<>();
    try {
      for (FileTransferChunk.Part part : chunk.parts()) {
        write(chunk.transfer(), part);
        if (part.isLast()) {
          completed.add(part.file().id());
        }
      }
    } finally {
      // Also after a failure, since only synced files are ever collected as garbage.
      store.sync(completed);
    }
  }

  private void write(long transfer, FileTransferChunk.Part part) {
    ReplicaFileWriter copy = continued(transfer, part);
    boolean continues = false;
    try {
      copy.write(expand(part));
      if (part.isLast()) {
        copy.complete();
      } else {
        long offset = part.offset() + part.length();
        unfinished.put(transfer, new Unfinished(part.file().id(), offset, copy, clock.instant()));
        continues = true;
      }
    } finally {
      if (!continues) {
        copy.close();
      }
    }
  }

  private static ByteBuffer expand(FileTransferChunk.Part part) {
    ByteBuffer bytes = part.bytes().duplicate();
    if (!part.isCompressed()) {
      return bytes;
    }
    byte[] compressed = new byte[bytes.remaining()];
    bytes.get(compressed);
    return ByteBuffer.wrap(LinkCompression.expand(compressed, part.length()));
  }

  private ReplicaFileWriter continued(long transfer, FileTransferChunk.Part part) {
    Unfinished before = unfinished.remove(transfer);
    if (before != null) {
      if (before.file().equals(part.file().id()) && before.offset() == part.offset()) {
        return before.copy();
      }
      before.copy().close();
    }
    if (part.offset() > 0 || unfinished.size() >= MAX_OPEN_FILES) {
      throw new StowageException(
          SqlState.INSUFFICIENT_RESOURCES,
          "cannot take file %s from byte %d now; send it again"
              .formatted(part.file().id(), part.offset()));
    }
    return store.receive(part.file());
  }

  /** Discards the files of senders that have been silent since {@code cutoff}. */
  public void expire(Instant cutoff) {
    unfinished.forEach(
        (transfer, file) -> {
          if (file.since().isBefore(cutoff) && unfinished.remove(transfer, file)) {
            file.copy().close();
          }
        });
  }

  @Override
  public void close() {
    threads.shutdown();
    expire(Instant.MAX);
  }
}
