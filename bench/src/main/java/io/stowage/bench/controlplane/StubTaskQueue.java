package io.stowage.bench.controlplane;

import io.stowage.protocol.link.NetworkLinkLoad;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.link.WorkerPace;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A stand-in's cores. Each task takes the core that is free first, in the order of arrival. A task
 * keeps its time even if it is cancelled.
 */
final class StubTaskQueue {
  /** Its heartbeats give the time of so many rows as that of a fixed piece of work. */
  private static final int REFERENCE_ROWS = 10_000;

  private final StubPace pace;
  private final LongSupplier nanoClock;
  private final PriorityQueue<Long> coresFreeAt = new PriorityQueue<>();
  private final PriorityQueue<Long> taskEnds = new PriorityQueue<>();

  StubTaskQueue(StubPace pace, LongSupplier nanoClock) {
    this.pace = pace;
    this.nanoClock = nanoClock;
    coresFreeAt.addAll(Collections.nCopies(pace.cores(), nanoClock.getAsLong()));
  }

  /** Gives the answer once tasks with so many rows have ended. */
  <T> CompletableFuture<T> run(List<Long> rows, Supplier<T> answer) {
    Duration delay = enqueue(rows);
    return delay.isZero()
        ? CompletableFuture.completedFuture(answer.get())
        : CompletableFuture.supplyAsync(
            answer, CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS));
  }

  /** Returns how long from now the caller hears that the last of these tasks has ended. */
  synchronized Duration enqueue(List<Long> rows) {
    long now = nanoClock.getAsLong();
    forgetEndedBy(now);
    long last = now;
    for (long ofTask : rows) {
      long end =
          Math.max(now, coresFreeAt.remove()) + Math.round((double) ofTask * pace.nanosPerRow());
      coresFreeAt.add(end);
      taskEnds.add(end);
      last = Math.max(last, end);
    }
    return pace.roundTrip().plusNanos(last - now);
  }

  synchronized WorkerLoad load() {
    forgetEndedBy(nanoClock.getAsLong());
    return new WorkerLoad(
            NetworkLinkLoad.IDLE,
            (double) taskEnds.size() / pace.cores(),
            !taskEnds.isEmpty(),
            false,
            List.of())
        .with(new WorkerPace(0, 0, REFERENCE_ROWS * pace.nanosPerRow() / 1e9, 0, 0));
  }

  private void forgetEndedBy(long now) {
    while (!taskEnds.isEmpty() && taskEnds.element() <= now) {
      taskEnds.remove();
    }
  }
}
