package io.stowage.columns.codec;

import io.stowage.columns.vector.VectorArena;

/**
 * Whole numbers as {@code base + step * code}, with the greatest step that there is. TIMESTAMPs of
 * whole seconds, or prices in steps of five, need far fewer bits as codes. The values 1000, 1060
 * and 1180 have the base 1000, the step 60, and the codes 0, 1 and 3.
 *
 * @param maxCode unsigned
 */
record CommonDivisor(long base, long step, long maxCode) {
  private static final int SAMPLE = 16;

  /** Measures at least one value. */
  static CommonDivisor of(long[] values, int count) {
    long least = values[0];
    long most = least;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, values[i]);
      most = Math.max(most, values[i]);
    }
    long range = most - least;
    long step = range > 0 ? stepOf(values, count, least, range) : 1;
    if (range < 0) {
      long anyBits = 1L << 62;
      for (int i = 0; i < count; i++) {
        anyBits |= values[i] - least;
      }
      step = Long.lowestOneBit(anyBits);
    }
    return new CommonDivisor(least, step, Long.divideUnsigned(range, step));
  }

  private static long stepOf(long[] values, int count, long least, long range) {
    long step = gcd(values, count, Math.max(1, count / SAMPLE) | 1, least, range);
    return step == 1 || dividesAll(values, count, least, step, range / step)
        ? step
        : gcd(values, count, 1, least, step);
  }

  private static long gcd(long[] values, int count, int stride, long least, long multiple) {
    long divisor = multiple;
    for (int i = 0; i < count && divisor > 1; i += stride) {
      for (long rest = (values[i] - least) % divisor; rest != 0; ) {
        long next = divisor % rest;
        divisor = rest;
        rest = next;
      }
    }
    return divisor;
  }

  /** A product with the step's inverse is small only if the division was exact. */
  private static boolean dividesAll(long[] values, int count, long least, long step, long maxCode) {
    int shift = Long.numberOfTrailingZeros(step);
    long inverse = inverseOf(step >>> shift);
    long anyBits = 0;
    long signs = 0;
    for (int i = 0; i < count; i++) {
      long distance = values[i] - least;
      long code = (distance >>> shift) * inverse;
      anyBits |= distance;
      signs |= code | (maxCode - code);
    }
    return signs >= 0 && Long.numberOfTrailingZeros(anyBits) >= shift;
  }

  boolean isNarrow() {
    return maxCode >>> 31 == 0;
  }

  /**
   * Returns 32 bits of each value's code, from the bit {@code lowest} up. It divides without a
   * division: it shifts out the step's factors of two, and multiplies by the inverse of the odd
   * rest, modulo 2^64.
   */
  int[] codesOf(long[] values, int count, int lowest, VectorArena arena) {
    int shift = Long.numberOfTrailingZeros(step);
    long inverse = inverseOf(step >>> shift);
    long least = base;
    int[] codes = arena.ints(count);
    for (int i = 0; i < count; i++) {
      codes[i] = (int) ((((values[i] - least) >>> shift) * inverse) >>> lowest);
    }
    return codes;
  }

  /**
   * Newton's method: an odd number is its own inverse in three bits, and each step doubles them.
   */
  private static long inverseOf(long odd) {
    long inverse = odd;
    for (int round = 0; round < 5; round++) {
      inverse *= 2 - odd * inverse;
    }
    return inverse;
  }
}
