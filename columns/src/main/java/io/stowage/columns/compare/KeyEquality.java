package io.stowage.columns.compare;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;

/**
 * Compares keys for equality as GROUP BY does, where NULL equals NULL. A join must drop its NULL
 * keys first.
 */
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
      case LongVector a when right instanceof LongVector b -> a.get(i) == b.get(j);
      case TextVector a -> equalText(a, i, (TextVector) right, j);
      case DoubleVector a ->
          ValueComparators.rank(a.values()[i])
              == ValueComparators.rank(((DoubleVector) right).values()[j]);
      case NumericVector a -> NumericOrder.compare(a, i, (NumericVector) right, j) == 0;
      case LongVector _, Int128Vector _ -> ValueComparators.between(left, right).compare(i, j) == 0;
    };
  }

  /** Whether two texts are equal, ignoring whether they are NULL. */
  public static boolean equalText(TextVector a, int i, TextVector b, int j) {
    return ValueComparators.equal(a.bytes(), a.start(i), a.end(i), b.bytes(), b.start(j), b.end(j));
  }
}
