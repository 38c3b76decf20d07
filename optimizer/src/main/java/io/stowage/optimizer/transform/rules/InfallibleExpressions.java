package io.stowage.optimizer.transform.rules;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericLimits;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.Set;

/**
 * Recognizes the expressions that cannot raise an error for any values of their columns. Only those
 * may be computed for rows that the query as written would have dropped first.
 *
 * <p>Arithmetic qualifies only where the types prove it: the product of two DECIMAL(12, 2) values
 * is far within the digits that a NUMERIC may have, while the sum of two INTEGERs may not fit an
 * INTEGER. Functions that make text longer do not qualify, since a row has a size limit. Any
 * function that is not listed here is taken to be able to fail.
 */
final class InfallibleExpressions {
  /** A DOUBLE reaches about so many digits on either side of the point. */
  private static final int DIGITS_OF_DOUBLE = 300;

  private static final Set<ScalarFunction> ARITHMETIC =
      EnumSet.range(ScalarFunction.ADD, ScalarFunction.MULTIPLY);
  private static final Set<ScalarFunction> KEEP_DIGITS =
      EnumSet.of(ScalarFunction.CAST, ScalarFunction.TRIM_SCALE);

  private InfallibleExpressions() {}

  static boolean cannotFail(Expr expr) {
    return !(expr instanceof FunctionCall call)
        || (functionCannotFail(call)
            && call.arguments().stream().allMatch(InfallibleExpressions::cannotFail));
  }

  private static boolean functionCannotFail(FunctionCall call) {
    DataType first = call.argument(0).type();

    return switch (call.function()) {
      case AND, OR, NOT, IS_NULL, IS_NOT_NULL, IN, CASE, COALESCE, GREATEST, LEAST -> true;
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, NOT_DISTINCT -> true;
      case LENGTH, OCTET_LENGTH, LOWER, UPPER, LEFT, RIGHT, LTRIM, RTRIM, BTRIM -> true;
      case STRPOS, STARTS_WITH, DATE_TRUNC, BIT_AND, BIT_OR, BIT_XOR -> true;
      case SUBSTRING -> call.arguments().size() == 2 || isPositive(call.argument(2));
      case DIVIDE, MODULO -> call.type().isInteger() && isPositive(call.argument(1));
      case LIKE -> hasValidPattern(call);
      case INTERVAL_KEY, INTERVAL_MONTHS, INTERVAL_DAYS, INTERVAL_MICROS, ADD_TO_TIME -> true;
      case CAST ->
          first.heldAs().equals(call.type().heldAs()) || castCannotFail(first, call.type());
      case TRIM_SCALE -> true;
      case ADD, SUBTRACT, MULTIPLY ->
          call.type().equals(NumericType.PLAIN) && digits(call) <= NumericLimits.MOST_DIGITS;
      default -> false;
    };
  }

  private static boolean castCannotFail(DataType from, DataType to) {
    boolean exact = from.isInteger() || from.kind() == DataType.Kind.DECIMAL;
    return switch (to.kind()) {
      case SMALLINT, INTEGER, BIGINT -> from.isInteger() && from.width() <= to.width();
      case DECIMAL -> exact && (to.equals(NumericType.PLAIN) || holds(to, from));
      case DOUBLE -> exact && digits(from) < DIGITS_OF_DOUBLE;
      case TIME -> !from.isText();
      case INTERVAL, JSON, JSONB -> false;
      case DATE -> from.isDateOrTime();
      case BOOLEAN, TEXT, TIMESTAMP, TIMESTAMPTZ, REAL, UUID, BYTEA, BYTES -> false;
    };
  }

  /** Whether a declared NUMERIC holds every value of an exact type, without rounding. */
  private static boolean holds(DataType type, DataType other) {
    return !other.equals(NumericType.PLAIN)
        && wholeDigits(type) >= wholeDigits(other)
        && type.scale() >= other.scale();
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
        : Math.max(wholeDigits(type), type.scale());
  }

  /** The most digits before the point that an integer or a DECIMAL can have. */
  private static int wholeDigits(DataType type) {
    return switch (type.kind()) {
      case SMALLINT -> 5;
      case INTEGER -> 10;
      case BIGINT -> 19;
      default -> type.precision() - type.scale();
    };
  }

  /** A pattern is invalid if it ends in the escape character, and so is a longer escape string. */
  private static boolean hasValidPattern(FunctionCall like) {
    return like.argument(1) instanceof Literal(Value.Text(String pattern), DataType _)
        && like.argument(2) instanceof Literal(Value.Text(String escape), DataType _)
        && escape.length() == 1
        && !pattern.endsWith(escape);
  }

  private static boolean isPositive(Expr expr) {
    return expr instanceof Literal(Value.Whole(long value), DataType _) && value > 0;
  }
}
