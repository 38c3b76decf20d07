package io.stowage.columns.route;

import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.RowOrder;
import io.stowage.columns.compare.SortKeyPrefixes;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Routes each row by the range that its keys are in. It searches by the first key's prefix, and
 * compares whole keys only on a tie.
 */
final class RangePartitionRouter implements PartitionRouter {
  private final List<SortDirection> directions;
  private final SortKeyPrefixes firstKey;

  /** One row for each bound, padded with NULLs beyond its length. */
  private final Batch bounds;

  private final int[] lengths;
  private final BoundPrefixes ofAnyKey;

  /** For NUMERICs of 64 bits and one scale, whose unscaled values are cheaper prefixes. */
  private final Map<Integer, BoundPrefixes> byScale = new ConcurrentHashMap<>();

  private static final class BoundPrefixes {
    final long[] values;
    final PartitionBoundIndex index;

    BoundPrefixes(long[] values) {
      this.values = values;
      this.index = new PartitionBoundIndex(values);
    }
  }

  RangePartitionRouter(Routing.Range routing, List<RoutingPoint> points) {
    List<DataType> types = routing.keyTypes();
    directions = routing.directions();
    firstKey = new SortKeyPrefixes(directions.getFirst());
    bounds = Batch.ofRows(types, points.stream().map(p -> padded(p, types.size())).toList());
    lengths = points.stream().mapToInt(point -> point.values().size()).toArray();
    ofAnyKey = prefixesOf(bounds.column(0));
  }

  private BoundPrefixes prefixesOf(Vector firstOfBounds) {
    long[] prefixes = firstKey.of(firstOfBounds);
    if (lengths[0] == 0) {
      prefixes[0] = Long.MIN_VALUE;
    }
    return new BoundPrefixes(prefixes);
  }

  /** A bound that has no unscaled value at the scale ties with its neighbour, which is harmless. */
  private BoundPrefixes prefixesAt(int scale) {
    NumericVector numbers = (NumericVector) bounds.column(0);
    return prefixesOf(
        LongVector.generate(numbers.size(), bound -> nearestUnscaled(numbers.number(bound), scale))
            .withNulls(numbers.nulls()));
  }

  private static long nearestUnscaled(Value number, int scale) {
    if (!(number instanceof Value.Exact(BigDecimal exact))) {
      return ((Value.Real) number).value() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    BigInteger unscaled = exact.setScale(scale, RoundingMode.FLOOR).unscaledValue();
    return unscaled.bitLength() < Long.SIZE
        ? unscaled.longValue()
        : unscaled.signum() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  @Override
  public int[] partitions(Batch keys) {
    Vector first = keys.column(0);
    BoundPrefixes ofBounds = ofAnyKey;
    if (first instanceof NumericVector numbers && numbers.isNarrow()) {
      first = numbers.unscaled();
      ofBounds = byScale.computeIfAbsent(numbers.scale(), this::prefixesAt);
    }
    long[] prefixes = ofBounds.values;
    long[] rowPrefixes = firstKey.of(first);
    int[] partitions = ofBounds.index.countUpTo(rowPrefixes);
    RowComparator[] byKey = new RowComparator[directions.size()];
    Arrays.setAll(
        byKey, c -> RowOrder.between(keys.column(c), bounds.column(c), directions.get(c)));
    for (int row = 0; row < partitions.length; row++) {
      int atMost = partitions[row];
      boolean tied = atMost > 0 && prefixes[atMost - 1] == rowPrefixes[row];
      partitions[row] = tied ? boundsReached(byKey, row, atMost) : atMost;
    }
    return partitions;
  }

  private int boundsReached(RowComparator[] byKey, int row, int atMost) {
    if (reaches(byKey, row, atMost - 1)) {
      return atMost;
    }
    int low = 0;
    int high = atMost - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (reaches(byKey, row, middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean reaches(RowComparator[] byKey, int row, int bound) {
    for (int c = 0; c < lengths[bound]; c++) {
      int order = byKey[c].compare(row, bound);
      if (order != 0) {
        return order > 0;
      }
    }
    return true;
  }

  private static List<Value> padded(RoutingPoint point, int width) {
    return Stream.concat(point.values().stream(), Stream.generate(() -> Value.NULL))
        .limit(width)
        .toList();
  }
}
