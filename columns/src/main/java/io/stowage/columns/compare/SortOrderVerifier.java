package io.stowage.columns.compare;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.SortDirection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that a stream of batches is sorted, within each batch and from one to the next. */
public final class SortOrderVerifier {
  private final RowOrder order;
  private @Nullable Batch lastRow;
  private int[] tied = new int[0];
  private int longestTie;

  public SortOrderVerifier(List<SortDirection> directions) {
    order = new RowOrder(directions);
  }

  /** Whether these keys are sorted, and none comes before the last row seen so far. */
  public boolean accepts(Batch keys) {
    if (keys.rows() == 0) {
      return true;
    }
    boolean follows = lastRow == null || isSorted(Batch.concat(List.of(lastRow, keys.slice(0, 1))));
    lastRow = keys.slice(keys.rows() - 1, keys.rows()).compact();
    return follows && isSorted(keys);
  }

  /** The memory of the last row's keys, which it keeps between batches. */
  public long retainedBytes() {
    return lastRow == null ? 0 : lastRow.retainedBytes();
  }

  /** The greatest number of leading keys in which two of the rows seen so far are equal. */
  public int longestTie() {
    return longestTie;
  }

  /**
   * Checks one key at a time. Each key is checked only for the rows that tie with their predecessor
   * on all earlier keys.
   */
  private boolean isSorted(Batch keys) {
    int count = keys.rows() - 1;
    if (tied.length < count) {
      tied = new int[count];
    }
    for (int i = 0; i < count; i++) {
      tied[i] = i + 1;
    }
    for (int c = 0; c < order.directions().size() && count > 0; c++) {
      Vector key = NumericOrder.withoutCommonScale(keys.column(c));
      SortDirection direction = order.directions().get(c);
      count =
          key.nulls() == null && key instanceof LongVector longs
              ? keepTies(longs.values(), direction.descending() ? -1 : 0, count)
              : keepTies(RowOrder.between(key, key, direction), count);
      longestTie = Math.max(longestTie, count > 0 ? c + 1 : 0);
    }
    return count >= 0;
  }

  /** Returns the number of ties left, or -1 if a row is out of order. */
  private int keepTies(RowComparator key, int count) {
    int kept = 0;
    for (int t = 0; t < count; t++) {
      int row = tied[t];
      int sign = key.compare(row - 1, row);
      if (sign > 0) {
        return -1;
      }
      tied[kept] = row;
      kept += sign == 0 ? 1 : 0;
    }
    return kept;
  }

  /**
   * A faster variant for longs, without a call for each row. A {@code flip} of all ones reverses
   * the order.
   */
  private int keepTies(long[] values, long flip, int count) {
    int[] rows = tied;
    int kept = 0;
    for (int t = 0; t < count; t++) {
      int row = rows[t];
      long before = values[row - 1] ^ flip;
      long here = values[row] ^ flip;
      if (before > here) {
        return -1;
      }
      rows[kept] = row;
      kept += before == here ? 1 : 0;
    }
    return kept;
  }
}
