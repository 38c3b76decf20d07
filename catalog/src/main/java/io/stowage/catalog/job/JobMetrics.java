package io.stowage.catalog.job;

import io.stowage.model.stage.TaskCounters;
import java.util.Optional;

/**
 * What a job cost: the measured columns of {@code system.jobs}.
 *
 * @param reusedRows those of the output rows that were kept from the job's last run
 * @param fallback why the job did not run with the planner that was asked for
 * @param group the id of the co-location group that it ran in, or zero
 */
public record JobMetrics(
    long queuedMs,
    long planningMs,
    long runningMs,
    TaskCounters counters,
    long naiveBytes,
    long retryBytes,
    long resultBytes,
    int exchanges,
    int sorts,
    long outputRows,
    long reusedRows,
    int replans,
    int retries,
    int workers,
    Optional<String> fallback,
    Optional<LayoutUsage> layoutUsage,
    long group) {
  public static final JobMetrics NONE = ofOutput(0);

  /** For a job of which only the number of rows is still known. */
  public static JobMetrics ofOutput(long rows) {
    return ofLocalWork(TaskCounters.ZERO, rows, 0, 0);
  }

  /** For tasks that neither exchange nor sort rows. */
  public static JobMetrics ofLocalWork(TaskCounters counters, long rows, int retries, int workers) {
    return ofUnplannedWork(counters, rows, retries, workers);
  }

  /** For stages that every planner runs alike, so that the naive plan shuffles what they do. */
  public static JobMetrics ofNaiveExchange(TaskCounters counters, long rows) {
    return ofUnplannedWork(counters, rows, 0, 0);
  }

  private static JobMetrics ofUnplannedWork(
      TaskCounters counters, long rows, int retries, int workers) {
    return new JobMetrics(
        0,
        0,
        0,
        counters,
        counters.shuffledBytes(),
        0,
        0,
        counters.shuffledBytes() > 0 ? 1 : 0,
        0,
        rows,
        0,
        0,
        retries,
        workers,
        Optional.empty(),
        Optional.empty(),
        0);
  }
}
