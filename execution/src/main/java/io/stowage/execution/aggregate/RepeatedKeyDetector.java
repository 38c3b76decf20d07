package io.stowage.execution.aggregate;

import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import java.util.Arrays;

/**
 * Finds out whether two rows of a segment may have equal keys, by their order or their 64-bit
 * hashes.
 */
final class RepeatedKeyDetector {
  /** The key that is tried first, since it ascended last time. */
  private int ascending;

  private long[] hashes = new long[0];

  /** A row plus one, or zero. The table is so sparse that most rows find their first slot free. */
  private char[] slots = new char[0];

  /** The marks are 1 at each segment's first row, and otherwise 0. */
  boolean mayRepeat(int[] marks, Batch keys) {
    int rows = keys.rows();
    for (int c = 0; c < keys.width(); c++) {
      if (ascendsWithin(marks, keys.column(ascending))) {
        return false;
      }
      ascending = (ascending + 1) % keys.width();
    }
    int[] segments = keys.arena().ints(rows);
    IntArrays.runningTotals(0, marks, rows, segments, 0);
    return mayRepeat(
        Batch.of(rows, LongVector.coded(segments, 0, 1, rows, null, rows, keys.arena()))
            .beside(keys));
  }

  /** Ids and times often ascend, although no layout says so. */
  private static boolean ascendsWithin(int[] marks, Vector key) {
    if (key.nulls() != null || !(key instanceof LongVector numbers)) {
      return false;
    }
    int[] codes = numbers.codes();
    int rows = key.size();
    for (int row = 1; row < rows; row++) {
      int rises =
          codes != null
              ? (codes[row - 1] - codes[row]) >>> 31
              : (numbers.get(row - 1) < numbers.get(row) ? 1 : 0);
      if ((rises | marks[row]) == 0) {
        return false;
      }
    }
    return true;
  }

  private boolean mayRepeat(Batch keys) {
    int rows = keys.rows();
    if (rows > Character.MAX_VALUE) {
      return true;
    }
    int mask = 16 * Integer.highestOneBit(rows) - 1;
    if (slots.length <= mask) {
      slots = new char[mask + 1];
      hashes = new long[2 * Integer.highestOneBit(rows)];
    }
    Arrays.fill(slots, 0, mask + 1, (char) 0);
    RowHashes.fill(keys, hashes);
    for (int row = 0; row < rows; row++) {
      int slot = (int) hashes[row] & mask;
      for (; slots[slot] != 0; slot = (slot + 1) & mask) {
        if (hashes[slots[slot] - 1] == hashes[row]) {
          return true;
        }
      }
      slots[slot] = (char) (row + 1);
    }
    return false;
  }
}
