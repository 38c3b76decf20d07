package io.stowage.execution.aggregate;

import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.Batch;
import java.util.Arrays;

/** Finds out whether two rows of a batch may have equal keys, by their 64-bit hashes. */
final class RepeatedKeyDetector {
  private long[] hashes = new long[0];

  /** A row plus one, or zero. The table is so sparse that most rows find their first slot free. */
  private char[] slots = new char[0];

  boolean mayRepeat(Batch keys) {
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
