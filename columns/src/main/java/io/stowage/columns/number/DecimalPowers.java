package io.stowage.columns.number;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * Powers, roots and logarithms of DECIMALs. Only a root is a DECIMAL too. The others are DOUBLEs,
 * but their arguments are not rounded first where that would show: log(10, 1000) is 3.
 */
public final class DecimalPowers {
  private static final MathContext AMPLE = new MathContext(80);
  private static final int LARGEST_EXACT_EXPONENT = 100_000;

  private DecimalPowers() {}

  public static double power(BigDecimal base, BigDecimal exponent) {
    // This also raises the errors.
    double roughly = CheckedDoubleMath.power(base.doubleValue(), exponent.doubleValue());
    boolean isWhole =
        exponent.stripTrailingZeros().scale() <= 0
            && Math.abs(exponent.doubleValue()) <= LARGEST_EXACT_EXPONENT;
    return isWhole ? base.pow(exponent.intValue(), AMPLE).doubleValue() : roughly;
  }

  /** Rounded to so many places, which are at least the number's own. */
  static BigDecimal sqrt(BigDecimal number, int places) {
    // This also raises the error.
    if (CheckedDoubleMath.sqrt(number.doubleValue()) == 0) {
      return BigDecimal.ZERO;
    }
    BigInteger root = number.movePointRight(2 * (places + 1)).toBigInteger().sqrt();
    return new BigDecimal(root, places + 1).setScale(places, RoundingMode.HALF_UP);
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
