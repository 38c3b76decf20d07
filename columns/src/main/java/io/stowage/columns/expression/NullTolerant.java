package io.stowage.columns.expression;

import io.stowage.columns.compare.KeyEquality;
import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;

/**
 * Evaluates the functions that compute all their arguments but, unlike strict functions, need not
 * return NULL when one is NULL.
 */
final class NullTolerant {
  private NullTolerant() {}

  /** Turns a predicate that is never NULL into a BOOLEAN expression. */
  static Node truthOf(Condition condition) {
    return scope -> {
      int size = scope.rows();
      int[] kept = new int[size];
      return Selections.toTruths(
          kept, condition.select(scope, Selections.all(size), size, kept), size);
    };
  }

  static Node notDistinct(Node left, Node right) {
    return scope -> {
      Vector a = left.evaluate(scope);
      Vector b = right.evaluate(scope);
      return LongVector.generate(a.size(), row -> KeyEquality.equal(a, row, b, row) ? 1 : 0);
    };
  }

  static Node onlyRow(Node count, Node value) {
    return scope -> {
      LongVector counts = (LongVector) count.evaluate(scope);
      for (int row = 0; row < counts.size(); row++) {
        if (counts.values()[row] > 1 && !counts.isNull(row)) {
          throw new StowageException(
              SqlState.CARDINALITY_VIOLATION,
              "more than one row returned by a subquery used as an expression");
        }
      }
      return value.evaluate(scope);
    };
  }

  static Node keyHash(List<Node> keys) {
    return scope ->
        LongVector.of(
            RowHashes.of(
                Batch.of(scope.rows(), keys.stream().map(key -> key.evaluate(scope)).toList())));
  }
}
