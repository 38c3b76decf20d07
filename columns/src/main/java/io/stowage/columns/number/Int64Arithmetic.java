package io.stowage.columns.number;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Arithmetic on 64-bit integers: on their codes if possible, and otherwise by loops without a
 * branch per row. Each returns an empty result if any row overflows.
 */
final class Int64Arithmetic {
  private Int64Arithmetic() {}

  static Optional<Vector> add(LongVector x, LongVector y) {
    LongVector coded = CodeArithmetic.add(x, y);
    return coded != null
        ? Optional.of(coded)
        : commutative(
            x,
            y,
            ValueBounds.of(x).plus(ValueBounds.of(y)),
            Int64Arithmetic::add,
            Int64Arithmetic::addConstant);
  }

  private static void addConstant(long[] a, long b, long[] results, int size) {
    for (int i = 0; i < size; i++) {
      results[i] = a[i] + b;
    }
  }

  private static boolean add(long[] a, long[] b, long[] results, int size) {
    long overflow = 0;
    for (int i = 0; i < size; i++) {
      long sum = a[i] + b[i];
      overflow |= (a[i] ^ sum) & (b[i] ^ sum);
      results[i] = sum;
    }
    return overflow >= 0;
  }

  static Optional<Vector> subtract(LongVector x, LongVector y) {
    LongVector coded = CodeArithmetic.subtract(x, y);
    return coded != null
        ? Optional.of(coded)
        : wide(x, y, ValueBounds.of(x).minus(ValueBounds.of(y)), Int64Arithmetic::subtract);
  }

  private static boolean subtract(long[] a, long[] b, long[] results, int size) {
    long overflow = 0;
    for (int i = 0; i < size; i++) {
      long difference = a[i] - b[i];
      overflow |= (a[i] ^ b[i]) & (a[i] ^ difference);
      results[i] = difference;
    }
    return overflow >= 0;
  }

  static Optional<Vector> multiply(LongVector x, LongVector y) {
    LongVector coded = CodeArithmetic.multiply(x, y);
    return coded != null
        ? Optional.of(coded)
        : commutative(
            x,
            y,
            ValueBounds.of(x).times(ValueBounds.of(y)),
            Int64Arithmetic::multiply,
            Int64Arithmetic::multiplyByConstant);
  }

  private static void multiplyByConstant(long[] a, long b, long[] results, int size) {
    for (int i = 0; i < size; i++) {
      results[i] = a[i] * b;
    }
  }

  private static boolean multiply(long[] a, long[] b, long[] results, int size) {
    for (int i = 0; i < size; i++) {
      results[i] = a[i] * b[i];
    }
    long overflow = 0;
    // Unlike the exact check, this bound runs on the processor's vector units.
    if (bits(a, size) + bits(b, size) >= Long.SIZE - 1) {
      for (int i = 0; i < size; i++) {
        overflow |= Math.multiplyHigh(a[i], b[i]) ^ (results[i] >> 63);
      }
    }
    return overflow == 0;
  }

  /** No divisor may be zero. */
  static Optional<Vector> divide(LongVector x, LongVector y, RoundingRule rounding) {
    LongVector coded = y.isConstant() ? CodeArithmetic.divide(x, y.min(), rounding) : null;
    if (coded == null && y.isConstant() && y.min() > 2 && within(x, 0, Long.MAX_VALUE - y.min())) {
      LongVector raised =
          (LongVector) add(x, LongVector.constant(rounding.carry(y.min()), x.size())).orElseThrow();
      long[] quotients = floorQuotients(raised, y.min());
      return Optional.of(
          new ValueBounds(0, Math.ceilDiv(x.max(), y.min()))
              .vector(quotients, x.size(), raised.arena()));
    }
    ValueBounds bounds =
        x.min() >= 0 && y.min() > 0 ? new ValueBounds(0, Math.ceilDiv(x.max(), y.min())) : null;
    return coded != null
        ? Optional.of(coded)
        : wide(x, y, bounds, (a, b, quotients, size) -> divide(a, b, quotients, size, rounding));
  }

