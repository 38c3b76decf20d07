package io.stowage.columns.expression;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;

/**
 * Tests longs against a constant by arithmetic alone. The JIT compiler may turn a conditional
 * expression into a branch, which a filter on unsorted data mispredicts.
 *
 * <p>A value is in the range if its distance from {@code least} is from 0 to {@code span}, so that
 * neither the distance nor {@code span} minus it has its sign bit set.
 *
 * @param span -1 for an empty range
 * @param passesInside 1 if the values in the range pass, and 0 if all the others do
 */
record BranchlessRangePredicate(long least, long span, int passesInside) {
  /** The values from {@code least} to {@code most}, or those outside. */
  static BranchlessRangePredicate of(long least, long most, boolean outside) {
    if (most - least >= 0) {
      return new BranchlessRangePredicate(least, most - least, outside ? 0 : 1);
    }
    // Of more than half of all longs, the others are taken instead. They wrap around, and may be
    // none.
    long others = least - most - 1;
    return new BranchlessRangePredicate(most + 1, others - 1, outside ? 1 : 0);
  }

  /** A BOOLEAN for each value. */
  Vector test(LongVector vector) {
    long[] values = vector.values();
    long[] truths = new long[vector.size()];
    for (int row = 0; row < truths.length; row++) {
      truths[row] = passes(values[row]);
    }
    return new LongVector(truths, vector.nulls(), truths.length);
  }

  /**
   * As {@link PredicateEvaluator#select}, where the value of {@code rows[i]} is at {@code
   * positions[i]}.
   */
  int select(LongVector vector, int[] positions, int[] rows, int count, int[] kept) {
    long[] values = vector.values();
    boolean[] nulls = vector.nulls();
    if (nulls == null && count == vector.size() && rows[count - 1] == count - 1) {
      return selectOfAll(values, count, kept);
    }
    int passed = 0;
    for (int i = 0; i < count; i++) {
      int position = positions[i];
      kept[passed] = rows[i];
      passed += (int) passes(values[position]) & SelectionVectors.present(nulls, position);
    }
    return passed;
  }

  private int selectOfAll(long[] values, int count, int[] kept) {
    int passed = 0;
    for (int row = 0; row < count; row++) {
      kept[passed] = row;
      passed += (int) passes(values[row]);
    }
    return passed;
  }

  private long passes(long value) {
    long distance = value - least;
    return ((distance | (span - distance)) >>> 63) ^ passesInside;
  }
}
