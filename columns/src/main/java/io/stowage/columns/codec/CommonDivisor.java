package io.stowage.columns.codec;

import io.stowage.columns.vector.CodeFrame;
import io.stowage.columns.vector.CodeRange;
import io.stowage.columns.vector.LongVector;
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

  /** Measures at least one value. Codes are widened only if they may have a divisor themselves. */
  static CommonDivisor of(LongVector numbers, VectorArena scratch) {
    int[] codes = numbers.codes();
    int count = numbers.size();
    if (numbers.isConstant()) {
      return new CommonDivisor(numbers.min(), 1, 0);
    }
    if (codes != null) {
      CodeRange range = CodeRange.of(codes, count);
      long least = numbers.base() + numbers.step() * range.least();
      int span = range.most() - range.least();
      if (span == 0) {
        return new CommonDivisor(least, 1, 0);
      }
      if (numbers.step() * span > 0 && areCoprime(codes, count, range.least(), span)) {
        return new CommonDivisor(least, numbers.step(), span);
      }
    }
    return of(NumberCodec.valuesOf(numbers, scratch), count);
  }

  /** True if a sample shows that the codes' distances have no common divisor. */
  private static boolean areCoprime(int[] codes, int count, int least, int span) {
    long divisor = span;
    for (int i = 0; i < 2 * SAMPLE && divisor > 1; i++) {
      divisor = CodeFrame.gcd(divisor, (long) codes[FramePlan.sampledRow(i, count)] - least);
    }
    return divisor == 1;
  }

  /** A vector of at least one value, with exact bounds. */
  static LongVector bounded(long[] values, int count, VectorArena arena) {
    long least = values[0];
    long most = least;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, values[i]);
      most = Math.max(most, values[i]);
    }
    return LongVector.bounded(values, least, most, null, count, arena);
  }

  static CommonDivisor of(long[] values, int count) {
    LongVector bounded = bounded(values, count, VectorArena.HEAP);
    long least = bounded.min();
    long range = bounded.max() - least;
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

  /** The codes of the numbers that were measured, which must be {@linkplain #isNarrow narrow}. */
  int[] codesOf(LongVector numbers, VectorArena arena) {
    int[] given = numbers.codes();
    int count = numbers.size();
    if (given == null || numbers.step() != step) {
      return codesOf(NumberCodec.valuesOf(numbers, arena), count, 0, arena);
    }
    int least = (int) Long.divideUnsigned(base - numbers.base(), step);
    if (least == 0) {
      return given;
    }
    int[] codes = arena.ints(count);
    for (int i = 0; i < count; i++) {
      codes[i] = given[i] - least;
    }
    return codes;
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
