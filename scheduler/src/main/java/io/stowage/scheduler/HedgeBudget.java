package io.stowage.scheduler;

import java.time.Duration;

/**
 * Limits one attempt's hedges: the runs of tasks whose work may yet be had from a slow or silent
 * worker. They get an allowance, and a share of the workers' time that the attempt's other runs
 * have taken. Beyond that the attempt waits, until its other work has earned it more. A hedge is
 * charged its expected time when it starts, so that many cannot start on the same credit.
 */
final class HedgeBudget {
  private static final long ALLOWANCE_FOR_SLOW = Duration.ofSeconds(1).toNanos();
  private static final double SHARE_FOR_SLOW = 0.05;

  /** A pause late in a job hedges that worker's tasks of all stages, but seldom for long. */
  private static final long ALLOWANCE_FOR_SILENT = Duration.ofSeconds(30).toNanos();

  private static final double SHARE_FOR_SILENT = 0.1;

  private double needed;
  private double hedged;

  void started(Batch<?> batch) {
    batch.charged = batch.hedgedShare * batch.time();
    hedged += batch.charged;
  }

  void ended(Batch<?> batch, long taken) {
    // Otherwise slow workers would earn the credit for their own hedges.
    double typical = (double) taken * batch.agenda.pace();
    hedged += batch.hedgedShare * typical - batch.charged;
    needed += (1 - batch.hedgedShare) * typical;
  }

  boolean allowsForSlow() {
    return hedged <= ALLOWANCE_FOR_SLOW + SHARE_FOR_SLOW * needed;
  }

  boolean allowsForSilent() {
    return hedged <= ALLOWANCE_FOR_SILENT + SHARE_FOR_SILENT * needed;
  }
}
