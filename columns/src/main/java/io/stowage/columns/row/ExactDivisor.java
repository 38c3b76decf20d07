package io.stowage.columns.row;

/**
 * Divides multiples of a positive number by it, with one multiplication and one rotation. A number
 * that is no multiple gets a quotient above {@code 2^64 / divisor}, so it cannot pass for one.
 */
public record ExactDivisor(long inverse, int twos) {
  public static ExactDivisor of(long divisor) {
    int twos = Long.numberOfTrailingZeros(divisor);
    long odd = divisor >>> twos;
    // Newton's method, modulo 2^64. It starts with three right bits, and each round doubles them.
    long inverse = odd;
    for (int round = 0; round < 5; round++) {
      inverse *= 2 - odd * inverse;
    }
    return new ExactDivisor(inverse, twos);
  }

  /** Both numbers are unsigned. */
  public long quotient(long multiple) {
    return Long.rotateRight(multiple * inverse, twos);
  }
}
