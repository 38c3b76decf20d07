package io.stowage.columns.expression;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression that reads no columns. It is computed when the first row needs it, and
 * not before, so {@code CASE WHEN x > 0 THEN 1 / 0 END} raises no error while no x is positive.
 */
final class ConstantEvaluator implements ExpressionEvaluator {
  private final ExpressionEvaluator evaluator;
  private @Nullable Vector single;
  private @Nullable Vector repeated;

  ConstantEvaluator(ExpressionEvaluator evaluator) {
    this.evaluator = evaluator;
  }

  /** The value, as one row. */
  Vector single(EvaluationContext context) {
    if (single == null) {
      long mark = context.budget().mark();
      Vector value = evaluator.evaluate(context.withInput(Batch.of(1))).compact();
      if (!(value instanceof TextVector)) {
        value = value.repeat(0, 1);
      }
      context.budget().releaseTo(mark);
      single = context.budget().keepConstant(value);
    }
    return single;
  }

  @Override
  public Vector evaluate(EvaluationContext context) {
    if (repeated == null || repeated.size() < context.rows()) {
      repeated = single(context).repeat(0, context.rows());
    }
    return context.budget().admit(repeated.head(context.rows()));
  }
}
