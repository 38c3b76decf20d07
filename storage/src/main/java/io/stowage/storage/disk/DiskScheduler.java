package io.stowage.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Reads ahead on one disk, in large requests and on threads of its own. The bytes are left in the
 * kernel's page cache, where the reader then finds them. So reading ahead takes none of a task's
 * memory, and a request that fails or is skipped costs only time.
 *
 * <p>While files are cached already, that would only add a copy and a change of threads. So the
 * scheduler starts at the second slow read, and rests again after a series of quick requests. A
 * single slow one among many says only that its thread had to wait for a core.
 */
final class DiskScheduler {
  static final int LARGEST_REQUEST_BYTES = 2 << 20;

  /** Enough to fill a solid-state disk, and few enough that a hard disk answers each soon. */
  private static final int REQUESTS_IN_FLIGHT = 4;

  private static final int MOST_WAITING_REQUESTS = 1024;
  private static final int QUICK_REQUESTS_BEFORE_RESTING = 16;

  /** A slow read counts if it follows another within this many quick ones. */
  private static final int QUICK_READS_TO_FORGET = 4;

  /** A read is slow if it takes longer than a short seek and a transfer at 500 MB/s. */
  private static final long SEEK_NANOS = 500_000;

  private static final long NANOS_PER_BYTE = 2;

  /** A reader waits no longer for a request, which may be queued behind others that hang. */
  private static final long PATIENCE_NANOS = 2_000_000_000L;

  private static final ThreadLocal<ByteBuffer> DISCARDED =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(LARGEST_REQUEST_BYTES));

  private final Executor threads =
      new ThreadPoolExecutor(
          REQUESTS_IN_FLIGHT,
          REQUESTS_IN_FLIGHT,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MOST_WAITING_REQUESTS),
          Thread.ofPlatform().name("read-ahead-", 0).daemon().factory(),
          new ThreadPoolExecutor.AbortPolicy());
  private final AtomicInteger requestsUntilRest = new AtomicInteger(QUICK_REQUESTS_BEFORE_RESTING);

  private final AtomicInteger readsUntilForgotten = new AtomicInteger();

  /** Whether a reader has run out of patience, and no request has ended since. */
  private volatile boolean stuck;

  private final DiskPace pace;

  DiskScheduler(DiskPace pace) {
    this.pace = pace;
  }

  boolean isReadingAhead() {
    return requestsUntilRest.get() > 0 && !stuck;
  }

  /** Queues a request. The result never fails, and completing it withdraws the request. */
  CompletableFuture<Boolean> submit(FileChannel file, ByteRange range) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    try {
      threads.execute(() -> serve(file, range, done));
    } catch (RejectedExecutionException _) {
      done.complete(false);
    }
    return done;
  }

  private void serve(FileChannel file, ByteRange range, CompletableFuture<Boolean> done) {
    try {
      if (!done.isDone()) {
        ByteBuffer buffer = DISCARDED.get().clear().limit((int) range.length());
        long start = System.nanoTime();
        pace.reads().time(() -> file.read(buffer, range.position()));
        if (!noteIfSlow(range.length(), System.nanoTime() - start)) {
          requestsUntilRest.decrementAndGet();
          noteQuick();
        }
      }
    } catch (IOException | OutOfMemoryError _) {
      // The reader meets any lasting error itself, and knows what it means for its file.
    } finally {
      stuck = false;
      done.complete(true);
    }
  }

  void await(CompletableFuture<Boolean> request) {
    if (!request.isDone() && !stuck) {
      DiskWaitObserver observer = DiskWaitObserver.current();
      observer.await(
          () -> {
            long start = System.nanoTime();
            if (!request.completeOnTimeout(false, PATIENCE_NANOS, TimeUnit.NANOSECONDS).join()) {
              giveUpUntilAThreadIsFree();
            }
            observer.waited(System.nanoTime() - start);
          });
    }
  }

  private void giveUpUntilAThreadIsFree() {
    stuck = true;
    try {
      threads.execute(() -> stuck = false);
    } catch (RejectedExecutionException _) {
      // Any of the queued requests does the same.
    }
  }

  /** Learns from a read that the current thread has made itself, and tells whether it was slow. */
  boolean noteOwnRead(long bytes, long nanos) {
    boolean slow = noteIfSlow(bytes, nanos);
    if (slow) {
      DiskWaitObserver.current().waited(nanos);
    } else if (!isReadingAhead()) {
      noteQuick();
    }
    return slow;
  }

  private void noteQuick() {
    if (readsUntilForgotten.get() > 0) {
      readsUntilForgotten.decrementAndGet();
    }
  }

  private boolean noteIfSlow(long bytes, long nanos) {
    boolean slow = nanos > SEEK_NANOS + bytes * NANOS_PER_BYTE;
    if (slow) {
      pace.noteMoved(bytes);
    }
    if (slow && readsUntilForgotten.getAndSet(QUICK_READS_TO_FORGET) > 0) {
      requestsUntilRest.set(QUICK_REQUESTS_BEFORE_RESTING);
    }
    return slow;
  }
}
