package io.stowage.optimizer.cost;

/**
 * Chooses how many partitions an exchange gets. On 600 workers, sending 600 x 600 blocks of a few
 * kilobytes would cost more than the job itself, so a small exchange gets fewer partitions.
 *
 * @param bytesPerPartition how much one partition of a narrowed exchange should receive
 * @param fewest the fewest partitions of a hash exchange. Fewer would save little, and on a small
 *     cluster the output would no longer be co-located with other tables.
 */
public record ExchangeWidthPolicy(long bytesPerPartition, int fewest) {
  public static final ExchangeWidthPolicy DEFAULT = new ExchangeWidthPolicy(4 << 20, 32);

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
