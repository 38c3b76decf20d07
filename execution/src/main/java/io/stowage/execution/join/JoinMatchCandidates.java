package io.stowage.execution.join;

import io.stowage.execution.hash.JoinKeyIndex;
import org.jspecify.annotations.Nullable;

/**
 * For each row of a probe batch, the range of adjacent build rows that has the same key. The arrays
 * are reused for every batch.
 */
final class JoinMatchCandidates {
  static final int NONE = JoinKeyIndex.ABSENT;

  /** The first build row, or {@link #NONE}. */
  int[] first = new int[0];

  /** How many there are. Not filled in if {@link #atMostOne}. */
  int[] count = new int[0];

  boolean atMostOne;

  void reserve(int rows) {
    if (first.length < rows) {
      first = new int[rows];
      count = new int[rows];
    }
  }

  /**
   * Moves the entries at the start of the arrays to the rows from {@code from} up to {@code to}.
   */
  void moveTo(int from, int to) {
    System.arraycopy(first, 0, first, from, to - from);
    System.arraycopy(count, 0, count, from, to - from);
  }

  void removeUnmatchable(boolean @Nullable [] unmatchable, int from, int to) {
    if (unmatchable != null) {
      for (int row = from; row < to; row++) {
        int struck = unmatchable[row] ? -1 : 0;
        first[row] |= struck;
        count[row] &= ~struck;
      }
    }
  }
}
