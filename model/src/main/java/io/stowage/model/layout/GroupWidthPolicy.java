package io.stowage.model.layout;

/**
 * Chooses the width of a {@link ColocationGroup} from the bytes of its largest table, counted as in
 * {@code DataSize}. On 2,000 slices, a table of 50 MB gets 4 slices, one of 500 MB gets 8, one of
 * 10 GB gets 64, and one of 1 TB gets 512. A width then serves until its table is four times as
 * large. See journal/widths-that-pay.md for the measurements.
 *
 * @param narrowest the width of a group of tiny tables
 * @param clusterSlices the slices of the cluster, about one for each core
 * @param widest the width at which a group uses every copyset
 * @param isSmall whether the cluster is so small that every group lies on all its workers
 */
public record GroupWidthPolicy(int narrowest, int clusterSlices, int widest, boolean isSmall) {
  /** About 50 ms of a usual job's work. Its tasks and files cost 12 ms for each slice besides. */
  public static final long SLICE_BYTES = Long.getLong("stowage.placement.sliceBytes", 64 << 20);

  /**
   * On a cluster of up to so many cores, every group spans all workers. So no table ever has to
   * move to meet another, and groups differ only in how many slices they have on each worker.
   */
  private static final int MOST_UNDIVIDED_CORES =
      Integer.getInteger("stowage.placement.undividedCores", 32);

  private static final int NARROWEST = Integer.getInteger("stowage.placement.narrowest", 4);

  /**
   * For tables of some size, and on a small cluster. Fewer slices would save little more, and leave
   * a job that runs alone, or a busy group, too few cores.
   */
  private static final int NARROWEST_WITH_WORK = 2 * NARROWEST;

  /** In a group of up to this width, even the smallest tables are co-located with the others. */
  private static final int WIDTH_FOR_ANY_TABLE = 32;

  /**
   * An exchange makes a call for each pair of slices, and usually moves a few percent of a table's
   * bytes. With less than this for each pair, its calls would cost more than its rows.
   */
  private static final double BYTES_PER_PAIR_OF_SLICES = SLICE_BYTES / 16.0;

  /**
   * A wider group has only tables that fill at least one part in so many of each slice. Moving
   * fewer rows for a join takes less time than the slice's task and files.
   */
  private static final int MOST_SPARSE = 32;

  /** The files of subpartitions may be smaller by this much, which is 128 KB. */
  private static final int FILES_IN_SPARSEST_SLICE = 16;

  /** Slices that are filled to less than one part in so many are never split. */
  private static final int WORTH_WIDENING_AT_ONE_IN = 8;

  /**
   * A width is kept for tables of up to so many times the size that it was chosen for. Tables that
   * are loaded together then share a width, whichever of them comes first.
   */
  private static final int TOLERATED_GROWTH = 4;

  /** A table may turn out so much larger than its load expected, and still keep its width. */
  private static final double TOLERATED_ERROR = 1.5;

  /** Rows leave their group once they are expected to be this many times too much for it. */
  private static final int MOST_CROWDED = 16;

  /**
   * More slices than cores make no job faster. They spread a table over more copysets, and so its
   * repair over more links. That is worth their cost only once each slice has this many times
   * {@link #SLICE_BYTES}.
   */
  private static final int FULLNESS_BEYOND_CORES = 8;

  public static GroupWidthPolicy undivided(int slices) {
    return new GroupWidthPolicy(slices, slices, slices, true);
  }

  /** A cluster has fewer slices than cores if it has grown, and more if it has shrunk. */
  public static GroupWidthPolicy of(int workers, int cores, int slices, int copysets) {
    boolean isSmall = Math.max(cores, slices / 2) <= MOST_UNDIVIDED_CORES;
    return new GroupWidthPolicy(
        isSmall ? halvedWhileEven(slices, Math.max(1, workers)) : Math.min(NARROWEST, slices),
        slices,
        Math.max(slices, copysets),
        isSmall);
  }

