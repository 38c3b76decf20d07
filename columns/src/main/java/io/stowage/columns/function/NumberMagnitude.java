package io.stowage.columns.function;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;

/**
 * Bounds an exact number by how it is computed. The year of a date is held as a BIGINT, but has at
 * most seven digits, so its cast to NUMERIC(9, 0) or INTEGER cannot fail.
 */
final class NumberMagnitude {
  private static final double UNKNOWN = Double.POSITIVE_INFINITY;

  private NumberMagnitude() {}

  /** Whether every value of an expression is known to be in the range of a bounded exact type. */
  static boolean fits(Expr number, DataType type) {
    return LosslessCasts.isExact(type)
        && !type.equals(NumericType.PLAIN)
        && of(number) + 1 < limitOf(type);
  }

  private static double limitOf(DataType type) {
    return type.isInteger()
        ? Math.scalb(1.0, type.width() * Byte.SIZE - 1)
        : Math.pow(10, LosslessCasts.wholeDigits(type));
  }

  /** No absolute value is larger. Nothing is known of a NUMERIC column, which may hold NaN. */
  private static double of(Expr number) {
    if (!LosslessCasts.isExact(number.type())) {
      return UNKNOWN;
    }
    double computed =
        switch (number) {
          case Literal(Value.Whole(long whole), _) -> Math.abs((double) whole);
          case Literal(Value.Exact(BigDecimal exact), _) -> exact.abs().doubleValue();
          case FunctionCall call -> ofCall(call);
          default -> UNKNOWN;
        };
    return Math.min(
        Math.nextUp(computed), number.type().isInteger() ? limitOf(number.type()) : UNKNOWN);
  }

  private static double ofCall(FunctionCall call) {
    return switch (call.function()) {
      case EXTRACT -> ofField(call.argument(0));
      case INTERVAL_MONTHS, INTERVAL_DAYS -> limitOf(DataType.INTEGER);
      // A cast may round up.
      case CAST -> of(call.argument(0)) + (mayRound(call) ? 1 : 0);
      case ADD, SUBTRACT -> of(call.argument(0)) + of(call.argument(1));
      case MULTIPLY -> of(call.argument(0)) * of(call.argument(1));
      case DIVIDE -> wholeDivisor(call) > 0 ? of(call.argument(0)) / wholeDivisor(call) : UNKNOWN;
      case MODULO -> wholeDivisor(call) > 0 ? wholeDivisor(call) : UNKNOWN;
      default -> UNKNOWN;
    };
  }

  private static boolean mayRound(FunctionCall cast) {
    return !LosslessCasts.isLossless(cast.argument(0).type(), cast.type());
  }

  /** The literal by which integers are divided, or else 0. */
  private static double wholeDivisor(FunctionCall call) {
    return call.type().isInteger() && call.argument(1) instanceof Literal(Value.Whole(long by), _)
        ? (double) by
        : 0;
  }

  private static double ofField(Expr field) {
    if (!(field instanceof Literal(Value.Text(String name), _))) {
      return UNKNOWN;
    }
    return switch (name) {
      case "year", "isoyear", "decade", "century", "millennium" -> 1e7;
      case "quarter", "month", "week", "day", "doy", "dow", "isodow" -> 366;
      case "hour", "minute", "second" -> 60;
      default -> UNKNOWN;
    };
  }
}
