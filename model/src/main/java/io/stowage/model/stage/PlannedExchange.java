package io.stowage.model.stage;

import io.stowage.model.plan.ExchangeKind;

/**
 * The exchange that a stage's output is planned for. Tasks arrange their rows for it, though a
 * later plan may still read them in any other way.
 *
 * @param grouped whether its reader groups the rows by hash, and so gains from fine buckets
 */
public record PlannedExchange(ExchangeKind.Repartition movement, boolean grouped) {
  /**
   * Task outputs may take a third of the memory, a few tasks run on each core, and a hash table is
   * larger than its rows.
   */
  private static final int SPLITS_PER_CORES_MEMORY = 6;

  /** How many bytes of rows one receiving task can join, group or sort without spilling. */
  public static long splitBytes(long workerMemory, int cores) {
    return Math.max(1, workerMemory / cores / SPLITS_PER_CORES_MEMORY);
  }
}
