package io.stowage.sql.subquery;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A comparison between an expression over a subquery's row and one over the outer row, such as
 * {@code i.a > o.k}.
 */
record CorrelatedComparison(ScalarFunction function, Expr inner, Expr outer) {
  private static final Map<ScalarFunction, ScalarFunction> MIRRORED =
      Map.of(
          ScalarFunction.EQUAL, ScalarFunction.EQUAL,
          ScalarFunction.NOT_DISTINCT, ScalarFunction.NOT_DISTINCT,
          ScalarFunction.NOT_EQUAL, ScalarFunction.NOT_EQUAL,
          ScalarFunction.LESS, ScalarFunction.GREATER,
          ScalarFunction.GREATER, ScalarFunction.LESS,
          ScalarFunction.LESS_OR_EQUAL, ScalarFunction.GREATER_OR_EQUAL,
          ScalarFunction.GREATER_OR_EQUAL, ScalarFunction.LESS_OR_EQUAL);

  static Optional<CorrelatedComparison> of(Expr condition, Predicate<Column> isInner) {
    if (!(condition instanceof FunctionCall call && MIRRORED.containsKey(call.function()))) {
      return Optional.empty();
    }
    ScalarFunction mirrored = MIRRORED.get(call.function());
    return Stream.of(
            new CorrelatedComparison(call.function(), call.argument(0), call.argument(1)),
            new CorrelatedComparison(mirrored, call.argument(1), call.argument(0)))
        .filter(c -> c.inner.columns().allMatch(isInner) && c.outer.columns().noneMatch(isInner))
        .findFirst();
  }

  boolean isEquality() {
    return function == ScalarFunction.EQUAL || function == ScalarFunction.NOT_DISTINCT;
  }

  /** The same comparison, of another inner value. */
  Expr with(Expr value) {
    return isEquality()
        ? FunctionCall.predicate(function, outer, value)
        : FunctionCall.predicate(function, value, outer);
  }
}
