package io.stowage.columns.number;

import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * The variance of exact numbers, with the places that PostgreSQL gives it: at least those of a
 * square, and enough for 16 digits. It counts these in groups of four, so the variance of 1, 2 and
 * 4 is 2.3333333333333333, and that of 1 and 2 is 0.50000000000000000000.
 */
public final class DecimalVariance {
  private static final int FEWEST_DIGITS = 16;
  private static final int GROUP = 4;

  private DecimalVariance() {}

  /** The variance of values that show at least so many places. */
  public static BigDecimal of(BigDecimal numerator, BigDecimal divisor, int shownPlaces) {
    if (numerator.signum() == 0) {
      return BigDecimal.ZERO;
    }
    int groups = firstGroup(numerator) - firstGroup(divisor);
    if (leadingDigits(numerator) <= leadingDigits(divisor)) {
      groups--;
    }
    int ofValues = Math.max(shownPlaces, Math.ceilDiv(numerator.stripTrailingZeros().scale(), 2));
    return numerator.divide(
        divisor, Math.max(FEWEST_DIGITS - GROUP * groups, 2 * ofValues), RoundingMode.HALF_UP);
  }

  /** A standard deviation has the places of its variance. */
  public static BigDecimal root(BigDecimal variance) {
    return DecimalPowers.sqrt(variance, variance.scale());
  }

  /** It is 0 from 1 to 9999, and -1 from 0.0001 to 0.9999. */
  private static int firstGroup(BigDecimal number) {
    return Math.floorDiv(number.precision() - number.scale() - 1, GROUP);
  }

  private static int leadingDigits(BigDecimal number) {
    return number.movePointLeft(GROUP * firstGroup(number)).intValue();
  }
}
