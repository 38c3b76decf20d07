package io.stowage.model.type;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** The digits that any NUMERIC may have, and those that a declared precision and scale allow. */
public final class NumericLimits {
  /** So many digits may stand before the point, and as many after it. */
  public static final int MOST_DIGITS = 2000;

  private NumericLimits() {}

  /** The same number with a scale that is not negative. It fails beyond the limit. */
  public static BigDecimal require(BigDecimal number) {
    if (number.scale() > MOST_DIGITS || wholeDigits(number) > MOST_DIGITS) {
      throw overflow();
    }
    return number.scale() < 0 ? number.setScale(0, RoundingMode.UNNECESSARY) : number;
  }

  /**
   * A NUMERIC as a value of a NUMERIC type. One that declares its digits rounds half away from
   * zero, and holds NaN but no infinity.
   */
  public static Value coerce(Value number, DataType type) {
    if (!(number instanceof Value.Exact(BigDecimal exact))) {
      if (!type.equals(NumericType.PLAIN) && !number.equals(new Value.Real(Double.NaN))) {
        throw doesNotFit(type);
      }
      return number;
    }
    if (type.equals(NumericType.PLAIN)) {
      return new Value.Exact(require(exact));
    }
    // The magnitude is judged before rounding, which would expand an exponent such as 1e999999999.
    long digits = wholeDigits(exact) + type.scale();
    if (exact.signum() == 0 || digits < 0) {
      return new Value.Exact(BigDecimal.valueOf(0, Math.max(type.scale(), 0)));
    }
    if (digits <= type.precision()) {
      BigDecimal rounded = exact.setScale(type.scale(), RoundingMode.HALF_UP);
      if (rounded.precision() <= type.precision()) {
        return new Value.Exact(require(rounded));
      }
    }
    throw doesNotFit(type);
  }

  /** As {@link #coerce}, but it fails rather than round. */
  public static Value coerceExactly(Value number, DataType type) {
    Value coerced = coerce(number, type);
    if (number instanceof Value.Exact(BigDecimal exact) && Value.compare(number, coerced) != 0) {
      throw outOfRange(
          "%s has more than the %d places that this NUMERIC can keep; round it, or if the table is stored in the cluster, change the column's type with ALTER TABLE ... ALTER COLUMN ... TYPE NUMERIC"
              .formatted(exact, type.scale()));
    }
    return coerced;
  }

  public static StowageException overflow() {
    return outOfRange(
        "value overflows numeric format: a NUMERIC has at most %d digits on either side of the point"
            .formatted(MOST_DIGITS));
  }

  public static StowageException doesNotFit(DataType type) {
    return outOfRange("numeric field overflow: a value does not fit " + type);
  }

  private static long wholeDigits(BigDecimal number) {
    return number.signum() == 0 ? 0 : (long) number.precision() - number.scale();
  }

  private static StowageException outOfRange(String message) {
    return new StowageException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, message);
  }
}
