package io.stowage.columns.function;

import static io.stowage.columns.function.RuntimeErrorRisk.ERROR;
import static io.stowage.columns.function.RuntimeErrorRisk.NEGLIGIBLE;
import static io.stowage.columns.function.RuntimeErrorRisk.NONE;
import static io.stowage.columns.function.RuntimeErrorRisk.OVERFLOW;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericLimits;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.Set;

/** The risks of error that depend on a call's types or literals. */
final class CallRisks {
  /** A DOUBLE reaches about so many digits on either side of the point. */
  private static final int DIGITS_OF_DOUBLE = 300;

  /** Enough for the next two million years. */
  private static final int DIGITS_OF_JULIAN_DAY = 9;

  private static final Set<ScalarFunction> ARITHMETIC =
      EnumSet.range(ScalarFunction.ADD, ScalarFunction.MULTIPLY);
  private static final Set<ScalarFunction> KEEP_DIGITS =
      EnumSet.of(ScalarFunction.CAST, ScalarFunction.TRIM_SCALE);

  private CallRisks() {}

  /**
   * The product of two NUMERIC(12, 2) values is far within the digits that a NUMERIC may have,
   * while the sum of two INTEGERs may not fit an INTEGER.
   */
  static RuntimeErrorRisk ofArithmetic(FunctionCall call) {
    return call.type().equals(NumericType.PLAIN) && digits(call) <= NumericLimits.MOST_DIGITS
        ? NONE
        : OVERFLOW;
  }

  static RuntimeErrorRisk ofDivision(FunctionCall call) {
    if (!endsPositive(call)) {
      return ERROR;
    }
    boolean fits =
        call.type().equals(NumericType.PLAIN)
            && digits(call.argument(0)) + digits(call.argument(1)) < NumericLimits.MOST_DIGITS;
    return call.type().isInteger() || fits ? NONE : NEGLIGIBLE;
  }

  static RuntimeErrorRisk ofPattern(FunctionCall call) {
    return call.argument(1) instanceof Literal ? NEGLIGIBLE : ERROR;
  }

  static RuntimeErrorRisk ofLike(FunctionCall call) {
    return hasValidPattern(call) ? NONE : ofPattern(call);
  }

  static RuntimeErrorRisk ofZone(FunctionCall call) {
    return call.arguments().getLast() instanceof Literal ? OVERFLOW : ERROR;
  }

  static RuntimeErrorRisk ofCast(FunctionCall call) {
    DataType from = call.argument(0).type().heldAs();
    DataType to = call.type().heldAs();
    if (castCannotFail(from, to) || NumberMagnitude.fits(call.argument(0), to)) {
      return NONE;
    }
    if (to.equals(DataType.TEXT) || LosslessCasts.isLossless(from, to)) {
      return NEGLIGIBLE;
    }
    boolean roomy =
        (isJulianDay(call.argument(0))
                && LosslessCasts.isExact(to)
                && LosslessCasts.wholeDigits(to) >= DIGITS_OF_JULIAN_DAY)
            || to.equals(DataType.DOUBLE)
            || to.isDateOrTime()
            || to.equals(DataType.TIME)
            || to.equals(DataType.INTERVAL)
            || to.equals(NumericType.PLAIN)
            || (to.precision() >= DataType.MAX_PRECISION && !from.isFloatingPoint());
    return roomy && !from.equals(DataType.TEXT) ? OVERFLOW : ERROR;
  }

  private static boolean isJulianDay(Expr number) {
    return number instanceof FunctionCall call
        && call.function() == ScalarFunction.EXTRACT
        && call.argument(0).equals(Literal.text("julian"));
  }

  /** Whether the last argument is a literal above zero. */
  static boolean endsPositive(FunctionCall call) {
    return switch (call.arguments().getLast()) {
      case Literal(Value.Whole(long whole), _) -> whole > 0;
      case Literal(Value.Exact(BigDecimal exact), _) -> exact.signum() > 0;
      case Literal(Value.Real(double real), _) -> Double.isFinite(real) && real > 0;
      default -> false;
    };
  }

  private static boolean castCannotFail(DataType from, DataType to) {
    return to.equals(from)
        || (from instanceof ArrayType && to instanceof ArrayType)
        || (LosslessCasts.isExact(to) && LosslessCasts.isLossless(from, to))
        || (to.equals(DataType.DOUBLE)
            && LosslessCasts.isExact(from)
            && digits(from) < DIGITS_OF_DOUBLE)
        || (to.equals(DataType.TIME) && !from.isText())
        || (to.equals(DataType.DATE) && from.isDateOrTime());
  }

  /** A bound on the digits that an exact number has on either side of the point. */
  private static long digits(Expr number) {
    return switch (number) {
      case Literal(Value.Exact(BigDecimal exact), _) -> Math.max(exact.precision(), exact.scale());
      case FunctionCall call when ARITHMETIC.contains(call.function()) ->
          1 + digits(call.argument(0)) + digits(call.argument(1));
      case FunctionCall call
          when KEEP_DIGITS.contains(call.function()) && call.type().equals(NumericType.PLAIN) ->
          digits(call.argument(0));
      default -> digits(number.type());
    };
  }

  private static int digits(DataType type) {
    return type.equals(NumericType.PLAIN)
        ? NumericLimits.MOST_DIGITS
        : Math.max(LosslessCasts.wholeDigits(type), type.scale());
  }

  /** A pattern is invalid if it ends in the escape character, and so is a longer escape string. */
  private static boolean hasValidPattern(FunctionCall like) {
    return like.argument(1) instanceof Literal(Value.Text(String pattern), DataType _)
        && like.argument(2) instanceof Literal(Value.Text(String escape), DataType _)
        && escape.length() == 1
        && !pattern.endsWith(escape);
  }
}
