package io.stowage.columns.number;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import java.util.Optional;

/**
 * Arithmetic loops over 64-bit integers, without a branch per row. Each returns an empty result if
 * any row overflows.
 */
final class Int64Arithmetic {
  private Int64Arithmetic() {}

  static Optional<Vector> add(long[] a, long[] b, int size) {
    long[] sums = new long[size];
    long overflow = 0;
    for (int i = 0; i < size; i++) {
      long sum = a[i] + b[i];
      overflow |= (a[i] ^ sum) & (b[i] ^ sum);
      sums[i] = sum;
    }
    return unless(overflow < 0, sums);
  }

  static Optional<Vector> subtract(long[] a, long[] b, int size) {
    long[] differences = new long[size];
    long overflow = 0;
    for (int i = 0; i < size; i++) {
      long difference = a[i] - b[i];
      overflow |= (a[i] ^ b[i]) & (a[i] ^ difference);
      differences[i] = difference;
    }
    return unless(overflow < 0, differences);
  }

  static Optional<Vector> multiply(long[] a, long[] b, int size) {
    long[] products = new long[size];
    for (int i = 0; i < size; i++) {
      products[i] = a[i] * b[i];
    }
    long overflow = 0;
    // Unlike the exact check, this bound runs on the processor's vector units.
    if (bits(a, size) + bits(b, size) >= Long.SIZE - 1) {
      for (int i = 0; i < size; i++) {
        overflow |= Math.multiplyHigh(a[i], b[i]) ^ (products[i] >> 63);
      }
    }
    return unless(overflow != 0, products);
  }

  static Optional<Vector> multiply(long[] values, long positiveFactor, int size) {
    long limit = Long.MAX_VALUE / positiveFactor;
    if (!within(values, size, -limit, limit)) {
      return Optional.empty();
    }
    long[] products = new long[size];
    for (int i = 0; i < size; i++) {
      products[i] = values[i] * positiveFactor;
    }
    return Optional.of(LongVector.of(products));
  }

  /** No divisor may be zero. */
  static Optional<Vector> divide(long[] a, long[] b, int size, RoundingRule rounding) {
    long[] quotients = new long[size];
    long overflow = 0;
    for (int i = 0; i < size; i++) {
      long quotient = a[i] / b[i];
      overflow |= a[i] & b[i] & quotient;
      long sign = (a[i] ^ b[i]) >> 63 | 1;
      long rest = Math.abs(a[i] - quotient * b[i]);
      quotients[i] = quotient + (rounding.goesAway(rest, Math.abs(b[i]), sign < 0) ? sign : 0);
    }
    return unless(overflow < 0, quotients);
  }

  /** No divisor may be zero. */
  static Vector remainder(long[] a, long[] b, int size) {
    long[] remainders = new long[size];
    for (int i = 0; i < size; i++) {
      remainders[i] = a[i] % b[i];
    }
    return LongVector.of(remainders);
  }

  /**
   * Whether all values are within the limits. These must be on either side of zero, and neither may
   * be {@code Long.MIN_VALUE}.
   */
  static boolean within(long[] values, int size, long least, long most) {
    long outside = 0;
    for (int i = 0; i < size; i++) {
      long value = values[i];
      outside |= ((value - least) & value) | ((most - value) & ~value);
    }
    return outside >= 0;
  }

  /** Returns an exponent such that no value's magnitude exceeds two to that power. */
  private static int bits(long[] values, int size) {
    long any = 0;
    for (int i = 0; i < size; i++) {
      any |= values[i] ^ (values[i] >> 63);
    }
    return Long.SIZE - Long.numberOfLeadingZeros(any);
  }

  private static Optional<Vector> unless(boolean overflow, long[] values) {
    return overflow ? Optional.empty() : Optional.of(LongVector.of(values));
  }
}
