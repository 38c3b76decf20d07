package io.stowage.columns.compare;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Marks the rows of a batch whose keys differ from those of the row before. NULL equals NULL.
 *
 * <p>A column is compared with a copy of itself that is one row behind. The compiler runs that loop
 * on the processor's vector units, but not one that reads two positions of an array.
 */
final class KeyChangeMarker {
  private final VectorArena scratch = VectorArena.reusing();
  private int[] behind = new int[0];
  private int[] candidates = new int[0];
  private int[] marksOfCandidates = new int[0];

  /** Sets a row's mark from 0 to 1 if its keys change. That of row 0 stays as it is. */
  @SuppressWarnings("ReferenceEquality")
  void mark(Batch keys, int[] marks) {
    int[] known = null;
    int count = 0;
    Batch atCandidates = keys;
    for (int c = 0; c < keys.width() && keys.rows() > 1; c++) {
      int[] sourceRows = keys.width() > 2 ? keys.repeatedSourceRows(c) : null;
      if (sourceRows == null) {
        mark(keys.column(c), marks);
        continue;
      }
      if (sourceRows != known) {
        spread(count, marks);
        known = sourceRows;
        count = findCandidates(sourceRows, keys.rows());
        atCandidates = keys.select(candidates, count);
      }
      mark(atCandidates.column(c), marksOfCandidates);
    }
    spread(count, marks);
  }

  /** Lists the rows that come from another source row than the one before: only they can differ. */
  private int findCandidates(int[] sourceRows, int size) {
    if (candidates.length <= size) {
      candidates = new int[size + size / 4 + 1];
      marksOfCandidates = new int[candidates.length];
    }
    int[] found = candidates;
    int count = 1;
    for (int row = 1; row < size; row++) {
      found[count] = row;
      count += isNonZero(sourceRows[row] ^ sourceRows[row - 1]);
    }
    Arrays.fill(marksOfCandidates, 0, count, 0);
    return count;
  }

  private void spread(int count, int[] marks) {
    for (int i = 0; i < count; i++) {
      marks[candidates[i]] |= marksOfCandidates[i];
    }
  }

  private void mark(Vector column, int[] marks) {
    Vector key = NumericOrder.withoutCommonScale(column);
    int size = key.size();
    if (key instanceof LongVector longs && longs.codes() != null) {
      mark(longs.codes(), key.nulls(), size, marks);
    } else if (key instanceof TextVector text
        && text.entries().isDistinct()
        && text.codes() != null) {
      mark(text.codes(), key.nulls(), size, marks);
    } else if (key.nulls() == null && key instanceof LongVector longs) {
      mark(longs.values(), size, marks);
    } else if (key.nulls() == null && key instanceof TextVector text) {
      mark(text, marks);
    } else {
      for (int row = 1; row < size; row++) {
        marks[row] = marks[row] == 0 && KeyEquality.equal(key, row, key, row - 1) ? 0 : 1;
      }
    }
  }

  private void mark(int[] codes, boolean @Nullable [] nulls, int size, int[] marks) {
    if (nulls != null) {
      int before = nulls[0] ? -1 : codes[0];
      for (int row = 1; row < size; row++) {
        int code = codes[row] | -(nulls[row] ? 1 : 0);
        marks[row] |= isNonZero(code ^ before);
        before = code;
      }
      return;
    }
    if (behind.length < size) {
      behind = new int[size + size / 4];
    }
    int[] before = behind;
    before[0] = codes[0];
    System.arraycopy(codes, 0, before, 1, size - 1);
    for (int row = 0; row < size; row++) {
      marks[row] |= isNonZero(codes[row] ^ before[row]);
    }
  }

  private static void mark(long[] values, int size, int[] marks) {
    for (int row = 1; row < size; row++) {
      long difference = values[row] ^ values[row - 1];
      marks[row] |= (int) ((difference | -difference) >>> 63);
    }
  }

  /**
   * Compares each row's length and first word before the rest. Sorted text may lie anywhere in
   * memory, and without branches the processor waits for many rows at once.
   */
  private void mark(TextVector text, int[] marks) {
    int size = text.size();
    int[] starts = scratch.ints(size);
    int[] ends = scratch.ints(size);
    for (int row = 0; row < size; row++) {
      starts[row] = text.start(row);
      ends[row] = text.end(row);
    }
    byte[] bytes = text.bytes();
    long[] heads = scratch.longs(size);
    for (int row = 0; row < size; row++) {
      heads[row] = ValueComparators.head(bytes, starts[row], ends[row]);
    }
    int[] undecided = scratch.ints(size);
    int count = 0;
    for (int row = 1; row < size; row++) {
      int length = ends[row] - starts[row];
      long difference =
          (heads[row] ^ heads[row - 1]) | (length ^ (ends[row - 1] - starts[row - 1]));
      marks[row] |= (int) ((difference | -difference) >>> 63);
      undecided[count] = row;
      count +=
          ((Long.BYTES - length) >>> 31) & ~marks[row] & isNonZero(starts[row] ^ starts[row - 1]);
    }
    for (int i = 0; i < count; i++) {
      int row = undecided[i];
      marks[row] =
          ValueComparators.equal(
                  bytes, starts[row], ends[row], bytes, starts[row - 1], ends[row - 1])
              ? 0
              : 1;
    }
    scratch.recycle();
  }

  private static int isNonZero(int number) {
    return (number | -number) >>> 31;
  }
}
