package io.stowage.columns.codec;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;

/**
 * Which rows of a page are NULL, if some are and some are not. NULLs that are rare or come in long
 * runs are stored as the lengths of the runs, so that values move to their rows in bulk. Others are
 * stored as a flag for each row.
 */
final class NullRows {
  /** Runs are used if they have this many rows on average. */
  private static final int SHORTEST_MEAN_RUN = 12;

  /** Turns a flag into a boolean without a branch. */
  private static final boolean[] TRUTHS = {false, true};

  private final int rows;

  /** The number of runs, of values and of NULLs in turn; or zero if there are flags. */
  private final int runs;

  /** The runs' lengths, or the flags. */
  private final int[] stored;

  private final int values;

  /** Reads the NULLs of a page. */
  NullRows(int rows, PageInput in) {
    this.rows = rows;
    this.runs = in.readCount(rows);
    this.stored =
        runs == 0
            ? CodeSequenceCodec.read(rows, 1, in, in.scratch())
            : CodeSequenceCodec.read(runs, rows, in, in.scratch());
    if (runs > 0) {
      PageInput.within(sum(stored, runs, 1), rows, rows);
    }
    this.values =
        PageInput.within(runs == 0 ? rows - sum(stored, rows, 1) : sum(stored, runs, 2), 1, rows);
  }

  static void write(boolean[] nulls, int rows, PageOutput out) {
    int[] stored = out.scratch().ints(rows);
    stored[0] = 0;
    int runs = nulls[0] ? 1 : 0;
    int row = 0;
    while (row < rows && runs < rows / SHORTEST_MEAN_RUN) {
      int same = Arrays.mismatch(nulls, row, rows - 1, nulls, row + 1, rows);
      stored[runs] = same < 0 ? rows - row : same + 1;
      row += stored[runs++];
    }
    if (row < rows) {
      runs = 0;
      for (int i = 0; i < rows; i++) {
        stored[i] = nulls[i] ? 1 : 0;
      }
    }
    out.writeNumber(runs);
    CodeSequenceCodec.write(stored, runs == 0 ? rows : runs, out);
  }

  /** The number of rows that are not NULL. */
  int values() {
    return values;
  }

  /** The rows that are not NULL. */
  int[] presentRows(VectorArena scratch) {
    boolean[] nulls = scratch.flags(rows);
    spread(new int[values], scratch.ints(rows), nulls);
    int[] present = scratch.ints(rows);
    listPresent(nulls, rows, present);
    return present;
  }

  /** Lists the rows that are not NULL, and returns their number. */
  static int listPresent(boolean[] nulls, int rows, int[] present) {
    int count = 0;
    for (int row = 0; row < rows; row++) {
      present[count] = row;
      count += nulls[row] ? 0 : 1;
    }
    return count;
  }

  /** Moves the values to their rows. */
  Vector spread(Vector present, VectorArena arena) {
    if (present instanceof NumericVector numbers && numbers.isNarrow()) {
      return NumericVector.of(spread(numbers.unscaled(), arena), numbers.scale());
    }
    boolean[] nulls = arena.flags(rows);
    int[] spread = arena.ints(rows);
    if (present instanceof LongVector longs && longs.codes() != null) {
      spread(longs.codes(), spread, nulls);
      return LongVector.coded(
          spread, longs.base(), longs.step(), longs.maxCode(), nulls, rows, arena);
    }
    int[] positions = new int[values];
    for (int i = 0; i < positions.length; i++) {
      positions[i] = i;
    }
    spread(positions, spread, nulls);
    return present.gather(spread, rows, arena).withNulls(nulls);
  }

  /** A NULL gets zero, or some value's code. */
  private void spread(int[] codes, int[] into, boolean[] nulls) {
    if (runs == 0) {
      spreadByFlags(codes, values - 1, stored, into, nulls, rows);
      return;
    }
    Arrays.fill(into, 0, rows, 0);
    Arrays.fill(nulls, 0, rows, true);
    for (int run = 0, row = 0, next = 0; run < runs; row += stored[run++]) {
      if (run % 2 == 0) {
        System.arraycopy(codes, next, into, row, stored[run]);
        Arrays.fill(nulls, row, row + stored[run], false);
        next += stored[run];
      }
    }
  }

  private static void spreadByFlags(
      int[] codes, int last, int[] flags, int[] into, boolean[] nulls, int rows) {
    for (int row = 0, next = 0; row < rows; row++) {
      int flag = flags[row];
      nulls[row] = TRUTHS[flag & 1];
      into[row] = codes[Math.min(next, last)];
      next += 1 - flag;
    }
  }

  private static long sum(int[] numbers, int count, int stride) {
    long sum = 0;
    for (int i = 0; i < count; i += stride) {
      sum += numbers[i];
    }
    return sum;
  }
}
