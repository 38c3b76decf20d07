package io.stowage.execution.aggregate;

import java.math.BigInteger;

/** The exact number {@code mantissa * 2^exponent}. */
record ExactBinaryFraction(BigInteger mantissa, int exponent) {
  static final ExactBinaryFraction ZERO = of(0L);

  /** Bits kept for rounding: a double's 53 and some to spare. */
  private static final int ROUNDING_BITS = 62;

  static ExactBinaryFraction of(long value) {
    return new ExactBinaryFraction(BigInteger.valueOf(value), 0);
  }

  static ExactBinaryFraction of(double finite) {
    return finite == 0
        ? ZERO
        : new ExactBinaryFraction(BigInteger.valueOf(mantissaOf(finite)), exponentOf(finite));
  }

  /** The weight of a double's last bit. */
  static int exponentOf(double finite) {
    return Math.max(Math.getExponent(finite), Double.MIN_EXPONENT) - (Double.PRECISION - 1);
  }

  static long mantissaOf(double finite) {
    long bits = Double.doubleToRawLongBits(finite);
    long hidden = 1L << (Double.PRECISION - 1);
    long magnitude = (bits & (hidden - 1)) | (Math.abs(finite) >= Double.MIN_NORMAL ? hidden : 0);
    return bits < 0 ? -magnitude : magnitude;
  }

  ExactBinaryFraction plus(ExactBinaryFraction other) {
    if (mantissa.signum() == 0 || other.mantissa.signum() == 0) {
      return mantissa.signum() == 0 ? other : this;
    }
    int shared = Math.min(exponent, other.exponent);
    return new ExactBinaryFraction(
        mantissa
            .shiftLeft(exponent - shared)
            .add(other.mantissa.shiftLeft(other.exponent - shared)),
        shared);
  }

  ExactBinaryFraction minus(ExactBinaryFraction other) {
    return plus(new ExactBinaryFraction(other.mantissa.negate(), other.exponent));
  }

  ExactBinaryFraction times(ExactBinaryFraction other) {
    return new ExactBinaryFraction(mantissa.multiply(other.mantissa), exponent + other.exponent);
  }

  /**
   * Rounds to 53 bits, and then divides. The result depends on the number alone, not on how it is
   * split into mantissa and exponent, and only the result need be in a double's range.
   */
  double roundedOver(double divisor) {
    BigInteger magnitude = mantissa.abs();
    int dropped = magnitude.bitLength() - ROUNDING_BITS;
    long sticky = magnitude.signum() != 0 && magnitude.getLowestSetBit() < dropped ? 1 : 0;
    double rounded = (double) (magnitude.shiftRight(dropped).longValue() | sticky);
    return mantissa.signum() * Math.scalb(rounded / divisor, exponent + dropped);
  }
}
