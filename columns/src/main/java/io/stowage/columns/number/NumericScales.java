package io.stowage.columns.number;

import io.stowage.columns.vector.UnscaledRegister;
import java.math.BigDecimal;
import java.util.stream.IntStream;

/**
 * The scales that PostgreSQL 15 gives to results that cannot be exact. It aims at 16 significant
 * digits, judges a result's size only roughly, and never gives fewer places than an argument has.
 *
 * <p>The rough judgement counts digits in groups of four, so {@code 1 / 3.0} has 20 places, {@code
 * 4 / 3.0} has 16, and {@code 40000 / 3.0} has 12.
 */
final class NumericScales {
  /** No rounded result gets more places than these. */
  static final int MOST_PLACES = 1000;

  static final double LOG10_OF_E = 0.434294481903252;

  private static final int SIGNIFICANT_DIGITS = 16;
  private static final int GROUP_DIGITS = 4;
  private static final int GROUP_BITS = 16;
  private static final BigDecimal TENTH = new BigDecimal("0.1");

  /**
   * From 10^4 down, and a little too large, so that a multiple of a power of ten is not cut short.
   */
  private static final double[] RECIPROCALS =
      IntStream.range(-GROUP_DIGITS, UnscaledRegister.LONG_DIGITS)
          .mapToDouble(n -> BigDecimal.ONE.movePointLeft(n).doubleValue() * (1 + 0x1p-50))
          .toArray();

  private NumericScales() {}

  /**
   * Packs the position of a number's first group of four digits, which is 0 from 1 to 9999 and -1
   * from 0.0001 to 0.9999, with the value of that group. It is 0 for zero.
   */
  static int leadingGroup(BigDecimal number) {
    if (number.signum() == 0) {
      return 0;
    }
    int position = groupPosition(number);
    return (position << GROUP_BITS)
        + Math.abs(number.scaleByPowerOfTen(-GROUP_DIGITS * position).intValue());
  }

  /** The same, for a magnitude that is not negative, at a scale. */
  static int leadingGroup(long magnitude, int scale) {
    if (magnitude == 0) {
      return 0;
    }
    int digits = UnscaledRegister.digitsIn(magnitude);
    int exponent = digits - scale - 1;
    int position = exponent >> Integer.numberOfTrailingZeros(GROUP_DIGITS);
    // So many digits come after the first group, or are missing from it if this is negative.
    int beyond = scale + GROUP_DIGITS * position;
    long group =
        magnitude < 1L << 48
            ? (long) (magnitude * RECIPROCALS[beyond + GROUP_DIGITS])
            : magnitude / UnscaledRegister.powerOfTen(beyond);
    return (position << GROUP_BITS) + (int) group;
  }

  /** For two {@linkplain #leadingGroup leading groups}, and the greater of the operands' scales. */
  static int ofQuotient(int dividend, int divisor, int operandScale) {
    int groups = (dividend >> GROUP_BITS) - (divisor >> GROUP_BITS);
    // One group fewer, unless the dividend's first group is the greater.
    int fewer = ((char) dividend - (char) divisor - 1) >>> 31;
    return forExponent(GROUP_DIGITS * (groups - fewer), operandScale);
  }

  static int ofRoot(BigDecimal number) {
    return ofRootAt(groupPosition(number), number.scale());
  }

  static int ofRoot(long unscaled, int scale) {
    return ofRootAt(leadingGroup(unscaled, scale) >> GROUP_BITS, scale);
  }

  private static int ofRootAt(int groupPosition, int scale) {
    return forExponent(2 * groupPosition + 1, scale);
  }

  /** For a result whose first digit is thought to stand for ten to the power of the exponent. */
  static int forExponent(int exponent, int operandScale) {
    return Math.min(Math.max(SIGNIFICANT_DIGITS - exponent, operandScale), MOST_PLACES);
  }

  /** About the power of ten of the first digit of a positive number's natural logarithm. */
  static int exponentOfLn(BigDecimal number) {
    int position = groupPosition(number);
    if (position == 0 || position == -1) {
      BigDecimal excess = number.subtract(BigDecimal.ONE).abs();
      if (excess.compareTo(TENTH) <= 0) {
        return excess.signum() == 0 ? 0 : excess.precision() - excess.scale() - 1;
      }
    }
    // Only the first two groups count.
    int dropped = GROUP_DIGITS * (position - 1);
    long kept = number.scaleByPowerOfTen(-dropped).longValue();
    return (int) StrictMath.log10(Math.abs(StrictMath.log((double) kept) + dropped / LOG10_OF_E));
  }

  private static int groupPosition(BigDecimal number) {
    return number.signum() == 0
        ? 0
        : Math.floorDiv(number.precision() - number.scale() - 1, GROUP_DIGITS);
  }
}
