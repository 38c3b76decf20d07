package io.stowage.catalog.job;

import io.stowage.model.stage.Counters;
import java.util.Optional;

/**
 * What a job cost: the measured columns of {@code system.jobs}.
 *
 * @param fallback why the job did not run with the planner that was asked for
 */
public record Figures(
    long queuedMs,
    long planningMs,
    long runningMs,
    Counters counters,
    long naiveBytes,
    long retryBytes,
    long resultBytes,
    int exchanges,
    int sorts,
    long outputRows,
    int replans,
    int retries,
    int workers,
    Optional<String> fallback) {
  public static final Figures NONE = ofOutput(0);

  /** For a job of which only the number of rows is still known. */
  public static Figures ofOutput(long rows) {
    return new Figures(0, 0, 0, Counters.ZERO, 0, 0, 0, 0, 0, rows, 0, 0, 0, Optional.empty());
  }
}
