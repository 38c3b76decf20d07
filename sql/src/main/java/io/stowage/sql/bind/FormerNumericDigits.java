package io.stowage.sql.bind;

import static io.stowage.model.layout.FunctionHistory.anyCall;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.NumericType;

/**
 * Up to cluster version 5, every computed NUMERIC had a fixed scale. A subpartitioning of that time
 * still computes so, where a WHERE with the same text does not: {@code greatest(price, 5)::text} is
 * {@code 5.00} in the one, and {@code 5} in the other.
 */
final class FormerNumericDigits {
  private FormerNumericDigits() {}

  /** Compares a stored expression with what its text means now. */
  static boolean mayDiffer(Expr stored, Expr present) {
    return !anyCall(stored, FormerNumericDigits::isPlain)
        && (isInexact(present) || anyCall(present, FormerNumericDigits::showsNewScale));
  }

  private static boolean showsNewScale(FunctionCall call) {
    return ((call.type().isText() && call.function() != ScalarFunction.FORMAT_NUMBER)
            || call.function() == ScalarFunction.SCALE)
        && call.arguments().stream().anyMatch(FormerNumericDigits::hasNewScale);
  }

  /** Sums and products of declared scales have the places that they always had. */
  private static boolean hasNewScale(Expr number) {
    return number instanceof FunctionCall call
        && isPlain(call)
        && switch (call.function()) {
          case ROUND, TRUNC, FLOOR, CEIL, SIGN, DIV -> false;
          case ADD, SUBTRACT, MULTIPLY, MODULO, NEGATE, ABS, TRIM_SCALE, CAST ->
              call.arguments().stream()
                  .anyMatch(
                      part ->
                          part.type().isText()
                              || part.type().isFloatingPoint()
                              || hasNewScale(part));
          default -> true;
        };
  }

  /** Whether the value itself depends on where its digits are cut off. */
  private static boolean isInexact(Expr number) {
    return number instanceof FunctionCall call
        && isPlain(call)
        && switch (call.function()) {
          case ROUND, TRUNC, FLOOR, CEIL, SIGN, DIV -> false;
          case DIVIDE, POWER, SQRT, EXP, LN, LOG, LOG10 -> true;
          default ->
              call.arguments().stream()
                  .anyMatch(part -> part.type().isFloatingPoint() || isInexact(part));
        };
  }

  private static boolean isPlain(FunctionCall call) {
    return call.type().equals(NumericType.PLAIN);
  }
}
