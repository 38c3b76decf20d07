package io.stowage.model.expr;

import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A comparison between an expression over an inner row and one over an outer row, such as {@code
 * i.a > o.k}. The inner rows are those of a subquery, or those that a join searches.
 */
public record CorrelatedComparison(ScalarFunction function, Expr inner, Expr outer) {
  public static Optional<CorrelatedComparison> of(Expr condition, Predicate<Column> isInner) {
    if (!(condition instanceof FunctionCall call)) {
      return Optional.empty();
    }
    return call.function().mirrored().stream()
        .flatMap(
            mirrored ->
                Stream.of(
                    new CorrelatedComparison(call.function(), call.argument(0), call.argument(1)),
                    new CorrelatedComparison(mirrored, call.argument(1), call.argument(0))))
        .filter(c -> c.inner.columns().allMatch(isInner) && c.outer.columns().noneMatch(isInner))
        .findFirst();
  }

  public boolean readsBothRows() {
    return inner.columns().findAny().isPresent() && outer.columns().findAny().isPresent();
  }

  public boolean isEquality() {
    return function == ScalarFunction.EQUAL || function == ScalarFunction.NOT_DISTINCT;
  }

  /** Whether the outer value limits the inner one from above. */
  public boolean isUpperBound() {
    return function == ScalarFunction.LESS || function == ScalarFunction.LESS_OR_EQUAL;
  }

  public boolean isLowerBound() {
    return function == ScalarFunction.GREATER || function == ScalarFunction.GREATER_OR_EQUAL;
  }

  public boolean isBound() {
    return isUpperBound() || isLowerBound();
  }

  /** The same comparison, of another inner value. */
  public Expr with(Expr value) {
    return isEquality()
        ? FunctionCall.predicate(function, outer, value)
        : FunctionCall.predicate(function, value, outer);
  }
}
