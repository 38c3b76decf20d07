package io.stowage.columns.expression;

import io.stowage.columns.compare.BranchFreeOrder;
import io.stowage.columns.number.CodeArithmetic;
import io.stowage.columns.vector.CodeRange;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import org.jspecify.annotations.Nullable;

/** Compares two vectors of numbers on the processor's vector units. */
final class ValueDifferences {
  private ValueDifferences() {}

  /**
   * Coded numbers that compare with zero as one vector's rows do with the other's, and are NULL
   * where either is. Null for other forms of vectors, and if a NaN may be involved.
   */
  static @Nullable LongVector of(Vector a, Vector b) {
    VectorArena arena = a.arena().or(b.arena());
    LongVector differences = null;
    if (a instanceof LongVector x && b instanceof LongVector y) {
      differences = ofWholes(x, y, arena);
    } else if (a instanceof NumericVector x && b instanceof NumericVector y) {
      int scale = Math.max(x.greatestScale(), y.greatestScale());
      LongVector left = x.alignedAt(scale);
      LongVector right = left == null ? null : y.alignedAt(scale);
      differences = left == null || right == null ? null : ofWholes(left, right, arena);
    } else if (a instanceof DoubleVector x && b instanceof DoubleVector y) {
      differences = ofDoubles(x.values(), y.values(), a.size(), arena);
    }
    return differences == null
        ? null
        : differences.withNulls(NullMasks.either(a.nulls(), b.nulls(), a.size(), arena));
  }

  private static LongVector ofWholes(LongVector a, LongVector b, VectorArena arena) {
    LongVector coded = CodeArithmetic.subtract(a, b);
    if (coded != null) {
      return coded;
    }
    int size = a.size();
    long[] x = a.drawingFrom(arena).values();
    long[] y = b.drawingFrom(arena).values();
    int[] codes = arena.ints(size);
    for (int i = 0; i < size; i++) {
      codes[i] =
          (int) (1 + BranchFreeOrder.isLess(y[i], x[i]) - BranchFreeOrder.isLess(x[i], y[i]));
    }
    return LongVector.coded(codes, -1, 1, 2, null, size, arena);
  }

  private static @Nullable LongVector ofDoubles(
      double[] a, double[] b, int size, VectorArena arena) {
    int[] codes = arena.ints(size);
    for (int i = 0; i < size; i++) {
      // NaN becomes 0.
      codes[i] = (int) (Math.signum(a[i] - b[i]) + 2);
    }
    return CodeRange.of(codes, size).least() == 0
        ? null
        : LongVector.coded(codes, -2, 1, 3, null, size, arena);
  }
}
