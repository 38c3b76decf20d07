package io.stowage.worker.replica;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.FileId;
import io.stowage.protocol.link.FileTransferChunk;
import io.stowage.storage.store.LocalDataFileStore;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Receives replicas of files from other workers.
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
  private final Map<Long, IncomingReplica> unfinished = new ConcurrentHashMap<>();
  private final Semaphore writes = new Semaphore(MOST_WRITES, true);
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("replica-write").daemon().factory());

  private volatile Instant lastArrival = Instant.MIN;

  public ReplicaReceiver(LocalDataFileStore store, InstantSource clock) {
    this.store = store;
    this.clock = clock;
  }

  /** Writes a chunk, and returns once the files that it completes have been synced. */
  public void take(FileTransferChunk chunk) {
    Map<Long, IncomingReplica> replicas = new HashMap<>();
    chunk
        .parts()
        .forEach(part -> replicas.computeIfAbsent(part.stream(), _ -> awaitEarlierParts(part)));
    onWriteThread(() -> writeAndSync(chunk, replicas));
  }

  /** Returns once replicas that were made here have been synced. */
  void sync(List<FileId> computed) {
    onWriteThread(() -> store.sync(computed));
  }

  /** Syncs files that a task has written here. It waits for its turn however long that takes. */
  CompletableFuture<Void> syncOwn(List<FileId> written) {
    return CompletableFuture.runAsync(writes::acquireUninterruptibly, Thread::startVirtualThread)
        .thenRunAsync(() -> store.sync(written), threads)
        .whenComplete((_, _) -> writes.release());
  }

  /** When a replica, or a part of one, was last added to this worker. */
  Instant lastArrival() {
    return lastArrival;
  }

  private IncomingReplica awaitEarlierParts(FileTransferChunk.Part part) {
    Instant now = clock.instant();
    if (part.offset() == 0 && part.isLast()) {
      return new IncomingReplica(store, now);
    }
    IncomingReplica replica =
        unfinished.computeIfAbsent(
            part.stream(),
            _ -> {
              if (part.acknowledged() || unfinished.size() >= MAX_OPEN_FILES) {
                throw IncomingReplica.refusal(part);
              }
              return new IncomingReplica(store, now);
            });
    replica
        .turnOf(part, now)
        .completeOnTimeout(false, LONGEST_WAIT_SECONDS, TimeUnit.SECONDS)
        .join();
    return replica;
  }

  private void onWriteThread(Runnable write) {
    if (!awaitTurn()) {
      throw new StowageException(
          SqlState.IO_ERROR,
          "the disk does not finish its writes; check it, and restart the worker");
    }
    try {
      CompletableFuture.runAsync(write, threads).join();
      lastArrival = clock.instant();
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

  private void writeAndSync(FileTransferChunk chunk, Map<Long, IncomingReplica> replicas) {
    chunk
        .abandoned()
        .forEach(
            stream ->
                Optional.ofNullable(unfinished.remove(stream)).ifPresent(IncomingReplica::end));
    List<FileId> completed = new ArrayList<>();
    try {
      for (FileTransferChunk.Part part : chunk.parts()) {
        Objects.requireNonNull(replicas.get(part.stream())).write(part);
        if (part.isLast()) {
          completed.add(part.file());
          unfinished.remove(part.stream());
        }
      }
    } finally {
      // Also after a failure, since only synced files are ever collected as garbage.
      store.sync(completed);
    }
  }

  /** Discards the files of senders that have been silent since {@code cutoff}. */
  public void expire(Instant cutoff) {
    unfinished.forEach(
        (stream, replica) -> {
          if (replica.silentSince(cutoff) && unfinished.remove(stream, replica)) {
            replica.end();
          }
        });
  }

  @Override
  public void close() {
    threads.shutdown();
    expire(Instant.MAX);
  }
}
