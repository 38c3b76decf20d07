package io.stowage.columns.expression;

import io.stowage.columns.compare.KeyEquality;
import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.ArrayVectors;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.ArrayWriter;
import java.util.List;

/**
 * Evaluates the functions that compute all their arguments but, unlike strict functions, need not
 * return NULL when one is NULL.
 */
final class NonStrictFunctionEvaluators {
  private NonStrictFunctionEvaluators() {}

  /** Turns a predicate that is never NULL into a BOOLEAN expression. */
  static ExpressionEvaluator truthOf(PredicateEvaluator condition) {
    return context ->
        LongVector.truths(condition.matches(context), null, context.rows(), context.arena());
  }

  static ExpressionEvaluator notDistinct(ExpressionEvaluator left, ExpressionEvaluator right) {
    return context -> {
      Vector a = left.evaluate(context);
      Vector b = right.evaluate(context);
      return LongVector.generate(a.size(), row -> KeyEquality.equal(a, row, b, row) ? 1 : 0);
    };
  }

  static ExpressionEvaluator onlyRow(ExpressionEvaluator count, ExpressionEvaluator value) {
    return context -> {
      LongVector counts = (LongVector) count.evaluate(context);
      for (int row = 0; row < counts.size(); row++) {
        if (counts.values()[row] > 1 && !counts.isNull(row)) {
          throw new StowageException(
              SqlState.CARDINALITY_VIOLATION,
              "more than one row returned by a subquery used as an expression");
        }
      }
      return value.evaluate(context);
    };
  }

  static ExpressionEvaluator keyHash(List<ExpressionEvaluator> keys) {
    return context ->
        LongVector.of(
            RowHashes.of(
                Batch.of(
                    context.rows(), keys.stream().map(key -> key.evaluate(context)).toList())));
  }

  static ExpressionEvaluator arrayOf(List<ExpressionEvaluator> elements) {
    return context -> {
      long mark = context.budget().mark();
      Vector[] values =
          elements.stream().map(element -> element.evaluate(context)).toArray(Vector[]::new);
      var out =
          new TextVectorBuilder(context.rows(), 8L * context.rows(), context.budget().textRoom());
      ArrayWriter array = new ArrayWriter();
      for (int row = 0; row < context.rows(); row++) {
        for (Vector value : values) {
          ArrayVectors.add(value, row, array);
        }
        ArrayVectors.finishRow(array.buffer(), out);
      }
      context.budget().releaseTo(mark);
      return context.budget().charge(out.build());
    };
  }
}
