package io.stowage.columns.number;

import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * What cluster versions up to 5 computed otherwise than PostgreSQL. The subpartitionings that they
 * stored must still give each row the value that they gave it then.
 */
public final class FormerNumericMath {
  private static final MathContext AMPLE = new MathContext(80);
  private static final int LARGEST_EXACT_EXPONENT = 100_000;

  private FormerNumericMath() {}

  /** A quotient that is rounded once, to a scale. */
  public static Value divide(Value a, Value b, int scale) {
    return a instanceof Value.Exact(BigDecimal x)
            && b instanceof Value.Exact(BigDecimal y)
            && y.signum() != 0
        ? new Value.Exact(x.divide(y, scale, RoundingMode.HALF_UP))
        : NumericMath.divide(a, b);
  }

  public static double power(BigDecimal base, BigDecimal exponent) {
    // This also raises the errors.
    double roughly = CheckedDoubleMath.power(base.doubleValue(), exponent.doubleValue());
    if (exponent.stripTrailingZeros().scale() > 0) {
      return roughly;
    }
    if (Math.abs(exponent.doubleValue()) <= LARGEST_EXACT_EXPONENT) {
      return base.pow(exponent.intValue(), AMPLE).doubleValue();
    }
    // As a DOUBLE, every huge exponent is even.
    return exponent.toBigInteger().testBit(0) ? Math.copySign(roughly, base.signum()) : roughly;
  }

  public static double log(BigDecimal base, BigDecimal number) {
    double divisor = ln(base);
    double dividend = ln(number);
    if (divisor == 0) {
      throw NumericRangeChecks.divisionByZero();
    }
    double roughly = dividend / divisor + 0.0;
    double whole = Math.rint(roughly) + 0.0;
    if (Math.abs(roughly - whole) > 1e-9 || Math.abs(whole) > LARGEST_EXACT_EXPONENT) {
      return roughly;
    }
    // So close to a whole number, floor and ceil depend on which side of it the result lies.
    double side =
        number.divide(base.pow((int) whole, AMPLE), AMPLE).subtract(BigDecimal.ONE).doubleValue()
            / divisor;
    // PostgreSQL rounds to 16 places.
    if (Math.abs(side) < 0.5e-16) {
      return whole;
    }
    return side > 0
        ? Math.max(roughly, Math.nextUp(whole))
        : Math.min(roughly, Math.nextDown(whole));
  }

  /** Close to 1, the digits that count are those of the difference. */
  private static double ln(BigDecimal number) {
    double excess = number.subtract(BigDecimal.ONE).doubleValue();
    return Math.abs(excess) < 0.5
        ? StrictMath.log1p(excess)
        : CheckedDoubleMath.ln(number.doubleValue());
  }
}
