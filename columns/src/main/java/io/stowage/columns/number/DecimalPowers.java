package io.stowage.columns.number;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * Powers, roots and logarithms of DECIMALs. Where the result is a DOUBLE, the arguments are not
 * rounded first where that would show: log(10, 1000) is 3.
 */
public final class DecimalPowers {
  private static final MathContext AMPLE = new MathContext(80);
  public static final int LARGEST_EXACT_EXPONENT = 100_000;
  private static final MathContext PRECISE = new MathContext(40);
  private static final BigDecimal LN_OF_TEN = preciseLn(BigDecimal.TEN);

  /** The places of a logarithm from 0.1 to 10. */
  public static final int LOG_PLACES = 16;

  private DecimalPowers() {}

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

  /** For a whole exponent from 1 to {@link #LARGEST_EXACT_EXPONENT}. */
  public static BigDecimal wholePower(BigDecimal base, BigDecimal exponent) {
    BigDecimal power = base.pow(exponent.intValueExact(), AMPLE);
    // Far beyond any DECIMAL, writing out the zeros would take long.
    int digits = power.precision() - power.scale();
    return power.scaleByPowerOfTen(
        Math.clamp(digits, -AMPLE.getPrecision(), AMPLE.getPrecision()) - digits);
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

  /** With PostgreSQL's digits. */
  public static BigDecimal exactLn(BigDecimal number) {
    int places = Math.max(LOG_PLACES - magnitudeOfLn(number), number.stripTrailingZeros().scale());
    return preciseLn(number).setScale(places, RoundingMode.HALF_UP);
  }

  /** With PostgreSQL's digits. */
  public static BigDecimal exactLog(BigDecimal base, BigDecimal number) {
    BigDecimal divisor = base.compareTo(BigDecimal.TEN) == 0 ? LN_OF_TEN : preciseLn(base);
    BigDecimal dividend = preciseLn(number);
    if (divisor.signum() == 0) {
      throw NumericRangeChecks.divisionByZero();
    }
    int places = LOG_PLACES - magnitudeOfLn(number) + magnitudeOfLn(base);
    return dividend.divide(
        divisor, Math.max(places, number.stripTrailingZeros().scale()), RoundingMode.HALF_UP);
  }

  /** About the power of ten of a logarithm's first digit. PostgreSQL keeps 16 places beyond it. */
  private static int magnitudeOfLn(BigDecimal number) {
    BigDecimal excess = number.subtract(BigDecimal.ONE).abs();
    if (excess.compareTo(new BigDecimal("0.1")) > 0) {
      return (int) Math.log10(Math.abs(ln(number)));
    }
    return excess.signum() == 0 ? 0 : excess.precision() - excess.scale() - 1;
  }

  /** A step of Newton's method doubles the digits of the DOUBLE: ln x is y + x / exp(y) - 1. */
  private static BigDecimal preciseLn(BigDecimal number) {
    BigDecimal guess = new BigDecimal(ln(number), MathContext.DECIMAL64);
    // exp(y) is the 1024th power of a short series.
    BigDecimal part = guess.divide(BigDecimal.valueOf(1024));
    BigDecimal series = BigDecimal.ONE;
    for (int term = 20; term > 0; term--) {
      series = series.multiply(part).divide(BigDecimal.valueOf(term), PRECISE).add(BigDecimal.ONE);
    }
    return guess.add(number.divide(series.pow(1024, PRECISE), PRECISE)).subtract(BigDecimal.ONE);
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
