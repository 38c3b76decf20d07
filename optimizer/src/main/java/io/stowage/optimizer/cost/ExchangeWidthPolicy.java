package io.stowage.optimizer.cost;

/**
 * Chooses how many partitions an exchange gets. On 600 workers, sending 600 x 600 blocks of a few
 * kilobytes would cost more than the job itself, so a small exchange gets fewer partitions.
 *
 * @param bytesPerPartition how much one partition of a narrowed exchange should receive
 * @param fewest the fewest partitions of a hash exchange that a table may get its layout from. With
 *     fewer, that table would no longer be co-located with the others of a small group.
 * @param fewestInTransit the same for an exchange whose partitions end with the job
 */
public record ExchangeWidthPolicy(long bytesPerPartition, int fewest, int fewestInTransit) {
  /** The switch is described at {@code AdaptiveThresholds.BRIEF_WORK}. */
  public static final ExchangeWidthPolicy DEFAULT =
      new ExchangeWidthPolicy(4 << 20, 32, Boolean.getBoolean("stowage.spreadJobs") ? 32 : 1);

  private static final int MOST_JOIN_KEYS = 2;

  /** A receiver calls each sender, so beyond so many of those it should get more bytes. */
  private static final int USUAL_SENDERS = 32;

  /** With more times the usual bytes, the receiver's link would keep the job waiting. */
  private static final int MOST_FULLNESS = 8;

  public ExchangeWidthPolicy(long bytesPerPartition, int fewest) {
    this(bytesPerPartition, fewest, fewest);
  }

  /** For a job on so many slices, whose output gets no layout from its exchanges. */
  public ExchangeWidthPolicy inTransit(int slices) {
    return new ExchangeWidthPolicy(
        bytesPerPartition * Math.clamp(slices / USUAL_SENDERS, 1, MOST_FULLNESS), fewestInTransit);
  }

  /** For an exchange by so many keys. No later job is expected to join by more than two. */
  ExchangeWidthPolicy forKeys(int keys, int slices) {
    return keys > MOST_JOIN_KEYS && fewest != fewestInTransit ? inTransit(slices) : this;
  }

  /**
   * A power of two, so that small changes in an estimate change nothing, but at most the number of
   * slices.
   */
  public int forRanges(double bytes, int slices) {
    double wanted = Math.ceil(bytes / bytesPerPartition);
    int width = 1;
    while (width < wanted && width < slices) {
      width *= 2;
    }
    return Math.min(width, slices);
  }

  /** On a cluster of many groups, an exchange may be as narrow as the {@code narrowest} of them. */
  public int forHashes(double bytes, int slices, int narrowest) {
    int width = Math.max(Math.min(fewest, narrowest), forRanges(bytes, slices));
    return 2 * width > slices ? slices : width;
  }
}
