package io.stowage.sql.rewrite.scalar;

import static io.stowage.model.expr.ScalarFunction.AND;
import static io.stowage.model.expr.ScalarFunction.OR;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import java.util.List;

/** Derives, from a condition over several inputs, a weaker condition over just one of them. */
public final class ImpliedPredicates {
  private ImpliedPredicates() {}

  /**
   * Returns a condition on the given columns that holds wherever {@code condition} does, or TRUE if
   * there is none. For example, {@code (a = 1 AND b = 2) OR (a = 3 AND b = 4)} implies {@code a IN
   * (1, 3)}. The result cannot raise an error, because it will be evaluated without the conditions
   * that guarded its parts.
   */
  public static Expr on(ColumnIdSet columns, Expr condition) {
    if (columns.covers(condition) && !RuntimeErrorRisk.of(condition).matters()) {
      return condition;
    }
    if (condition instanceof FunctionCall call
        && (call.function() == AND || call.function() == OR)) {
      List<Expr> parts = call.arguments().stream().map(part -> on(columns, part)).toList();
      return call.function() == AND ? BooleanSimplifier.and(parts) : BooleanSimplifier.or(parts);
    }
    return Literal.TRUE;
  }
}
