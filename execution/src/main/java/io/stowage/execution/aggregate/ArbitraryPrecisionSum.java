package io.stowage.execution.aggregate;

import java.math.BigInteger;
import java.util.Arrays;

/**
 * An exact sum of any doubles or their squares, as a fixed-point number that is as long as it needs
 * to be. Each long holds a digit of 32 bits, and the rest of it collects carries.
 */
final class ArbitraryPrecisionSum {
  private static final int DIGIT = 32;
  private static final long DIGIT_MASK = 0xFFFFFFFFL;
  private static final int ADDS_BETWEEN_CARRIES = 1 << 30;

  private long[] digits = new long[0];

  /** The position of {@code digits[0]}, in digits from the binary point. */
  private int lowest;

  private int adds;
  private double nonFinite;

  void add(double value) {
    if (!Double.isFinite(value)) {
      nonFinite += value;
    } else if (value != 0) {
      add(ExactBinaryFraction.mantissaOf(value), ExactBinaryFraction.exponentOf(value));
    }
  }

  void add(ExactBinaryFraction value) {
    BigInteger magnitude = value.mantissa().abs();
    for (int bit = 0; bit < magnitude.bitLength(); bit += DIGIT) {
      long digit = magnitude.shiftRight(bit).longValue() & DIGIT_MASK;
      add(value.mantissa().signum() * digit, value.exponent() + bit);
    }
  }

  private void add(long mantissa, int exponent) {
    int position = Math.floorDiv(exponent, DIGIT);
    int shift = Math.floorMod(exponent, DIGIT);
    if (position < lowest || position + 3 > lowest + digits.length) {
      cover(position, position + 3);
    }
    int at = position - lowest;
    long upper = mantissa >> (DIGIT - shift);
    digits[at] += (mantissa << shift) & DIGIT_MASK;
    digits[at + 1] += upper & DIGIT_MASK;
    digits[at + 2] += upper >> DIGIT;
    if (++adds == ADDS_BETWEEN_CARRIES) {
      ExactBinaryFraction sum = finitePart();
      Arrays.fill(digits, 0);
      adds = 0;
      add(sum);
    }
  }

  private void cover(int from, int to) {
    if (digits.length == 0) {
      lowest = from;
    }
    int newLowest = Math.min(lowest, from);
    long[] longer = new long[Math.max(lowest + digits.length, to) - newLowest];
    System.arraycopy(digits, 0, longer, lowest - newLowest, digits.length);
    digits = longer;
    lowest = newLowest;
  }

  ExactBinaryFraction finitePart() {
    BigInteger sum = BigInteger.ZERO;
    for (int at = digits.length - 1; at >= 0; at--) {
      sum = sum.shiftLeft(DIGIT).add(BigInteger.valueOf(digits[at]));
    }
    return new ExactBinaryFraction(sum, lowest * DIGIT);
  }

  /** The plain sum of the infinities and NaNs, which no order changes; zero if there were none. */
  double nonFinite() {
    return nonFinite;
  }

  int digits() {
    return digits.length;
  }
}
