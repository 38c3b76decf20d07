package io.stowage.columns.number;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.UnscaledRegister;
import io.stowage.columns.vector.Vector;
import java.util.Optional;

/** Arithmetic loops over 128-bit integers. Each returns an empty result if any row overflows. */
final class Int128Arithmetic {

  private final long[] high;
  private final long[] low;

  private Int128Arithmetic(int size) {
    high = new long[size];
    low = new long[size];
  }

  static Optional<Vector> add(Int128Vector a, Int128Vector b) {
    Int128Arithmetic sums = new Int128Arithmetic(a.size());
    long overflow = 0;
    for (int i = 0; i < a.size(); i++) {
      long low = a.low()[i] + b.low()[i];
      long high = a.high()[i] + b.high()[i] + (Long.compareUnsigned(low, a.low()[i]) < 0 ? 1 : 0);
      overflow |= (a.high()[i] ^ high) & (b.high()[i] ^ high);
      sums.set(i, high, low, 0);
    }
    return sums.unless(overflow < 0);
  }

  static Optional<Vector> subtract(Int128Vector a, Int128Vector b) {
    Int128Arithmetic differences = new Int128Arithmetic(a.size());
    long overflow = 0;
    for (int i = 0; i < a.size(); i++) {
      long borrow = Long.compareUnsigned(a.low()[i], b.low()[i]) < 0 ? 1 : 0;
      long high = a.high()[i] - b.high()[i] - borrow;
      overflow |= (a.high()[i] ^ b.high()[i]) & (a.high()[i] ^ high);
      differences.set(i, high, a.low()[i] - b.low()[i], 0);
    }
    return differences.unless(overflow < 0);
  }

  /** Multiplies 64-bit factors, whose product always fits. */
  static Vector multiply(long[] a, long[] b, int size) {
    Int128Arithmetic products = new Int128Arithmetic(size);
    for (int i = 0; i < size; i++) {
      products.set(i, Math.multiplyHigh(a[i], b[i]), a[i] * b[i], 0);
    }
    return products.vector();
  }

  static Optional<Vector> multiply(Int128Vector a, Int128Vector b) {
    Int128Arithmetic products = new Int128Arithmetic(a.size());
    for (int i = 0; i < a.size(); i++) {
      long aHigh = magnitudeHigh(a, i);
      long bHigh = magnitudeHigh(b, i);
      long aLow = magnitudeLow(a, i);
      long bLow = magnitudeLow(b, i);
      // At most one factor may have a high word, which is multiplied by the other's low word.
      long big = aHigh | bHigh;
      long small = aHigh != 0 ? bLow : aLow;
      long carried = Math.unsignedMultiplyHigh(aLow, bLow);
      long high = big * small + carried;
      if ((aHigh != 0 && bHigh != 0)
          || Math.unsignedMultiplyHigh(big, small) != 0
          || (big * small | carried | high) < 0) {
        return Optional.empty();
      }
      products.set(i, high, aLow * bLow, (a.high()[i] ^ b.high()[i]) >> 63);
    }
    return Optional.of(products.vector());
  }

  /** No divisor may be zero. */
  static Optional<Vector> divide(Int128Vector a, long[] b, RoundingRule rounding) {
    Int128Arithmetic quotients = new Int128Arithmetic(a.size());
    long overflow = 0;
    for (int i = 0; i < a.size(); i++) {
      long divisor = Math.abs(b[i]);
      long aHigh = magnitudeHigh(a, i);
      long aLow = magnitudeLow(a, i);
      long high = Long.divideUnsigned(aHigh, divisor);
      long low = UnscaledRegister.quotient(aHigh - high * divisor, aLow, divisor);
      long sign = (a.high()[i] ^ b[i]) >> 63;
      if (rounding.goesAway(aLow - low * divisor, divisor, sign < 0)) {
        low++;
        high += low == 0 ? 1 : 0;
      }
      overflow |= high;
      quotients.set(i, high, low, sign);
    }
    return quotients.unless(overflow < 0);
  }

  static long magnitudeHigh(Int128Vector values, int row) {
    return negatedHigh(values.high()[row], values.low()[row], values.high()[row] >> 63);
  }

  static long magnitudeLow(Int128Vector values, int row) {
    long sign = values.high()[row] >> 63;
    return (values.low()[row] ^ sign) - sign;
  }

  private static long negatedHigh(long high, long low, long sign) {
    return (high ^ sign) - (low == 0 ? sign : 0);
  }

  /** Stores a number, negated if {@code sign} is all ones. */
  private void set(int row, long highBits, long lowBits, long sign) {
    high[row] = negatedHigh(highBits, lowBits, sign);
    low[row] = (lowBits ^ sign) - sign;
  }

  private Optional<Vector> unless(boolean overflow) {
    return overflow ? Optional.empty() : Optional.of(vector());
  }

  private Vector vector() {
    return new Int128Vector(high, low, null, low.length).narrow();
  }
}
