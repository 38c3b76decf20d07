package io.stowage.columns.expression;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Operations on selection vectors, which are ascending row numbers at the start of an array. */
public final class SelectionVectors {
  private static final int[] COUNTING = IntStream.range(0, 4 * Batch.TARGET_ROWS).toArray();

  private SelectionVectors() {}

  /** Selects every row. The array is shared, so the caller must not write to it. */
  public static int[] all(int count) {
    return count <= COUNTING.length ? COUNTING : IntStream.range(0, count).toArray();
  }

  /** Selects every row, in a new array that the caller may change. */
  static int[] copyOfAll(int count, VectorArena arena) {
    return arena.copyOf(all(count), 0, count);
  }

  /**
   * Writes the selection minus the removed rows, possibly in place, and returns how many rows
   * remain.
   */
  static int subtract(int[] rows, int count, int[] removed, int removedCount, int[] remaining) {
    if (count == removedCount) {
      return 0;
    }
    boolean[] gone = new boolean[rows[count - 1] + 1];
    for (int i = 0; i < removedCount; i++) {
      gone[removed[i]] = true;
    }
    int left = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      remaining[left] = row;
      left += gone[row] ? 0 : 1;
    }
    return left;
  }

  /** Whether so many rows are selected that a loop over all, on the vector units, is quicker. */
  static boolean isDense(int count, int size) {
    return count > size / 4;
  }

  /** 1 if the row is not NULL, and otherwise 0. */
  static int present(boolean @Nullable [] nulls, int row) {
    return nulls == null ? 1 : 1 - (nulls[row] ? 1 : 0);
  }

  /** A BOOLEAN that is true at these rows. */
  static LongVector toTruths(int[] rows, int count, int size, VectorArena arena) {
    int[] truths = arena.ints(size);
    Arrays.fill(truths, 0, size, 0);
    for (int i = 0; i < count; i++) {
      truths[rows[i]] = 1;
    }
    return LongVector.truths(truths, null, size, arena);
  }

  /**
   * Writes those of the first {@code count} rows for which a BOOLEAN has the wanted value, possibly
   * in place, and returns their number. The value of {@code rows[i]} is at {@code positions[i]}.
   */
  @SuppressWarnings("ReferenceEquality")
  static int where(
      LongVector truths, boolean wanted, int[] positions, int[] rows, int count, int[] kept) {
    boolean[] nulls = truths.nulls();
    if (truths.isConstant() && (truths.min() == 1) != wanted) {
      return 0;
    }
    if (truths.isConstant() && nulls == null) {
      System.arraycopy(rows, 0, kept, 0, count);
      return count;
    }
    int[] values = truths.ints();
    if (nulls == null && (positions == rows || rows[count - 1] == count - 1)) {
      return where(values, wanted, rows, count, kept);
    }
    int flip = wanted ? 0 : 1;
    int passed = 0;
    for (int i = 0; i < count; i++) {
      int position = positions[i];
      kept[passed] = rows[i];
      passed += (values[position] ^ flip) & present(nulls, position);
    }
    return passed;
  }

  /** Likewise, where each row has a zero or a one at its own position. */
  static int where(int[] bits, boolean wanted, int[] rows, int count, int[] kept) {
    if (wanted && rows[count - 1] == count - 1) {
      return IntArrays.positionsOfOnes(bits, count, kept);
    }
    int flip = wanted ? 0 : 1;
    int passed = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      kept[passed] = row;
      passed += bits[row] ^ flip;
    }
    return passed;
  }
}
