package io.stowage.optimizer.cost;

/**
 * How many partitions an exchange gets. On 600 workers, 600 x 600 blocks of a few kilobytes would
 * cost more than the job, so a small exchange is narrowed.
 *
 * @param bytesPerPartition what one partition of a narrowed exchange should receive
 * @param fewest the narrowest hash exchange. Narrower ones would save little, and their outputs
 *     would no longer lie with the other tables of a small cluster.
 */
public record Widths(long bytesPerPartition, int fewest) {
  public static final Widths DEFAULT = new Widths(4 << 20, 32);

  /** A power of two, so that small changes in an estimate change nothing, or else every slice. */
  public int forRanges(double bytes, int slices) {
    double wanted = Math.ceil(bytes / bytesPerPartition);
    int width = 1;
    while (width < wanted && width < slices) {
      width *= 2;
    }
    return Math.min(width, slices);
  }

  public int forHashes(double bytes, int slices) {
    int width = Math.max(fewest, forRanges(bytes, slices));
    return 2 * width > slices ? slices : width;
  }
}
