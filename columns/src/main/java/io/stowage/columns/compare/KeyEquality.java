package io.stowage.columns.compare;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.WideVector;

/** Equality of keys as GROUP BY has it: NULL equals NULL. A join drops its NULL keys first. */
public final class KeyEquality {
  private KeyEquality() {}

  /** Whether two rows are equal in every column. */
  public static boolean equal(Batch left, int leftRow, Batch right, int rightRow) {
    for (int c = 0; c < left.width(); c++) {
      if (!equal(left.column(c), leftRow, right.column(c), rightRow)) {
        return false;
      }
    }
    return true;
  }

  /** Whether two values are equal. */
  public static boolean equal(Vector left, int i, Vector right, int j) {
    if (left.isNull(i) || right.isNull(j)) {
      return left.isNull(i) == right.isNull(j);
    }
    return switch (left) {
      case LongVector a when right instanceof LongVector b -> a.values()[i] == b.values()[j];
      case TextVector a -> equalText(a, i, (TextVector) right, j);
      case DoubleVector a ->
          ValueOrder.rank(a.values()[i]) == ValueOrder.rank(((DoubleVector) right).values()[j]);
      case LongVector _, WideVector _ -> ValueOrder.between(left, right).compare(i, j) == 0;
    };
  }

  /**
   * Sets {@code differs[p]} for each of the first {@code count} pairs of rows that differ in some
   * column. It clears none.
   */
  public static void markDifferent(
      Batch left, int[] leftRows, Batch right, int[] rightRows, int count, boolean[] differs) {
    for (int c = 0; c < left.width(); c++) {
      Vector a = left.column(c);
      Vector b = right.column(c);
      if (a instanceof LongVector x
          && b instanceof LongVector y
          && a.nulls() == null
          && b.nulls() == null) {
        long[] leftValues = x.values();
        long[] rightValues = y.values();
        for (int p = 0; p < count; p++) {
          differs[p] |= leftValues[leftRows[p]] != rightValues[rightRows[p]];
        }
      } else {
        for (int p = 0; p < count; p++) {
          differs[p] = differs[p] || !equal(a, leftRows[p], b, rightRows[p]);
        }
      }
    }
  }

  /** Whether two texts are equal, ignoring whether they are NULL. */
  public static boolean equalText(TextVector a, int i, TextVector b, int j) {
    return ValueOrder.equal(a.bytes(), a.start(i), a.end(i), b.bytes(), b.start(j), b.end(j));
  }
}
