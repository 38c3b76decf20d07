package io.stowage.coordinator.workload;

/**
 * How often something has happened, and how many bytes it involved. Time is counted in users' jobs
 * and not in seconds, so nothing grows old while the cluster is idle between two nights.
 *
 * @param first the number of the job in which it first happened
 * @param longestGap the most jobs from one occurrence to the next
 */
public record RecurrenceStatistics(long count, long bytes, long first, long last, long longestGap) {
  /** Nothing counts as stopped before this many jobs have run without it. */
  public static final long SHORTEST_IDLE_JOBS = 200;

  private static final int GAPS_UNTIL_IDLE = 4;

  /** Something that may happen from this job on, but has not happened yet. */
  public static RecurrenceStatistics startingAt(long job) {
    return new RecurrenceStatistics(0, 0, job, job, 0);
  }

  public RecurrenceStatistics plus(long job, long moreBytes) {
    return new RecurrenceStatistics(
        count + 1, bytes + moreBytes, first, job, Math.max(longestGap, job - last));
  }

  public RecurrenceStatistics withLongestGap(long gap) {
    return new RecurrenceStatistics(count, bytes, first, last, gap);
  }

  /** Both together. The longest gap is the longer of the two, which errs towards patience. */
  public RecurrenceStatistics merge(RecurrenceStatistics other) {
    return new RecurrenceStatistics(
        count + other.count,
        bytes + other.bytes,
        Math.min(first, other.first),
        Math.max(last, other.last),
        Math.max(longestGap, other.longestGap));
  }

  /**
   * Whether it seems to have stopped. Something that happened every 40 jobs has stopped after 200
   * jobs without it, but something that happened once in each night of 9,000 only after 36,000.
   */
  public boolean hasStopped(long now) {
    return now - last > Math.max(SHORTEST_IDLE_JOBS, GAPS_UNTIL_IDLE * longestGap);
  }

  /** The average since it began. A short burst is spread over a minimum number of jobs. */
  public double bytesPerJob(long now) {
    return (double) bytes / Math.max(SHORTEST_IDLE_JOBS, now - first);
  }
}
