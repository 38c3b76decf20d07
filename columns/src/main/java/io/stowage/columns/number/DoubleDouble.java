package io.stowage.columns.number;

import io.stowage.columns.vector.NumericVectorBuilder;
import java.math.BigDecimal;
import java.util.Optional;

/**
 * A number of about 31 digits, as the sum of two doubles. That is enough to find the 16 to 22
 * places of most roots and logarithms without big integers, and to know when it is not.
 */
record DoubleDouble(double high, double low) {
  /** Up to this power of ten, a double is exact. */
  static final int MOST_PLACES = 22;

  private static final double[] POWERS_OF_TEN = new double[MOST_PLACES + 1];

  static {
    POWERS_OF_TEN[0] = 1;
    for (int i = 1; i <= MOST_PLACES; i++) {
      POWERS_OF_TEN[i] = 10 * POWERS_OF_TEN[i - 1];
    }
  }

  static double powerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  static DoubleDouble of(double value) {
    return new DoubleDouble(value, 0);
  }

  /** Empty for a number with too many digits or places. */
  static Optional<DoubleDouble> of(BigDecimal number) {
    if (number.precision() > 30 || number.scale() < 0 || number.scale() > MOST_PLACES) {
      return Optional.empty();
    }
    BigDecimal units = number.scaleByPowerOfTen(number.scale());
    return Optional.of(
        number.precision() <= UnscaledDecimalArithmetic.LONG_DIGITS
            ? of(units.longValue(), number.scale())
            : nearest(units).dividedBy(of(POWERS_OF_TEN[number.scale()])));
  }

  static DoubleDouble of(long unscaled, int scale) {
    long upper = unscaled & -1L << Integer.SIZE;
    return of((double) upper)
        .plus(of((double) (unscaled - upper)))
        .dividedBy(of(POWERS_OF_TEN[scale]));
  }

  static DoubleDouble nearest(BigDecimal number) {
    double high = number.doubleValue();
    return new DoubleDouble(high, number.subtract(new BigDecimal(high)).doubleValue());
  }

  DoubleDouble plus(DoubleDouble other) {
    double sum = high + other.high;
    double part = sum - high;
    return normalized(sum, (high - (sum - part)) + (other.high - part) + low + other.low);
  }

  DoubleDouble times(double factor) {
    double product = high * factor;
    return normalized(product, Math.fma(high, factor, -product) + low * factor);
  }

  DoubleDouble times(DoubleDouble other) {
    double product = high * other.high;
    return normalized(
        product, Math.fma(high, other.high, -product) + high * other.low + low * other.high);
  }

  DoubleDouble dividedBy(DoubleDouble other) {
    double quotient = high / other.high;
    return normalized(quotient, plus(other.times(-quotient)).high / other.high);
  }

  /** Of a positive number. */
  DoubleDouble sqrt() {
    double root = Math.sqrt(high);
    return normalized(root, (Math.fma(-root, root, high) + low) / (2 * root));
  }

  /** Rounds to a scale. It is empty unless all numbers within {@code error} round alike. */
  Optional<BigDecimal> rounded(int scale, double error) {
    NumericVectorBuilder one = new NumericVectorBuilder(1);
    return appendRounded(scale, error, one)
        ? Optional.of(one.build().decimal(0))
        : Optional.empty();
  }

  /** As {@link #rounded}, and returns whether it has appended a number. */
  boolean appendRounded(int scale, double error, NumericVectorBuilder out) {
    if (scale > MOST_PLACES) {
      return false;
    }
    DoubleDouble units = times(POWERS_OF_TEN[scale]);
    // The whole number is upper * 2^40 + middle + step. The doubt keeps each part within a long.
    double upper = Math.rint(units.high * 0x1p-40);
    double middle = Math.rint(units.high - upper * 0x1p40);
    double rest = (units.high - upper * 0x1p40 - middle) + units.low;
    double step = Math.rint(rest);
    double doubt = error * POWERS_OF_TEN[scale] + Math.abs(units.high) * 1e-30 + 1e-12;
    if (!(Math.abs(rest - step) + doubt < 0.5)) {
      return false;
    }
    long lower = (long) middle + (long) step;
    long shifted = (long) upper << 40;
    long low = shifted + lower;
    long carry = Long.compareUnsigned(low, shifted) < 0 ? 1 : 0;
    out.append(((long) upper >> 24) + (lower >> 63) + carry, low, scale);
    return true;
  }

  private static DoubleDouble normalized(double large, double small) {
    double sum = large + small;
    return new DoubleDouble(sum, small - (sum - large));
  }
}
