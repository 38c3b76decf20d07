package io.stowage.execution.join;

import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;

/**
 * Which rows of one side a join returns without pairing them with a row of the other: none (inner
 * join), the matched ones (semi join), or the unmatched ones (outer and anti joins).
 */
enum UnpairedRowOutputMode {
  NONE,
  MATCHED,
  UNMATCHED;

  static UnpairedRowOutputMode of(JoinKind kind, JoinSide side) {
    if (kind.keepsUnmatched(side)) {
      return UNMATCHED;
    }
    return kind.tracksMatchesOf(side) ? MATCHED : NONE;
  }

  /** Writes the rows in a range that are returned, and says how many they are. */
  int choose(boolean[] matched, int from, int to, int[] chosen) {
    int count = 0;
    if (this != NONE) {
      int flip = this == UNMATCHED ? 1 : 0;
      for (int row = from; row < to; row++) {
        chosen[count] = row;
        count += (matched[row] ? 1 : 0) ^ flip;
      }
    }
    return count;
  }
}
