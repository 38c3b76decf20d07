package io.stowage.columns.function;

import static io.stowage.model.expr.ScalarFunction.CAST;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;

/** Recognizes the casts that lose no information, and so also keep the order of values. */
public final class LosslessCasts {
  private LosslessCasts() {}

  public static boolean isLossless(DataType from, DataType to) {
    return switch (to.kind()) {
      case SMALLINT, INTEGER, BIGINT -> from.isInteger() && from.width() <= to.width();
      case DECIMAL ->
          isExact(from)
              && (to.equals(NumericType.PLAIN)
                  || (!from.equals(NumericType.PLAIN)
                      && from.scale() <= to.scale()
                      && wholeDigits(from) <= wholeDigits(to)));
      case DOUBLE -> from.equals(DataType.SMALLINT) || from.equals(DataType.INTEGER);
      case TIMESTAMP -> from.equals(DataType.DATE);
      case BOOLEAN,
          TEXT,
          DATE,
          TIMESTAMPTZ,
          REAL,
          UUID,
          BYTEA,
          BYTES,
          TIME,
          INTERVAL,
          JSON,
          JSONB,
          ARRAY ->
          false;
    };
  }

  public static boolean isExact(DataType type) {
    return type.isInteger() || type.kind() == DataType.Kind.DECIMAL;
  }

  /** An equal value: the expression without the lossless casts, and changes of scale, around it. */
  public static Expr unwrap(Expr expr) {
    return expr instanceof FunctionCall call
            && (call.function() == ScalarFunction.TRIM_SCALE
                || (call.function() == CAST && isLossless(call.argument(0).type(), call.type())))
        ? unwrap(call.argument(0))
        : expr;
  }

  static int wholeDigits(DataType type) {
    if (!type.isInteger()) {
      return type.precision() - type.scale();
    }
    return Long.toString(Long.MAX_VALUE >> (Long.SIZE - type.width() * Byte.SIZE)).length();
  }
}
