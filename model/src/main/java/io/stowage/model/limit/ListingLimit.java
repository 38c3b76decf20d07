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

  /**
   * An idle machine lists about so many in time. Up to here only a slow store has a query refused,
   * and never a coordinator that is busy or was paused.
   */
  private static final int FILES_OF_AN_IDLE_MACHINE = 140_000;

  /** As many as S3 lists in one answer. */
  private static final int PAGE = 1000;

  private static final Duration PLANNING_TIME = Duration.ofSeconds(3);

  /** The rest is left for planning the query. */
  private static final Duration LISTING_TIME = Duration.ofMillis(2500);

  private final LongSupplier nanos;
  private final long start;
  private final String advice;
  private long pages;
  private long pageStart;

  /** Load only ever adds to the time of a page, so the quickest shows the store's own pace. */
  private long quickestPage = Long.MAX_VALUE;

  /** Starts the clock. {@code advice} says how to name fewer files. */
  public ListingLimit(LongSupplier nanos, String advice) {
    this.nanos = nanos;
    this.start = nanos.getAsLong();
    this.advice = advice;
    this.pageStart = start;
  }

  /** Throws if listing must stop, after it has seen some files and kept some of those. */
  public void check(String table, long seen, int kept) {
    RowSizeAndCancellationGuard.checkCancelled();
    if (kept > MOST_FILES) {
      throw exceeded(
          "%s has more than %,d files that the query may need".formatted(table, MOST_FILES), "");
    }
    long now = nanos.getAsLong();
    if (seen / PAGE > pages) {
      quickestPage = Math.min(quickestPage, (now - pageStart) / (seen / PAGE - pages));
      pages = seen / PAGE;
      pageStart = now;
    }
    long spent = seen > FILES_OF_AN_IDLE_MACHINE ? now - start : pages * quickestPage;
    if (seen > ALWAYS_LISTED_FILES && spent > LISTING_TIME.toNanos()) {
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
