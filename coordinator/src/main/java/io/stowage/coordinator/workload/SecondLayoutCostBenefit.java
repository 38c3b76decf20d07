package io.stowage.coordinator.workload;

import io.stowage.catalog.job.LayoutUsage;

/**
 * What a second layout has cost and saved. It outlives the layout, so that a build that did not pay
 * is remembered.
 *
 * @param buildBytes what its latest build shuffled
 * @param reads its reads since that build, and the bytes that they saved
 * @param remainderBytes what those reads took from newer files, since it was last refreshed
 * @param writtenAt the number of the users' job at which it was last built or refreshed
 * @param earlierUnpaidBuilds how many builds in a row, before the latest, saved less than they cost
 */
public record SecondLayoutCostBenefit(
    long buildBytes,
    RecurrenceStatistics reads,
    long remainderBytes,
    long writtenAt,
    int earlierUnpaidBuilds) {
  /** For a layout about which the history has nothing. */
  public static final SecondLayoutCostBenefit EMPTY =
      new SecondLayoutCostBenefit(0, RecurrenceStatistics.startingAt(0), 0, 0, 0);

  /**
   * A build sends its rows over the network twice: to their partitions, and to a second replica.
   */
  public static final int TRANSFERS_PER_BUILD = 2;

  /** How many builds in a row, up to and including the latest, have saved less than they cost. */
  public int unpaidBuilds() {
    return reads.bytes() < TRANSFERS_PER_BUILD * buildBytes ? earlierUnpaidBuilds + 1 : 0;
  }

  /** Whether there was a build, and it has saved what it cost. */
  public boolean hasPaid() {
    return buildBytes > 0 && unpaidBuilds() == 0;
  }

  SecondLayoutCostBenefit built(long now, long shuffledBytes) {
    return new SecondLayoutCostBenefit(
        shuffledBytes, RecurrenceStatistics.startingAt(now), 0, now, unpaidBuilds());
  }

  SecondLayoutCostBenefit refreshed(long now) {
    return new SecondLayoutCostBenefit(buildBytes, reads, 0, now, earlierUnpaidBuilds);
  }

  SecondLayoutCostBenefit read(long now, LayoutUsage.LayoutRead read) {
    return new SecondLayoutCostBenefit(
        buildBytes,
        reads.plus(now, read.savedBytes()),
        remainderBytes + read.remainderBytes(),
        writtenAt,
        earlierUnpaidBuilds);
  }
}
