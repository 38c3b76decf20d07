package io.stowage.columns.vector;

import java.util.stream.LongStream;

/** One unscaled value of 128 bits, whose decimal point can be moved without allocating. */
public class UnscaledRegister {
  /** The greatest power of ten that fits a long. */
  public static final int LONG_DIGITS = 18;

  private static final long HALF_MASK = 0xFFFF_FFFFL;

  private static final long[] TENS =
      LongStream.iterate(1, ten -> ten * 10).limit(LONG_DIGITS + 1).toArray();

  // The magnitude, which is unsigned, and all ones if the value is negative.
  protected long high;
  protected long low;
  protected long sign;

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
    for (int left = -places; left > 0; left -= LONG_DIGITS) {
      if (divide(TENS[Math.min(left, LONG_DIGITS)]) != 0) {
        return false;
      }
    }
    return true;
  }

  /** Removes up to so many zeros from the end, and returns how many it removed. */
  public int stripZeros(int most) {
    int stripped = 0;
    while (stripped < most && (low & 1) == 0 && divideExactly(10)) {
      stripped++;
    }
    return stripped;
  }

  /** Divides by a positive int, toward zero, and returns the magnitude of the remainder. */
  public long divide(long divisor) {
    long upper = Long.compareUnsigned(high, divisor) < 0 ? 0 : Long.divideUnsigned(high, divisor);
    long lower = quotient(high - upper * divisor, low, divisor);
    long remainder = low - lower * divisor;
    high = upper;
    low = lower;
    return remainder;
  }

  /** Divides by a positive long if that leaves no remainder, and otherwise changes nothing. */
  protected boolean divideExactly(long divisor) {
    long highBefore = high;
    long lowBefore = low;
    if (divide(divisor) == 0) {
      return true;
    }
    high = highBefore;
    low = lowBefore;
    return false;
  }

  /** Unsigned long division in base 2^32, of a number whose high word is below the divisor. */
  public static long quotient(long high, long low, long divisor) {
    if (high == 0) {
      return Long.divideUnsigned(low, divisor);
    }
    int shift = Long.numberOfLeadingZeros(divisor);
    long normalized = divisor << shift;
    long top = high << shift | low >>> 1 >>> (63 - shift);
    long rest = low << shift;
    long first = digit(top, rest >>> 32, normalized);
    long remainder = (top << 32 | rest >>> 32) - first * normalized;
    return first << 32 | digit(remainder, rest & HALF_MASK, normalized);
  }

  /**
   * Computes one quotient digit. The first estimate uses only the divisor's top half, and is too
   * large by at most two.
   */
  private static long digit(long top, long next, long divisor) {
    long guess = Long.divideUnsigned(top, divisor >>> 32);
    long rest = top - guess * (divisor >>> 32);
    while (rest <= HALF_MASK
        && (guess > HALF_MASK
            || Long.compareUnsigned(guess * (divisor & HALF_MASK), rest << 32 | next) > 0)) {
      guess--;
      rest += divisor >>> 32;
    }
    return guess;
  }

  /** Multiplies by a long that is not negative, and returns whether the product fits. */
  protected boolean multiply(long factor) {
    long carried = Math.unsignedMultiplyHigh(low, factor);
    long upper = high * factor;
    boolean fits = Math.unsignedMultiplyHigh(high, factor) == 0 && (upper | (upper + carried)) >= 0;
    high = upper + carried;
    low *= factor;
    return fits;
  }
}
