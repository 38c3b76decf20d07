package io.stowage.columns.number;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.NumericVector;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Divides NUMERICs of up to 64 bits without an integer division. A double gives the first 50 bits
 * of the quotient. What is then left of the dividend fits a long, so it can be found in arithmetic
 * that wraps around, and gives the last bits.
 */
final class ShortDivision {
  /** Up to this dividend with its zeros appended, the first remainder fits a long. */
  private static final double LARGEST_DIVIDEND = 0x1p111;

  /** Up to this quotient, the second estimate is wrong by one at most. */
  private static final double LARGEST_QUOTIENT = 0x1p90;

  private static final long[] WRAPPED_POWERS = UnscaledDecimalArithmetic.POWERS.low();
  private static final double[] POWERS =
      IntStream.range(0, UnscaledDecimalArithmetic.POWERS.size())
          .mapToDouble(n -> UnscaledDecimalArithmetic.POWERS.unscaled(n).doubleValue())
          .toArray();

  private ShortDivision() {}

  /** Empty unless both vectors are narrow, and every row is within the limits. */
  static Optional<NumericVector> divide(NumericVector a, NumericVector b) {
    if (!a.isNarrow() || !b.isNarrow()) {
      return Optional.empty();
    }
    long[] dividends = a.low();
    long[] divisors = b.low();
    int dividendScale = a.scale();
    int divisorScale = b.scale();
    long[] high = new long[a.size()];
    long[] low = new long[a.size()];
    byte[] scales = new byte[a.size()];
    for (int row = 0; row < low.length; row++) {
      long x = Math.abs(dividends[row]);
      long y = Math.abs(divisors[row]);
      if (x < 0 || y <= 0 || y >= 1L << 61) {
        return Optional.empty();
      }
      int scale =
          NumericScales.ofQuotient(
              NumericScales.leadingGroup(x, dividendScale),
              NumericScales.leadingGroup(y, divisorScale),
              Math.max(dividendScale, divisorScale));
      int zeros = scale + divisorScale - dividendScale;
      if (zeros >= POWERS.length || scale > NumericVector.MAX_INLINE_SCALE) {
        return Optional.empty();
      }
      double dividend = x * POWERS[zeros];
      double reciprocal = 1.0 / y;
      double estimate = dividend * reciprocal;
      if (dividend > LARGEST_DIVIDEND || estimate > LARGEST_QUOTIENT) {
        return Optional.empty();
      }
      // The quotient is upper * 2^32 + lower.
      long upper = (long) (estimate * 0x1p-32);
      long lower = (long) (estimate - upper * 0x1p32);
      long remainder = x * WRAPPED_POWERS[zeros] - ((upper << 32) + lower) * y;
      long correction = (long) Math.rint(remainder * reciprocal);
      long twiceTheRest = 2 * (remainder - correction * y);
      lower += correction + ((y - 1 - twiceTheRest) >>> 63) - ((twiceTheRest + y) >>> 63);

      long sign = (dividends[row] ^ divisors[row]) >> 63;
      upper = (upper ^ sign) - sign;
      lower = (lower ^ sign) - sign;
      high[row] = (upper + (lower >> 32)) >> 32;
      low[row] = (upper << 32) + lower;
      scales[row] = (byte) scale;
    }
    return Optional.of(
        NumericVector.of(new Int128Vector(high, low, null, low.length).narrow(), scales));
  }
}
