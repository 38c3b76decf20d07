package io.stowage.optimizer.fact;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.Value;
import java.util.Optional;

/**
 * A condition of the form {@code column = literal}, or with {@code <, <=, >, >=}, written either
 * way round.
 */
public record ColumnLiteralComparison(Column column, ScalarFunction function, Literal literal) {
  public static Optional<ColumnLiteralComparison> of(Expr condition) {
    if (condition instanceof FunctionCall call
        && call.function() != ScalarFunction.NOT_EQUAL
        && call.function().mirrored().isPresent()) {
      if (call.argument(0) instanceof Column column
          && call.argument(1) instanceof Literal literal) {
        return Optional.of(new ColumnLiteralComparison(column, call.function(), literal));
      }
      if (call.argument(0) instanceof Literal literal
          && call.argument(1) instanceof Column column) {
        return Optional.of(
            new ColumnLiteralComparison(column, call.function().mirrored().orElseThrow(), literal));
      }
    }
    return Optional.empty();
  }

  public Value value() {
    return literal.value();
  }

  public boolean isBound() {
    return function != ScalarFunction.EQUAL;
  }

  public boolean isUpperBound() {
    return function == ScalarFunction.LESS || function == ScalarFunction.LESS_OR_EQUAL;
  }

  public boolean includesValue() {
    return function != ScalarFunction.LESS && function != ScalarFunction.GREATER;
  }
}
