package io.stowage.sql.rewrite.scalar;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;

/**
 * Whether evaluating an expression can raise an error. This decides whether a rewrite may evaluate
 * it for rows that it would not have seen in the query as written.
 */
public enum RuntimeErrorRisk {
  NONE,
  /**
   * It fails only for values at the edge of a type's range. It keeps its place among the conditions
   * on one input, but may move across joins as in PostgreSQL, since {@code a.week = b.week + 52}
   * has to be a join key.
   */
  OVERFLOW,
  /**
   * It can fail for ordinary values, such as a zero divisor or text that is not a number. Any
   * earlier step of the query may be there to prevent that.
   */
  ERROR;

  public static RuntimeErrorRisk of(Expr expr) {
    if (!(expr instanceof FunctionCall call)) {
      return NONE;
    }
    RuntimeErrorRisk worst = ofFunction(call);
    for (Expr argument : call.arguments()) {
      worst = worst.or(of(argument));
    }
    return worst;
  }

  /** The greater of two risks. */
  public RuntimeErrorRisk or(RuntimeErrorRisk other) {
    return other.compareTo(this) > 0 ? other : this;
  }

  private static RuntimeErrorRisk ofFunction(FunctionCall call) {
    Expr last = call.arguments().getLast();
    return switch (call.function()) {
      case AND, OR, NOT, IS_NULL, IS_NOT_NULL, IN, CASE, COALESCE, GREATEST, LEAST -> NONE;
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, NOT_DISTINCT -> NONE;
      case SIGN, CBRT, ATAN, ATAN2, BIT_AND, BIT_OR, BIT_XOR, SHIFT_LEFT, SHIFT_RIGHT -> NONE;
      case CONCAT, LENGTH, OCTET_LENGTH, LOWER, UPPER, INITCAP, LEFT, RIGHT, LTRIM, RTRIM -> NONE;
      case BTRIM, STRPOS, STARTS_WITH, REPLACE, TRANSLATE, REVERSE, ASCII, MD5 -> NONE;
      case EXTRACT, DATE_TRUNC, TO_CHAR, KEY_HASH -> NONE;
      case ADD, SUBTRACT, MULTIPLY, NEGATE, ABS, CEIL, FLOOR, ROUND, TRUNC, SIN, COS, TAN ->
          OVERFLOW;
      case ADD_DAYS, ADD_MONTHS, ADD_MICROS, DIFFERENCE, LPAD, RPAD, REPEAT -> OVERFLOW;
      case POWER,
          SQRT,
          EXP,
          LN,
          LOG10,
          LOG,
          ASIN,
          ACOS,
          CHR,
          MAKE_DATE,
          ONLY_ROW,
          EXACT_CAST,
          WIDTH_BUCKET,
          REFUSE ->
          ERROR;
      case ROUNDED_MULTIPLY, VARIANCE, STDDEV -> OVERFLOW;
      case DIVIDE, ROUNDED_DIVIDE, DIV, MODULO, SPLIT_PART -> isPositive(last) ? NONE : ERROR;
      case SUBSTRING -> call.arguments().size() == 2 || isPositive(last) ? NONE : ERROR;
      case LIKE, REGEXP_LIKE, REGEXP_REPLACE, REGEXP_SUBSTR ->
          call.argument(1) instanceof Literal ? NONE : ERROR;
      case ADD_TO_TIME,
          INTERVAL_OF_DIFFERENCE,
          INTERVAL_KEY,
          INTERVAL_MONTHS,
          INTERVAL_DAYS,
          INTERVAL_MICROS ->
          NONE;
      case AGE,
          ADD_INTERVAL,
          MAKE_INTERVAL,
          INTERVAL_EPOCH,
          INTERVAL_ADD,
          INTERVAL_MULTIPLY,
          JUSTIFY_HOURS,
          JUSTIFY_DAYS ->
          OVERFLOW;
      case INTERVAL_DIVIDE -> isPositive(last) ? OVERFLOW : ERROR;
      case FIT -> call.type().isText() ? ERROR : OVERFLOW;
      case CAST -> ofCast(last.type().heldAs(), call.type().heldAs());
      case CAST_IN_ZONE -> ofCast(call.argument(0).type().heldAs(), call.type());
      case TO_LOCAL_TIME, FROM_LOCAL_TIME, ADD_IN_ZONE ->
          last instanceof Literal ? OVERFLOW : ERROR;
      case SORT_KEY, STRING_AGG_ENTRY, DOUBLE_PAIR, SCALE, TRIM_SCALE -> NONE;
      case ENCODE,
          DECODE,
          JSON_CHECK,
          JSON_NORMALIZE,
          JSON_KEY,
          JSON_SORT_KEY,
          JSON_FIELD,
          JSON_ELEMENT,
          JSONB_ELEMENT,
          JSON_PATH_STEP,
          JSON_TEXT,
          JSON_ARRAY_LENGTH ->
          ERROR;
    };
  }

  private static RuntimeErrorRisk ofCast(DataType from, DataType to) {
    if (to.equals(DataType.TEXT) || to.equals(from) || LosslessCasts.isLossless(from, to)) {
      return NONE;
    }
    boolean roomy =
        to.equals(DataType.DOUBLE)
            || to.isDateOrTime()
            || to.equals(DataType.TIME)
            || to.equals(DataType.INTERVAL)
            || to.equals(NumericType.PLAIN)
            || (to.precision() >= DataType.MAX_PRECISION && !from.isFloatingPoint());
    return roomy && !from.equals(DataType.TEXT) ? OVERFLOW : ERROR;
  }

  private static boolean isPositive(Expr expr) {
    return expr instanceof Literal literal
        && ConstantFolder.numberOf(literal).filter(number -> number.signum() > 0).isPresent();
  }
}
