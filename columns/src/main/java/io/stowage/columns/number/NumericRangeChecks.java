package io.stowage.columns.number;

import io.stowage.columns.compare.ValueComparators;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericLimits;
import java.util.Locale;

/** Checks that results fit their numeric type, and creates the errors for those that do not. */
final class NumericRangeChecks {
  private NumericRangeChecks() {}

  /**
   * Returns the unscaled values if all of them fit an integer or DECIMAL type, and throws
   * otherwise.
   */
  static Vector require(Vector values, DataType type) {
    Vector narrowest = values instanceof Int128Vector wide ? wide.narrow() : values;
    boolean fits =
        narrowest instanceof LongVector narrow
            ? fits(narrow, type)
            : type.precision() > UnscaledDecimalArithmetic.LONG_DIGITS
                && fits((Int128Vector) narrowest, type);
    if (!fits) {
      throw outOfRange(type);
    }
    return narrowest;
  }

  static StowageException outOfRange(DataType type) {
    return type.isInteger()
        ? new StowageException(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
            type.toString().toLowerCase(Locale.ROOT) + " out of range")
        : NumericLimits.doesNotFit(type);
  }

  static StowageException divisionByZero() {
    return new StowageException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  private static boolean fits(LongVector values, DataType type) {
    if (type.equals(DataType.BIGINT) || type.precision() > UnscaledDecimalArithmetic.LONG_DIGITS) {
      return true;
    }
    long bound =
        type.isInteger()
            ? 1L << (Byte.SIZE * type.width() - 1)
            : UnscaledDecimalArithmetic.POWERS.low()[type.precision()];
    long least = type.isInteger() ? -bound : 1 - bound;
    return Int64Arithmetic.within(values, least, bound - 1);
  }

  private static boolean fits(Int128Vector values, DataType type) {
    long boundHigh = UnscaledDecimalArithmetic.POWERS.high()[type.precision()];
    long boundLow = UnscaledDecimalArithmetic.POWERS.low()[type.precision()];
    for (int i = 0; i < values.size(); i++) {
      long high = Int128Arithmetic.magnitudeHigh(values, i);
      if (high < 0
          || ValueComparators.compare(
                  high, Int128Arithmetic.magnitudeLow(values, i), boundHigh, boundLow)
              >= 0) {
        return false;
      }
    }
    return true;
  }
}