  /** Halves the slices for as long as each worker keeps as even a share as it has. */
  private static int halvedWhileEven(int slices, int workers) {
    int unit = slices % workers == 0 ? workers : 1;
    int width = slices;
    while (width % (2 * unit) == 0 && width / 2 >= Math.max(workers, NARROWEST_WITH_WORK)) {
      width /= 2;
    }
    return width;
  }

  /** Whether each slice of a group of this width lies where the cluster's slices within it do. */
  public boolean spansCluster(int width) {
    return width >= clusterSlices || (isSmall && rounded(width) == width);
  }

  /** Whether groups can differ at all. */
  public boolean isDivided() {
    return narrowest < widest;
  }

  /** The width of a new group for a table of this size. */
  public int widthFor(double bytes) {
    int most = (int) Math.sqrt(bytes / BYTES_PER_PAIR_OF_SLICES);
    int least = bytes > 2 * SLICE_BYTES ? Math.max(narrowest, NARROWEST_WITH_WORK) : narrowest;
    int width = rounded(Math.max(least, Math.min(most, slicesFilledBy(bytes))));
    while (width < Math.min(most, slicesFilledBy(bytes / FULLNESS_BEYOND_CORES))) {
      width *= 2;
    }
    return Math.min(width, widest);
  }

  /**
   * The next power of two, or the cluster's slices if that is more than half of them. A small
   * cluster counts in multiples of its narrowest width instead.
   */
  public int rounded(int slices) {
    int unit = isSmall ? narrowest : 1;
    long width = unit * Long.highestOneBit(2L * Math.ceilDiv(slices, unit) - 1);
    return 2 * width > clusterSlices ? clusterSlices : (int) width;
  }

  /**
   * Whether a table of this size would gain enough from more slices to be rewritten. A tiny one
   * gains nothing, even where a new table would get more.
   */
  public boolean isTooNarrow(int width, double bytes) {
    return isTooNarrowForLoad(width, bytes / TOLERATED_ERROR);
  }

  private boolean isTooNarrowForLoad(int width, double bytes) {
    return slicesFilledBy(bytes * WORTH_WIDENING_AT_ONE_IN) > width
        && 2L * widthFor(bytes / TOLERATED_GROWTH) >= 3L * width;
  }

  /**
   * Whether a new table should be wider than its group. It costs little to leave behind tables that
   * are much smaller, so only then does it get more slices than it must have.
   *
   * @param largest the bytes of the group's largest table so far
   */
  public boolean widensGroup(int width, double bytes, double largest) {
    return isTooNarrowForLoad(
        width, bytes > TOLERATED_GROWTH * largest ? TOLERATED_GROWTH * bytes : bytes);
  }

  /** Whether a table of this size can have any say in the width of its group. */
  public boolean mattersForWidth(double bytes) {
    return widthFor(TOLERATED_GROWTH * bytes) > narrowest;
  }

  /** Whether a table of this size, even if it doubled, would be given fewer slices. */
  public boolean hasSlicesToSpare(int width, double bytes) {
    return 2L * width >= 3L * widthFor(2 * bytes);
  }

  /** Whether a table of this size is better moved for each join than kept in so many files. */
  public boolean isTooWide(int width, double bytes) {
    return isDivided()
        && width > Math.min(clusterSlices, WIDTH_FOR_ANY_TABLE)
        && slicesFilledBy(bytes * MOST_SPARSE) < width;
  }

  /**
   * Likewise, for a table that has a file for each of so many subpartitions in each slice. It may
   * always have the width that its own size calls for.
   */
  public boolean isTooWide(int width, double bytes, long subpartitions) {
    return isTooWide(width, bytes)
        || (hasSlicesToSpare(width, bytes)
            && isTooWide(
                width, bytes * FILES_IN_SPARSEST_SLICE / (double) Math.max(1, subpartitions)));
  }

  /** Whether so many bytes are too much for the width, even if they are a poor estimate. */
  public boolean overwhelms(int width, double bytes) {
    return isDivided() && isTooNarrowForLoad(width, bytes * TOLERATED_GROWTH / MOST_CROWDED);
  }

  private int slicesFilledBy(double bytes) {
    return (int) Math.min(widest, Math.ceil(bytes / (double) SLICE_BYTES));
  }
}
