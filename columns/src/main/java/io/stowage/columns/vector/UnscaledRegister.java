package io.stowage.columns.vector;

import java.util.stream.LongStream;

/** One unscaled value of 128 bits, whose decimal point can be moved without allocating. */
public final class UnscaledRegister {
  /** The greatest power of ten that fits a long. */
  public static final int LONG_DIGITS = 18;

  /** The greatest power of ten that fits an int. */
  private static final int INT_DIGITS = 9;

  private static final long HALF_MASK = 0xFFFF_FFFFL;

  private static final long[] TENS =
      LongStream.iterate(1, ten -> ten * 10).limit(LONG_DIGITS + 1).toArray();

  // The magnitude, which is unsigned, and all ones if the value is negative.
  private long high;
  private long low;
  private long sign;

  public static long powerOfTen(int exponent) {
    return TENS[exponent];
  }

  /** The number of digits of a long that is not negative, which is 0 for zero. */
  public static int digitsIn(long value) {
    // A digit takes about 4096 / 1233 bits.
    int least = (Long.SIZE - Long.numberOfLeadingZeros(value)) * 1233 / 4096;
    return least + (int) ((TENS[least] - 1 - value) >>> 63);
  }

  public UnscaledRegister load(long highBits, long lowBits) {
    sign = highBits >> 63;
    high = (highBits ^ sign) - (lowBits == 0 ? sign : 0);
    low = (lowBits ^ sign) - sign;
    return this;
  }

  public UnscaledRegister load(NumericVector numbers, int row) {
    return load(numbers.high(row), numbers.low(row));
  }

  public long high() {
    return (high ^ sign) - (low == 0 ? sign : 0);
  }

  public long low() {
    return (low ^ sign) - sign;
  }

  /** Whether the value and its negation both fit a long. */
  public boolean fitsLong() {
    return high == 0 && low >= 0;
  }

  /** Whether the magnitude is below a positive number of 128 bits. */
  boolean isBelow(long limitHigh, long limitLow) {
    return high == limitHigh
        ? Long.compareUnsigned(low, limitLow) < 0
        : Long.compareUnsigned(high, limitHigh) < 0;
  }

  /**
   * Multiplies by a power of ten, which may be negative. Returns false, and leaves the content
   * arbitrary, if the result is not a whole number of 128 bits.
   */
  public boolean tryShift(int places) {
    for (int left = places; left > 0; left -= LONG_DIGITS) {
      if (!multiply(TENS[Math.min(left, LONG_DIGITS)])) {
        return false;
      }
    }
    for (int left = -places; left > 0; left -= INT_DIGITS) {
      if (divide(TENS[Math.min(left, INT_DIGITS)]) != 0) {
        return false;
      }
    }
    return true;
  }

  /** Removes up to so many zeros from the end, and returns how many it removed. */
  public int stripZeros(int most) {
    for (int stripped = 0; stripped < most; stripped++) {
      long highBefore = high;
      long lowBefore = low;
      if ((low & 1) != 0 || divide(10) != 0) {
        high = highBefore;
        low = lowBefore;
        return stripped;
      }
    }
    return most;
  }

  /** Divides by a positive int, toward zero, and returns the magnitude of the remainder. */
  public long divide(long divisor) {
    if (fitsLong()) {
      long rest = low % divisor;
      low /= divisor;
      return rest;
    }
    long upper = Long.remainderUnsigned(high, divisor) << 32 | low >>> 32;
    long lower = (upper % divisor) << 32 | (low & HALF_MASK);
    high = Long.divideUnsigned(high, divisor);
    low = (upper / divisor) << 32 | (lower / divisor);
    return lower % divisor;
  }

  private boolean multiply(long factor) {
    long carried = Math.unsignedMultiplyHigh(low, factor);
    long upper = high * factor;
    boolean fits = Math.unsignedMultiplyHigh(high, factor) == 0 && (upper | (upper + carried)) >= 0;
    high = upper + carried;
    low *= factor;
    return fits;
  }
}
