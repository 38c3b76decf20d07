package io.stowage.catalog.table;

import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Decides which slices of a range table have grown too large.
 *
 * <p>For example, a table's slices have 90, 100, 110 and 450 thousand rows, because new dates all
 * fall into the last. A typical slice has 100 thousand, which is the target. The last has more than
 * twice that, and is cut into pieces of that size.
 *
 * @param targetRows how many rows each piece should get
 * @param oversized the numbers of the slices to cut, ascending
 */
public record RangeGrowthPolicy(long targetRows, List<Integer> oversized) {
  /** A smaller slice costs more in tasks and files than it saves. */
  private static final long FEWEST_ROWS = 1 << 14;

  /**
   * The target grows with the table once it has so many slices for each of the cluster's, so that a
   * table which started small does not end up with millions.
   */
  private static final int SLICES_PER_CLUSTER_SLICE = 4;

  private static final int OPEN_ENDED_LIMIT = 2;

  /** A slice between two bounds may be large by design, such as a busy month. */
  private static final int BOUNDED_LIMIT = 8;

  /** The partitioning of a table whose rows are routed by range bounds that have been chosen. */
  public static Optional<TablePartitioning.Partitioned> rangesOf(Table table) {
    return table.layout().partitioning() instanceof TablePartitioning.Partitioned routed
            && routed.scheme().routing() instanceof Routing.Range
            && !routed.scheme().isOpen()
        ? Optional.of(routed)
        : Optional.empty();
  }

  /** With the target that suits a range table, on a cluster of so many slices. */
  public static RangeGrowthPolicy of(TableManifest table, int clusterSlices) {
    long[] rows = rowsBySlice(table);
    long[] filled = Arrays.stream(rows).filter(count -> count > 0).sorted().toArray();
    long typical = filled.length < 2 ? 0 : filled[(filled.length - 2) / 2];
    long share =
        table.table().statistics().rows() / ((long) SLICES_PER_CLUSTER_SLICE * clusterSlices);
    long target = Math.max(FEWEST_ROWS, Math.max(typical, share));
    IntPredicate isOversized =
        slice ->
            (slice == 0 || slice == rows.length - 1)
                ? rows[slice] > OPEN_ENDED_LIMIT * target
                : filled.length > 2 && rows[slice] > BOUNDED_LIMIT * target;
    return new RangeGrowthPolicy(
        target, IntStream.range(0, rows.length).filter(isOversized).boxed().toList());
  }

  /** With a target that a user has given. It holds for all slices alike. */
  public static RangeGrowthPolicy withTarget(TableManifest table, long targetRows) {
    long[] rows = rowsBySlice(table);
    return new RangeGrowthPolicy(
        targetRows,
        IntStream.range(0, rows.length)
            .filter(slice -> rows[slice] > OPEN_ENDED_LIMIT * targetRows)
            .boxed()
            .toList());
  }

  /** A cheap test that rules out most tables without listing their files. */
  static boolean mayBeOversized(Table table) {
    return table.statistics().largestSliceRows() > OPEN_ENDED_LIMIT * FEWEST_ROWS;
  }

  private static long[] rowsBySlice(TableManifest table) {
    Scheme slices = rangesOf(table.table()).orElseThrow().slices();
    long[] rows = new long[slices.partitions()];
    for (DataFile file : table.files()) {
      rows[file.interval().from().map(slices::partitionOf).orElse(0)] += file.rows();
    }
    return rows;
  }
}
