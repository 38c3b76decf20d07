package io.stowage.columns.number;

import java.math.BigDecimal;
import java.math.MathContext;

/**
 * Powers, roots and logarithms of DECIMALs. The results are DOUBLEs, but the arguments are not
 * rounded to DOUBLEs first where that would show: log(10, 1000) is 3, and sqrt(1.21) is 1.1.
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

  public static double sqrt(BigDecimal number) {
    double roughly = CheckedDoubleMath.sqrt(number.doubleValue());
    if (roughly == 0) {
      return 0;
    }
    // One step of Newton's method doubles the digits that are right.
    BigDecimal guess = BigDecimal.valueOf(roughly);
    return guess.add(number.divide(guess, MathContext.DECIMAL128)).doubleValue() / 2;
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
