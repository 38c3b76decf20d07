package io.stowage.coordinator.statement;

import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the slices of a new range table, so that tables whose bounds nest are co-located. */
final class RangeSliceChooser {
  /** How much more crowded, or how much finer, adopted slices may be than the table's own. */
  private static final int TOLERANCE = 2;

  private RangeSliceChooser() {}

  /**
   * The slices of a table with the same bounds; or else of the oldest table whose slices nest with
   * these bounds and spread them about as well; or else the bounds themselves.
   *
   * @param others the spreads of the tables with the same routing, oldest first
   * @param width how many tasks the cluster runs side by side
   */
  static Scheme choose(Scheme own, List<TablePartitioning.Partitioned> others, int width) {
    Stream<Scheme> twins =
        others.stream()
            .filter(other -> other.scheme().equals(own))
            .map(TablePartitioning.Partitioned::slices);
    return Stream.concat(twins, others.stream().map(TablePartitioning.Partitioned::slices))
        .filter(slices -> suits(slices, own, width))
        .findFirst()
        .orElse(own);
  }

  private static boolean suits(Scheme slices, Scheme own, int width) {
    if (slices.refines(own)) {
      // Finer slices spread the table further, but each of them costs a file.
      return slices.partitions() <= TOLERANCE * Math.max(own.partitions(), width);
    }
    if (!own.refines(slices) || slices.partitions() == 1) {
      return false;
    }
    long mostInOneSlice =
        IntStream.range(0, slices.partitions())
            .mapToLong(slice -> own.partitionsOf(slices.interval(slice)).count())
            .max()
            .orElseThrow();
    return mostInOneSlice <= (long) TOLERANCE * Math.ceilDiv(own.partitions(), width);
  }
}
