package io.stowage.columns.expression;

import io.stowage.columns.compare.BranchFreeOrder;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;

/**
 * Tests whether whole numbers are from {@code least} to {@code most}, or else whether they are
 * {@code outside} that range, by arithmetic alone. The JIT compiler may turn a conditional
 * expression into a branch, which a filter on unsorted data mispredicts.
 *
 * <p>A coded vector is tested on its codes, against the range of codes that stand for these values.
 * No row is read if the vector's bounds decide.
 */
record BranchlessRangePredicate(long least, long most, boolean outside) {
  /** A BOOLEAN for each value. */
  Vector test(LongVector vector) {
    int size = vector.size();
    if (includesAll(vector) || includesNone(vector)) {
      return LongVector.constant(includesAll(vector) == outside ? 0 : 1, size)
          .withNulls(vector.nulls());
    }
    int[] truths = vector.arena().ints(size);
    int[] codes = vector.codes();
    int flip = outside ? 0 : 1;
    if (codes != null) {
      int first = firstCode(vector);
      int last = lastCode(vector);
      for (int row = 0; row < size; row++) {
        truths[row] = misses(codes[row], first, last) ^ flip;
      }
    } else {
      long[] values = vector.values();
      for (int row = 0; row < size; row++) {
        truths[row] = misses(values[row]) ^ flip;
      }
    }
    return LongVector.truths(truths, vector.nulls(), size, vector.arena());
  }

  /**
   * As {@link PredicateEvaluator#select}, where the value of {@code rows[i]} is at {@code
   * positions[i]}.
   */
  int select(LongVector vector, int[] positions, int[] rows, int count, int[] kept) {
    if (SelectionVectors.isDense(count, vector.size())
        || includesAll(vector)
        || includesNone(vector)) {
      return SelectionVectors.where((LongVector) test(vector), true, positions, rows, count, kept);
    }
    boolean[] nulls = vector.nulls();
    int flip = outside ? 0 : 1;
    int passed = 0;
    for (int i = 0; i < count; i++) {
      int position = positions[i];
      kept[passed] = rows[i];
      passed += (misses(vector.get(position)) ^ flip) & SelectionVectors.present(nulls, position);
    }
    return passed;
  }

  private boolean includesAll(LongVector vector) {
    return least <= vector.min() && vector.max() <= most;
  }

  private boolean includesNone(LongVector vector) {
    return least > most || least > vector.max() || most < vector.min();
  }

  private int firstCode(LongVector vector) {
    return least <= vector.base()
        ? 0
        : (int) Long.divideUnsigned(least - vector.base() - 1, vector.step()) + 1;
  }

  private int lastCode(LongVector vector) {
    return (int) Long.divideUnsigned(Math.min(most, vector.max()) - vector.base(), vector.step());
  }

  private static int misses(int code, int first, int last) {
    return ((code - first) | (last - code)) >>> 31;
  }

  private int misses(long value) {
    return (int) BranchFreeOrder.isAboveUnsigned(value - least, most - least);
  }
}
