package io.stowage.model.layout;

/**
 * Chooses the width of a {@link ColocationGroup} from the bytes of its largest table, counted as in
 * {@code DataSize}. On 1,000 slices, a table of 50 MB gets 4 slices, one of 1 GB gets 64, and one
 * of 5 GB gets all. See journal/placement-groups.md for the measurements.
 *
 * @param narrowest the width of a group of tiny tables
 * @param clusterSlices the slices of the cluster, about one for each core
 * @param widest the width at which a group uses every copyset
 */
public record GroupWidthPolicy(int narrowest, int clusterSlices, int widest) {
  /** About 50 ms of work, which is several times what a task costs by itself. */
  public static final long SLICE_BYTES = Long.getLong("stowage.placement.sliceBytes", 16 << 20);

  /**
   * A cluster of up to so many cores is one group. A task on each core costs little there, and no
   * table ever has to move to meet another.
   */
  private static final int MOST_UNDIVIDED_CORES =
      Integer.getInteger("stowage.placement.undividedCores", 32);

  private static final int NARROWEST = Integer.getInteger("stowage.placement.narrowest", 4);

  /** In a group of up to this width, even the smallest tables are co-located with the others. */
  private static final int WIDTH_FOR_ANY_TABLE = 128;

  /** A wider group has only tables that fill at least one part in so many of each slice. */
  private static final int MOST_SPARSE = 128;

  /** Slices that are filled to less than one part in so many are never split. */
  private static final int WORTH_WIDENING_AT_ONE_IN = 4;

  /** Rows leave their group once they are expected to be this many times too much for it. */
  private static final int MOST_CROWDED = 16;

  /**
   * More slices than cores make no job faster. They spread a table over more copysets, and so its
   * repair over more links. That is worth their cost only once each slice has this many times
   * {@link #SLICE_BYTES}.
   */
  private static final int FULLNESS_BEYOND_CORES = 32;

  public static GroupWidthPolicy undivided(int slices) {
    return new GroupWidthPolicy(slices, slices, slices);
  }

  /** A cluster has fewer slices than cores if it has grown, and more if it has shrunk. */
  public static GroupWidthPolicy of(int cores, int slices, int copysets) {
    boolean isSmall = Math.max(cores, slices / 2) <= MOST_UNDIVIDED_CORES;
    return new GroupWidthPolicy(
        isSmall ? slices : Math.min(NARROWEST, slices), slices, Math.max(slices, copysets));
  }

  /** Whether groups can differ at all. */
  public boolean isDivided() {
    return narrowest < widest;
  }

  /** The width of a new group for a table of this size. */
  public int widthFor(double bytes) {
    int width = rounded(Math.max(narrowest, slicesFilledBy(bytes)));
    while (width < slicesFilledBy(bytes / FULLNESS_BEYOND_CORES)) {
      width *= 2;
    }
    return Math.min(width, widest);
  }

  /** The next power of two, or the cluster's slices if that is more than half of them. */
  public int rounded(int slices) {
    long width = Long.highestOneBit(2L * slices - 1);
    return 2 * width > clusterSlices ? clusterSlices : (int) width;
  }

  /**
   * Whether a table of this size would gain enough from more slices to be rewritten. A tiny one
   * gains nothing, even where a new table would get more.
   */
  public boolean isTooNarrow(int width, double bytes) {
    return slicesFilledBy(bytes * WORTH_WIDENING_AT_ONE_IN) > width
        && 2L * widthFor(bytes) >= 3L * width;
  }

  /** Whether a table of this size is better moved for each join than kept in so many files. */
  public boolean isTooWide(int width, double bytes) {
    return isDivided()
        && width > Math.min(clusterSlices, WIDTH_FOR_ANY_TABLE)
        && slicesFilledBy(bytes * MOST_SPARSE) < width;
  }

  /** Whether so many bytes are too much for the width, even if they are a poor estimate. */
  public boolean overwhelms(int width, double bytes) {
    return isDivided() && isTooNarrow(width, bytes / MOST_CROWDED);
  }

  private int slicesFilledBy(double bytes) {
    return (int) Math.min(widest, Math.ceil(bytes / (double) SLICE_BYTES));
  }
}
