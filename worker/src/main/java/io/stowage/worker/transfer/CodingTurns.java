package io.stowage.worker.transfer;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lets only a few requests for rows be encoded at a time, those of small exchanges first. Requests
 * share their carrier threads with every other call. If the hundreds of a large exchange were all
 * runnable, a ping or a small job's task would wait behind them for seconds.
 */
public final class CodingTurns {
  /** Some turns are spent waiting for a disk. */
  private static final int TURNS_PER_CORE = 4;

  /** After this a request goes without a turn, since the others may be stuck on a failing disk. */
  private static final long LONGEST_WAIT_SECONDS = 10;

  private static final long SMALL_EXCHANGE_BYTES = 1 << 20;

  private record Waiter(int level, long arrival, CompletableFuture<Boolean> turn) {}

  private final Queue<Waiter> waiting =
      new PriorityQueue<>(
          Comparator.comparingInt(Waiter::level).thenComparingLong(Waiter::arrival));
  private int free;
  private long arrivals;

  CodingTurns(int cores) {
    free = TURNS_PER_CORE * cores;
  }

  /** Runs work for a job to which this worker has already sent so many bytes. */
  public <T> T run(long sentBytes, Supplier<T> work) {
    CompletableFuture<Boolean> turn =
        request(Long.SIZE - Long.numberOfLeadingZeros(sentBytes / SMALL_EXCHANGE_BYTES));
    boolean hasTurn = turn.completeOnTimeout(false, LONGEST_WAIT_SECONDS, TimeUnit.SECONDS).join();
    try {
      if (sentBytes >= SMALL_EXCHANGE_BYTES) {
        letOthersQueue();
      }
      return work.get();
    } finally {
      if (hasTurn) {
        passOn();
      }
    }
  }

  @SuppressWarnings("ThreadPriorityCheck")
  private static void letOthersQueue() {
    Thread.yield();
  }

  synchronized CompletableFuture<Boolean> request(int level) {
    if (free > 0) {
      free--;
      return CompletableFuture.completedFuture(true);
    }
    Waiter waiter = new Waiter(level, arrivals++, new CompletableFuture<>());
    waiting.add(waiter);
    return waiter.turn();
  }

  synchronized void passOn() {
    for (Waiter next = waiting.poll(); next != null; next = waiting.poll()) {
      if (next.turn().complete(true)) {
        return;
      }
    }
    free++;
  }
}
