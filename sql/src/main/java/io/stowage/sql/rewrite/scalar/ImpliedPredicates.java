package io.stowage.sql.rewrite.scalar;

import static io.stowage.model.expr.ScalarFunction.AND;
import static io.stowage.model.expr.ScalarFunction.OR;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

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
    return from(condition, part -> Optional.of(part).filter(columns::covers));
  }

  /** The same, from those parts of a condition that {@code usable} can restate. */
  public static Expr from(Expr condition, Function<Expr, Optional<Expr>> usable) {
    Optional<Expr> whole =
        usable.apply(condition).filter(restated -> !RuntimeErrorRisk.of(restated).matters());
    if (whole.isPresent()) {
      return whole.get();
    }
    if (condition instanceof FunctionCall call
        && (call.function() == AND || call.function() == OR)) {
      List<Expr> parts = call.arguments().stream().map(part -> from(part, usable)).toList();
      return call.function() == AND ? BooleanSimplifier.and(parts) : BooleanSimplifier.or(parts);
    }
    return Literal.TRUE;
  }
}
