package io.stowage.columns.route;

import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.RowOrder;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Routes each row by the range that its keys are in, one key after the other. A key's prefix
 * decides for most rows. Those that equal some bounds in it go on to the next key, among only those
 * bounds. Whole keys are compared only where equal prefixes do not prove equal values.
 */
final class RangePartitionRouter implements PartitionRouter {
  /** With so many rows for each text of a dictionary, the texts are looked up instead. */
  private static final int ROWS_PER_ENTRY = 2;

  private final List<SortDirection> directions;

  /** One row for each bound, padded with NULLs beyond its length. */
  private final Batch bounds;

  private final int[] lengths;
  private final BoundPrefixes[] prefixes;

  RangePartitionRouter(Routing.Range routing, List<RoutingPoint> points) {
    List<DataType> types = routing.keyTypes();
    directions = routing.directions();
    bounds = Batch.ofRows(types, points.stream().map(p -> padded(p, types.size())).toList());
    lengths = points.stream().mapToInt(point -> point.values().size()).toArray();
    prefixes = new BoundPrefixes[types.size()];
    Arrays.setAll(
        prefixes,
        k -> new BoundPrefixes(bounds.column(k), directions.get(k), bound -> lengths[bound] <= k));
  }

  @Override
  public int[] partitions(Batch keys, VectorArena arena) {
    Search search = new Search(keys, arena.ints(keys.rows()));
    if (keys.column(0) instanceof TextVector text
        && text.entries().count() <= text.size() / ROWS_PER_ENTRY
        && text.codes() != null) {
      search.startByEntry(text);
    } else {
      search.startByPrefix();
    }
    for (int key = 1; key < prefixes.length && search.ties > 0; key++) {
      search.narrow(key);
    }
    search.scratch.recycle();
    return search.reached;
  }

  /** The routing of one batch. */
  private final class Search {
    final VectorArena scratch = VectorArena.reusing();
    final Batch keys;
    final RowComparator[] byKey = new RowComparator[directions.size()];

    /** For each row, the bounds that it reaches, or equals in the keys so far. */
    final int[] reached;

    /** The rows that equal some bounds so far, and for each of them the first such bound. */
    final int[] tiedRows;

    final int[] firstTied;
    int ties;

    Search(Batch keys, int[] reached) {
      this.keys = keys;
      this.reached = reached;
      this.tiedRows = scratch.ints(keys.rows());
      this.firstTied = scratch.ints(keys.rows());
      Arrays.setAll(
          byKey, c -> RowOrder.between(keys.column(c), bounds.column(c), directions.get(c)));
    }

    void startByPrefix() {
      BoundPrefixes.Compared compared = prefixes[0].with(keys.column(0), scratch);
      long[] ofRows = compared.ofRows();
      long[] ofBounds = compared.ofBounds();
      compared.index().get().countUpTo(ofRows, keys.rows(), reached);
      int count = 0;
      for (int row = 0, rows = keys.rows(); row < rows; row++) {
        long difference = ofBounds[Math.max(reached[row] - 1, 0)] ^ ofRows[row];
        tiedRows[count] = row;
        count += 1 + (int) ((difference | -difference) >> 63);
      }
      boolean whole = keys.column(0) instanceof LongVector;
      for (int i = 0; i < count; i++) {
        int row = tiedRows[i];
        tie(0, row, firstNotBelow(ofBounds, ofRows[row], 0, reached[row]), whole, ofRows[row]);
      }
    }

    /** Each entry ties with a range of bounds, which is often empty. */
    void startByEntry(TextVector first) {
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
      int[] codes = Objects.requireNonNull(first.codes());
      boolean[] nulls = first.nulls();
      int count = 0;
      for (int row = 0, rows = keys.rows(); row < rows; row++) {
        int low = below[codes[row]];
        int high = upTo[codes[row]];
        reached[row] = high;
        tiedRows[count] = row;
        firstTied[count] = low;
        count += nulls != null && nulls[row] ? 0 : (low - high) >>> 31;
      }
      ties = count;
      for (int row = 0; nulls != null && row < keys.rows(); row++) {
        reached[row] = nulls[row] ? search(0, row, 0, lengths.length) : reached[row];
      }
    }

    void narrow(int key) {
      int count = ties;
      Vector values = keys.column(key).gather(tiedRows, count, scratch);
      BoundPrefixes.Compared compared = prefixes[key].with(values, scratch);
      long[] ofRows = compared.ofRows();
      long[] ofBounds = compared.ofBounds();
      ties = 0;
      for (int i = 0; i < count; i++) {
        int row = tiedRows[i];
        long prefix = ofRows[i];
        int end = reached[row];
        int low = firstNotBelow(ofBounds, prefix, firstTied[i], end);
        reached[row] = low;
        if (ofBounds[Math.min(low, end - 1)] == prefix) {
          reached[row] =
              prefix == Long.MAX_VALUE ? end : firstNotBelow(ofBounds, prefix + 1, low, end);
          tie(key, row, low, values instanceof LongVector, prefix);
        }
      }
    }

    /**
     * The least and the greatest prefix may also stand for a NULL, or for a bound that has ended.
     */
    private void tie(int key, int row, int first, boolean whole, long prefix) {
      if (whole && prefix != Long.MIN_VALUE && prefix != Long.MAX_VALUE) {
        tiedRows[ties] = row;
        firstTied[ties++] = first;
      } else if (!reaches(key, row, reached[row] - 1)) {
        reached[row] = search(key, row, first, reached[row] - 1);
      }
    }

    /** The first of these bounds that the row does not reach. They tie before {@code fromKey}. */
    private int search(int fromKey, int row, int from, int to) {
      return firstNot(from, to, bound -> reaches(fromKey, row, bound));
    }

    private boolean reaches(int fromKey, int row, int bound) {
      for (int c = fromKey; c < lengths[bound]; c++) {
        int order = byKey[c].compare(row, bound);
        if (order != 0) {
          return order > 0;
        }
      }
      return true;
    }
  }

  /** A binary search of a range that is not empty, without a branch on the values. */
  private static int firstNotBelow(long[] ascending, long value, int from, int to) {
    int low = from;
    for (int length = to - from; length > 1; length -= length >> 1) {
      low += (length >> 1) & -PartitionBoundIndex.isLess(ascending[low + (length >> 1)], value);
    }
    return low + PartitionBoundIndex.isLess(ascending[low], value);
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

  private static List<Value> padded(RoutingPoint point, int width) {
    return Stream.concat(point.values().stream(), Stream.generate(() -> Value.NULL))
        .limit(width)
        .toList();
  }
}