  private static boolean divide(
      long[] a, long[] b, long[] quotients, int size, RoundingRule rounding) {
    long overflow = 0;
    for (int i = 0; i < size; i++) {
      long quotient = a[i] / b[i];
      overflow |= a[i] & b[i] & quotient;
      long sign = (a[i] ^ b[i]) >> 63 | 1;
      long rest = Math.abs(a[i] - quotient * b[i]);
      quotients[i] = quotient + (rounding.goesAway(rest, Math.abs(b[i]), sign < 0) ? sign : 0);
    }
    return overflow >= 0;
  }

  /** No divisor may be zero. */
  static Vector remainder(LongVector x, LongVector y) {
    LongVector coded = y.isConstant() && x.min() >= 0 ? CodeArithmetic.modulo(x, y.min()) : null;
    ValueBounds bounds =
        y.min() > 0 ? new ValueBounds(x.min() < 0 ? 1 - y.max() : 0, y.max() - 1) : null;
    if (coded == null && y.isConstant() && y.min() > 2 && within(x, 0, Long.MAX_VALUE)) {
      return withConstant(
          x, y.min(), new ValueBounds(0, y.min() - 1), Int64Arithmetic::remainderByConstant);
    }
    return coded != null ? coded : wide(x, y, bounds, Int64Arithmetic::remainder).orElseThrow();
  }

  /** As {@link #floorQuotients}, for values that are not negative. */
  private static void remainderByConstant(long[] a, long divisor, long[] results, int size) {
    long reciprocal = Long.divideUnsigned(-1, divisor);
    for (int i = 0; i < size; i++) {
      long rest = a[i] - Math.multiplyHigh(a[i], reciprocal) * divisor - divisor;
      results[i] = rest + (divisor & (rest >> 63));
    }
  }

  private static boolean remainder(long[] a, long[] b, long[] results, int size) {
    for (int i = 0; i < size; i++) {
      results[i] = a[i] % b[i];
    }
    return true;
  }

  /**
   * Whether all values are within the limits. These must be on either side of zero, and neither may
   * be {@code Long.MIN_VALUE}.
   */
  static boolean within(LongVector vector, long least, long most) {
    if (vector.min() >= least && vector.max() <= most) {
      return true;
    }
    long[] values = vector.values();
    int size = vector.size();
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

  /** A loop that writes results, and returns whether all of them fit. */
  private interface CheckedLoop {
    boolean run(long[] a, long[] b, long[] results, int size);
  }

  /** A loop whose second operand is the same in all rows, and whose results are known to fit. */
  private interface ConstantLoop {
    void run(long[] a, long b, long[] results, int size);
  }

  /**
   * Where the bounds rule an overflow out, a constant is neither checked nor spread over an array.
   */
  private static Optional<Vector> commutative(
      LongVector x,
      LongVector y,
      @Nullable ValueBounds bounds,
      CheckedLoop loop,
      ConstantLoop constantLoop) {
    if (bounds == null || !(x.isConstant() || y.isConstant())) {
      return wide(x, y, bounds, loop);
    }
    return Optional.of(
        y.isConstant()
            ? withConstant(x, y.min(), bounds, constantLoop)
            : withConstant(y, x.min(), bounds, constantLoop));
  }

  private static Vector withConstant(
      LongVector x, long constant, ValueBounds bounds, ConstantLoop loop) {
    long[] results = x.arena().longs(x.size());
    loop.run(x.values(), constant, results, x.size());
    return bounds.vector(results, x.size(), x.arena());
  }

  private static Optional<Vector> wide(
      LongVector x, LongVector y, @Nullable ValueBounds bounds, CheckedLoop loop) {
    VectorArena arena = x.arena().or(y.arena());
    long[] results = arena.longs(x.size());
    return loop.run(x.values(), y.values(), results, x.size())
        ? Optional.of(
            (bounds == null ? ValueBounds.UNKNOWN : bounds).vector(results, x.size(), arena))
        : Optional.empty();
  }

  /** Divides by a constant above 2. Multiplying by its reciprocal is wrong by one at most. */
  private static long[] floorQuotients(LongVector dividends, long divisor) {
    long reciprocal = Long.divideUnsigned(-1, divisor);
    long[] values = dividends.values();
    long[] quotients = dividends.arena().longs(dividends.size());
    for (int i = 0; i < dividends.size(); i++) {
      long estimate = Math.multiplyHigh(values[i], reciprocal);
      long rest = values[i] - estimate * divisor;
      quotients[i] = estimate + (rest >> 63) + ((divisor - 1 - rest) >>> 63);
    }
    return quotients;
  }
}
