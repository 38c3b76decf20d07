package io.stowage.columns.route;

import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.RowOrder;
import io.stowage.columns.compare.SortKeyPrefixes;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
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
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Routes each row by the range that its keys are in. It searches by the first key's prefix, and
 * compares whole keys only on a tie.
 */
final class RangePartitionRouter implements PartitionRouter {
  /** With so many rows for each text of a dictionary, the texts are looked up instead. */
  private static final int ROWS_PER_ENTRY = 2;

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
    RowComparator[] byKey = new RowComparator[directions.size()];
    Arrays.setAll(
        byKey, c -> RowOrder.between(keys.column(c), bounds.column(c), directions.get(c)));
    if (first instanceof TextVector text
        && text.entries().count() <= text.size() / ROWS_PER_ENTRY) {
      return byEntry(text, byKey);
    }
    BoundPrefixes ofBounds = ofAnyKey;
    if (first instanceof NumericVector numbers && numbers.isNarrow()) {
      first = numbers.unscaled();
      ofBounds = byScale.computeIfAbsent(numbers.scale(), this::prefixesAt);
    }
    long[] prefixes = ofBounds.values;
    long[] rowPrefixes = firstKey.of(first);
    int[] partitions = ofBounds.index.countUpTo(rowPrefixes);
    for (int row = 0; row < partitions.length; row++) {
      int atMost = partitions[row];
      boolean tied = atMost > 0 && prefixes[atMost - 1] == rowPrefixes[row];
      partitions[row] = tied ? boundsReached(byKey, row, atMost) : atMost;
    }
    return partitions;
  }

  /** Each entry ties with a range of bounds, often none, and only those need the other keys. */
  private int[] byEntry(TextVector first, RowComparator[] byKey) {
    int entries = first.entries().count();
    RowComparator order =
        RowOrder.between(
            new TextVector(first.entries(), null, null, entries),
            bounds.column(0),
            directions.getFirst());
    int[] below = new int[entries];
    int[] upTo = new int[entries];
    Arrays.setAll(
        below, e -> firstNot(0, lengths.length, b -> lengths[b] == 0 || order.compare(e, b) > 0));
    Arrays.setAll(upTo, e -> firstNot(below[e], lengths.length, b -> order.compare(e, b) >= 0));
    int[] partitions = new int[first.size()];
    for (int row = 0; row < partitions.length; row++) {
      int entry = first.entry(row);
      if (first.isNull(row)) {
        partitions[row] = search(byKey, 0, row, 0, lengths.length);
      } else {
        partitions[row] =
            below[entry] == upTo[entry]
                ? below[entry]
                : search(byKey, 1, row, below[entry], upTo[entry]);
      }
    }
    return partitions;
  }

  private int boundsReached(RowComparator[] byKey, int row, int atMost) {
    return reaches(byKey, 0, row, atMost - 1) ? atMost : search(byKey, 0, row, 0, atMost - 1);
  }

  /** The first of these bounds that the row does not reach. They tie before {@code fromKey}. */
  private int search(RowComparator[] byKey, int fromKey, int row, int from, int to) {
    return firstNot(from, to, bound -> reaches(byKey, fromKey, row, bound));
  }

  private static int firstNot(int from, int to, IntPredicate holds) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (holds.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean reaches(RowComparator[] byKey, int fromKey, int row, int bound) {
    for (int c = fromKey; c < lengths[bound]; c++) {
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
