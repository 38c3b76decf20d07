package io.stowage.columns.expression;

import io.stowage.columns.vector.Vector;

/** A compiled expression, which is evaluated for a batch of rows at a time. */
@FunctionalInterface
interface ExpressionEvaluator {
  /** Returns one value for each row of the context, which has at least one row. */
  Vector evaluate(EvaluationContext context);

  /** A column of the input. */
  record InputColumn(int position) implements ExpressionEvaluator {
    @Override
    public Vector evaluate(EvaluationContext context) {
      Vector column = context.budget().admit(context.input().column(position));
      return column.arena().lends() || !context.arena().lends()
          ? column
          : column.drawingFrom(context.arena());
    }
  }

  /** An expression that occurs more than once, and whose result is computed once and reused. */
  final class CommonSubexpression implements ExpressionEvaluator {
    private final ExpressionEvaluator evaluator;

    CommonSubexpression(ExpressionEvaluator evaluator) {
      this.evaluator = evaluator;
    }

    @Override
    public Vector evaluate(EvaluationContext context) {
      return context.evaluateOnce(evaluator);
    }
  }
}
