package io.stowage.coordinator.layouts;

/**
 * How large one copy of all automatic layouts may be.
 *
 * <p>The limit is a share of all tables, so it rises and falls as jobs write their outputs and drop
 * them again. A layout that fits only at such a peak would be dropped a moment later, or push
 * another one out. So a build must fit the lowest limit that has been seen lately.
 *
 * @param limit what the layouts must fit now
 * @param lowestLimit what they must still fit after a build
 */
public record LayoutBudget(long limit, long lowestLimit) {
  /** Remembers the lowest limit of the latest jobs, in two halves so that it needs no list. */
  public static final class Tracker {
    private static final long JOBS_PER_HALF = 500;

    private long currentHalf;
    private long lowestInCurrent = Long.MAX_VALUE;
    private long lowestInPrevious = Long.MAX_VALUE;

    /** Notes the limit as it is after this many of the users' jobs. */
    public LayoutBudget observe(long jobs, long limit) {
      long half = jobs / JOBS_PER_HALF;
      if (half != currentHalf) {
        lowestInPrevious = lowestInCurrent;
        lowestInCurrent = Long.MAX_VALUE;
        currentHalf = half;
      }
      lowestInCurrent = Math.min(lowestInCurrent, limit);
      return new LayoutBudget(limit, Math.min(lowestInCurrent, lowestInPrevious));
    }
  }

  /** A limit that has not changed lately. */
  public static LayoutBudget steady(long limit) {
    return new LayoutBudget(limit, limit);
  }
}
