package io.stowage.columns.number;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.VectorArena;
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

  private static final long LARGEST_DIVISOR = (1L << 61) - 1;

  private static final long[] WRAPPED_POWERS = UnscaledDecimalArithmetic.POWERS.low();
  private static final double[] POWERS =
      IntStream.range(0, UnscaledDecimalArithmetic.POWERS.size())
          .mapToDouble(n -> UnscaledDecimalArithmetic.POWERS.unscaled(n).doubleValue())
          .toArray();

  private ShortDivision() {}

  /** Empty unless both vectors are narrow, and every row is within the limits. */
  static Optional<NumericVector> divide(NumericVector a, NumericVector b) {
    if (!a.isNarrow()
        || !b.isNarrow()
        || UnscaledDecimalArithmetic.hasZero(b.unscaled())
        || !Int64Arithmetic.within((LongVector) a.unscaled(), -Long.MAX_VALUE, Long.MAX_VALUE)
        || !Int64Arithmetic.within((LongVector) b.unscaled(), -LARGEST_DIVISOR, LARGEST_DIVISOR)) {
      return Optional.empty();
    }
    int size = a.size();
    VectorArena arena = a.arena().or(b.arena());
    long[] dividends = a.low();
    long[] divisors = b.low();
    int[] scales = leadingGroups(dividends, a.scale(), size, arena);
    int[] ofDivisors = leadingGroups(divisors, b.scale(), size, arena);
    int operandScale = Math.max(a.scale(), b.scale());
    int greatest = 0;
    for (int row = 0; row < size; row++) {
      scales[row] = NumericScales.ofQuotient(scales[row], ofDivisors[row], operandScale);
      greatest = Math.max(greatest, scales[row]);
    }
    int moreZeros = b.scale() - a.scale();
    if (greatest + moreZeros >= POWERS.length || greatest > NumericVector.MAX_INLINE_SCALE) {
      return Optional.empty();
    }
    // Short loops let the processor work on many rows at once.
    double[] reciprocals = arena.doubles(size);
    for (int row = 0; row < size; row++) {
      reciprocals[row] = 1 / Math.abs((double) divisors[row]);
    }
    // The quotient is upper * 2^32 + lower.
    long[] upper = arena.longs(size);
    long[] lower = arena.longs(size);
    for (int row = 0; row < size; row++) {
      double dividend = Math.abs((double) dividends[row]) * POWERS[scales[row] + moreZeros];
      double estimate = dividend * reciprocals[row];
      if (dividend > LARGEST_DIVIDEND || estimate > LARGEST_QUOTIENT) {
        return Optional.empty();
      }
      double top = Math.floor(estimate * 0x1p-32);
      upper[row] = (long) top;
      lower[row] = (long) (estimate - top * 0x1p32);
    }
    for (int row = 0; row < size; row++) {
      long y = Math.abs(divisors[row]);
      long remainder =
          Math.abs(dividends[row]) * WRAPPED_POWERS[scales[row] + moreZeros]
              - ((upper[row] << 32) + lower[row]) * y;
      long correction = (long) Math.rint(remainder * reciprocals[row]);
      long twiceTheRest = 2 * (remainder - correction * y);
      lower[row] += correction + ((y - 1 - twiceTheRest) >>> 63) - ((twiceTheRest + y) >>> 63);
    }
    byte[] places = new byte[size];
    for (int row = 0; row < size; row++) {
      long sign = (dividends[row] ^ divisors[row]) >> 63;
      long top = (upper[row] ^ sign) - sign;
      long rest = (lower[row] ^ sign) - sign;
      upper[row] = (top + (rest >> 32)) >> 32;
      lower[row] = (top << 32) + rest;
      places[row] = (byte) scales[row];
    }
    return Optional.of(
        NumericVector.of(new Int128Vector(upper, lower, null, size).narrow(), places));
  }

  private static int[] leadingGroups(long[] unscaled, int scale, int size, VectorArena arena) {
    int[] groups = arena.ints(size);
    for (int row = 0; row < size; row++) {
      groups[row] = NumericScales.leadingGroup(Math.abs(unscaled[row]), scale);
    }
    return groups;
  }
}
