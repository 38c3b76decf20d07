package io.stowage.columns.compare;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.CodeRange;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.RowBitmap;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.SortDirection;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that a stream of batches is sorted, within each batch and from one to the next. */
public final class SortOrderVerifier {
  private final List<SortDirection> directions;
  private final VectorArena scratch = VectorArena.reusing();
  private @Nullable Batch lastRow;
  private int longestTie;

  public SortOrderVerifier(List<SortDirection> directions) {
    this.directions = List.copyOf(directions);
  }

  /** Whether these keys are sorted, and none comes before the last row seen so far. */
  public boolean accepts(Batch keys) {
    if (keys.rows() == 0) {
      return true;
    }
    boolean sorted = (lastRow == null || follows(lastRow, keys)) && isSorted(keys);
    scratch.recycle();
    lastRow = keys.slice(keys.rows() - 1, keys.rows()).compact();
    return sorted;
  }

  /** The memory of the last row's keys, which it keeps between batches. */
  public long retainedBytes() {
    return lastRow == null ? 0 : lastRow.retainedBytes();
  }

  /** The greatest number of leading keys in which two of the rows seen so far are equal. */
  public int longestTie() {
    return longestTie;
  }

  private boolean follows(Batch before, Batch keys) {
    for (int c = 0; c < directions.size(); c++) {
      int order =
          RowOrder.between(before.column(c), keys.column(c), directions.get(c)).compare(0, 0);
      if (order != 0) {
        return order < 0;
      }
      longestTie = Math.max(longestTie, c + 1);
    }
    return true;
  }

  /**
   * Checks one key at a time. Each row has a sign, which is zero while it ties with the row before,
   * and then says whether the first key in which they differ rises or falls.
   */
  private boolean isSorted(Batch keys) {
    int rows = keys.rows();
    int[] signs = scratch.ints(rows);
    int[] work = scratch.ints(rows + Byte.SIZE);
    Arrays.fill(signs, 0, rows, 0);
    signs[0] = 1;
    for (int c = 0; c < directions.size(); c++) {
      Vector key = NumericOrder.withoutCommonScale(keys.column(c));
      SortDirection direction = directions.get(c);
      int[] codes = NullMasks.ifAny(key.nulls(), rows) == null ? codesOf(key) : null;
      if (codes != null && key instanceof LongVector) {
        breakTies(signs, steps(codes, rows, direction.descending() ? -1 : 1, work), rows);
      } else {
        // Rows with the same entry of text stay tied, and need no comparison.
        int[] open = codes == null ? signs : stillOpen(signs, steps(codes, rows, 1, work), rows);
        int count = RowBitmap.within(open, rows, 0, 0).list(work);
        compare(key, direction, work, count, signs);
      }
      int least = CodeRange.of(signs, rows).least();
      if (least != 0) {
        return least > 0;
      }
      longestTie = Math.max(longestTie, c + 1);
    }
    return true;
  }

  private static int @Nullable [] codesOf(Vector key) {
    return switch (key) {
      case LongVector longs -> longs.codes();
      case TextVector text -> text.codes();
      default -> null;
    };
  }

  private static int[] steps(int[] codes, int rows, int factor, int[] steps) {
    System.arraycopy(codes, 0, steps, 1, rows - 1);
    for (int i = 0; i < rows; i++) {
      steps[i] = (codes[i] - steps[i]) * factor;
    }
    return steps;
  }

  /** No sign is negative yet. */
  private static void breakTies(int[] signs, int[] steps, int rows) {
    for (int i = 0; i < rows; i++) {
      signs[i] |= steps[i] & ((signs[i] - 1) >> 31);
    }
  }

  /** Replaces each step with zero if it is not zero and its row is tied, and else with more. */
  private static int[] stillOpen(int[] signs, int[] steps, int rows) {
    for (int i = 0; i < rows; i++) {
      steps[i] = signs[i] | (((steps[i] | -steps[i]) >>> 31) ^ 1);
    }
    return steps;
  }

  private static void compare(
      Vector key, SortDirection direction, int[] rows, int count, int[] signs) {
    if (key.nulls() == null && key instanceof LongVector longs) {
      long[] values = longs.values();
      int factor = direction.descending() ? -1 : 1;
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        signs[row] = factor * sign(values[row], values[row - 1]);
      }
      return;
    }
    RowComparator order = RowOrder.between(key, key, direction);
    for (int i = 0; i < count; i++) {
      signs[rows[i]] = order.compare(rows[i], rows[i] - 1);
    }
  }

  /** As {@link Long#compare}, without a branch. */
  private static int sign(long a, long b) {
    long difference = a - b;
    long less = (difference ^ ((a ^ b) & (difference ^ a))) >> 63;
    return (int) (less | (difference | -difference) >>> 63);
  }
}
