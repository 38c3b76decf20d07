package io.stowage.bench.systems;

import java.util.Locale;

/**
 * The metrics that a system may report for a job. They mean the same as the columns of {@code
 * system.jobs}.
 */
public enum JobCostMetric {
  PLANNING_MS,
  SHUFFLED_BYTES,
  NAIVE_BYTES,
  WIRE_BYTES,
  /** The part of the wire bytes that workers delivered to themselves. */
  LOCAL_WIRE_BYTES,
  /** The part of Spark's wire bytes that was broadcast. Stowage does not tell the two apart. */
  BROADCAST_BYTES,
  REPLICA_BYTES,
  RETRY_BYTES,
  RETRIES,
  EXCHANGES,
  SORTS,
  SORTED_ROWS,
  SCANNED_ROWS,
  SPILLED_BYTES,
  /**
   * The processor time of all the system's processes while the job ran. The benchmark measures it,
   * and only for a job that runs alone.
   */
  PROCESS_CPU_MS;

  public String column() {
    return name().toLowerCase(Locale.ROOT);
  }
}
