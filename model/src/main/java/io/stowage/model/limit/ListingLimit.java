package io.stowage.model.limit;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Bounds the files that planning lists for one external table, and the time that this takes. */
public final class ListingLimit {
  /** The clock for planning that may take any time. */
  public static final LongSupplier UNTIMED = () -> 0;

  /** Ends the advice for planning that would take too long. */
  public static final String OR_WAIT = "; to wait for it instead, add slow_planning => true";

  /** Each takes up to a kilobyte of the coordinator's memory while its job runs. */
  private static final int MOST_FILES = 500_000;

  /**
   * If so few are slow to list, that is the fault of the store or the machine, and not the query's.
   */
  private static final int ALWAYS_LISTED_FILES = 10_000;

  private static final Duration PLANNING_TIME = Duration.ofSeconds(3);

  /** The rest is left for planning the query. */
  private static final Duration LISTING_TIME = Duration.ofMillis(2500);

  private final LongSupplier nanos;
  private final long start;
  private final String advice;

  /** Starts the clock. {@code advice} says how to name fewer files. */
  public ListingLimit(LongSupplier nanos, String advice) {
    this.nanos = nanos;
    this.start = nanos.getAsLong();
    this.advice = advice;
  }

  /** Throws if listing must stop, after it has seen some files and kept some of those. */
  public void check(String table, long seen, int kept) {
    RowSizeAndCancellationGuard.checkCancelled();
    if (kept > MOST_FILES) {
      throw exceeded(
          "%s has more than %,d files that the query may need".formatted(table, MOST_FILES), "");
    }
    if (seen > ALWAYS_LISTED_FILES && nanos.getAsLong() - start > LISTING_TIME.toNanos()) {
      throw exceeded(
          "%s has more than %,d files, which cannot be planned in %d s"
              .formatted(table, seen - 1, PLANNING_TIME.toSeconds()),
          OR_WAIT);
    }
  }

  private StowageException exceeded(String problem, String moreAdvice) {
    return new StowageException(
        SqlState.PROGRAM_LIMIT_EXCEEDED, problem + "; " + advice + moreAdvice);
  }
}
