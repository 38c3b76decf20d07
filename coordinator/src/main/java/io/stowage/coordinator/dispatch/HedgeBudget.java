package io.stowage.coordinator.dispatch;

import java.time.Duration;

/**
 * Limits one attempt's hedges: the runs of tasks whose work may yet be had from a slow or silent
 * worker. They get an allowance, and a share of the workers' time that the attempt's other runs
 * have taken. Beyond that the attempt waits, until its other work has earned it more.
 */
final class HedgeBudget {
  private static final Duration ALLOWANCE = Duration.ofSeconds(30);
  private static final int NEEDED_FOR_EACH_HEDGED = 10;

  /** If more than one worker in so many is silent, the fault is probably nearer the coordinator. */
  private static final int WORKERS_FOR_EACH_SILENT = 2;

  private long neededNanos;
  private long hedgedNanos;

  /** A batch's time is divided evenly among its tasks. */
  void charge(WorkerTaskBatch batch, long now) {
    long nanos = now - batch.startedAt();
    long hedged = Math.round(nanos * batch.hedgedShare());
    hedgedNanos += hedged;
    neededNanos += nanos - hedged;
  }

  boolean allowsMore(int silentWorkers, int workers) {
    return hedgedNanos <= ALLOWANCE.toNanos() + neededNanos / NEEDED_FOR_EACH_HEDGED
        && silentWorkers * WORKERS_FOR_EACH_SILENT <= workers;
  }
}
