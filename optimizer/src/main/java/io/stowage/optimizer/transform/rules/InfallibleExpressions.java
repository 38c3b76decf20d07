package io.stowage.optimizer.transform.rules;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;

/**
 * Recognizes the expressions that cannot raise an error for any values of their columns. Only those
 * may be computed for rows that the query as written would have dropped first.
 *
 * <p>Arithmetic qualifies only where the types prove it: the product of two DECIMAL(12, 2) values
 * always fits DECIMAL(24, 4), while the sum of two INTEGERs may not fit an INTEGER. Functions that
 * make text longer do not qualify, since a row has a size limit. Any function that is not listed
 * here is taken to be able to fail.
 */
final class InfallibleExpressions {
  private InfallibleExpressions() {}

  static boolean cannotFail(Expr expr) {
    return !(expr instanceof FunctionCall call)
        || (functionCannotFail(call)
            && call.arguments().stream().allMatch(InfallibleExpressions::cannotFail));
  }

  private static boolean functionCannotFail(FunctionCall call) {
    DataType first = call.argument(0).type();
    DataType last = call.arguments().getLast().type();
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
      case ADD, SUBTRACT ->
          holds(
              call.type(),
              Math.max(wholeDigits(first), wholeDigits(last)) + 1,
              Math.max(first.scale(), last.scale()));
      case MULTIPLY ->
          holds(call.type(), wholeDigits(first) + wholeDigits(last), first.scale() + last.scale());
      default -> false;
    };
  }

  private static boolean castCannotFail(DataType from, DataType to) {
    boolean exact = from.isInteger() || from.kind() == DataType.Kind.DECIMAL;
    return switch (to.kind()) {
      case SMALLINT, INTEGER, BIGINT -> from.isInteger() && from.width() <= to.width();
      case DECIMAL -> exact && holds(to, wholeDigits(from), from.scale());
      case DOUBLE -> exact;
      case TIME -> !from.isText();
      case INTERVAL, JSON, JSONB -> false;
      case DATE -> from.isDateOrTime();
      case BOOLEAN, TEXT, TIMESTAMP, TIMESTAMPTZ, REAL, UUID, BYTEA, BYTES -> false;
    };
  }

  /** Whether a type is a DECIMAL that holds every number with these digits, without rounding. */
  private static boolean holds(DataType type, int wholeDigits, int scale) {
    return type.kind() == DataType.Kind.DECIMAL
        && wholeDigits(type) >= wholeDigits
        && type.scale() >= scale;
  }

  /** The most digits before the point that an integer or a DECIMAL can have. */
  static int wholeDigits(DataType type) {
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
