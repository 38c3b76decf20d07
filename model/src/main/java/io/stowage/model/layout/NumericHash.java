package io.stowage.model.layout;

import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The word that a NUMERIC adds to a {@link KeyHash}. Stored tables depend on every bit of it.
 *
 * <p>The word is the number modulo the prime 2^61 - 1. Ten has an inverse modulo a prime, so 15 /
 * 10 and 150 / 100 come to the same word by one multiplication each.
 *
 * <p>A routing whose key type declares a scale hashes the unscaled value at that scale instead: see
 * {@link Routing.Hash}.
 */
public final class NumericHash {
  private static final int BITS = 61;
  private static final long PRIME = (1L << BITS) - 1;
  private static final BigInteger BIG_PRIME = BigInteger.valueOf(PRIME);

  /** A factor is shifted so that a product's high word is its multiple of 2^61. */
  private static final int SHIFT = Long.SIZE - BITS;

  private static final long[] FACTORS =
      IntStream.rangeClosed(0, Byte.MAX_VALUE).mapToLong(NumericHash::computeFactor).toArray();

  private NumericHash() {}

  /** What an unscaled value of this scale is multiplied by. */
  public static long factor(int scale) {
    return 0 <= scale && scale < FACTORS.length ? FACTORS[scale] : computeFactor(scale);
  }

  public static long word(long unscaled, long factor) {
    // 2^61 is 1 modulo the prime, and three primes make the sum positive as an unsigned number.
    long sum = Math.multiplyHigh(unscaled, factor) + ((unscaled * factor) >>> SHIFT) + 3 * PRIME;
    long folded = (sum & PRIME) + (sum >>> BITS);
    return (folded + ((folded + 1) >>> BITS)) & PRIME;
  }

  public static long word(long high, long low, long factor) {
    // 2^64 is 8 modulo the prime.
    return word(word(high, 8 << SHIFT) + (low & PRIME) + (low >>> BITS), factor);
  }

  /** The word of a {@link Value.Exact}, or of NaN or an infinity. */
  public static long word(Value number) {
    return number instanceof Value.Exact(BigDecimal exact)
        ? word(exact.unscaledValue().mod(BIG_PRIME).longValue(), factor(exact.scale()))
        : KeyHash.word(((Value.Real) number).value());
  }

  /** The word of a number under a routing's key type. */
  public static long word(Value number, DataType keyType) {
    return unscaledFor(number, keyType)
        .map(NumericHash::unscaledWord)
        .orElseGet(() -> word(number));
  }

  /** The word of the lowest 128 bits of an unscaled value. */
  static long unscaledWord(BigInteger unscaled) {
    return KeyHash.word(unscaled.shiftRight(Long.SIZE).longValue(), unscaled.longValue());
  }

  /** The unscaled value at the type's scale, if it declares one and the number needs no more. */
  public static Optional<BigInteger> unscaledFor(Value number, DataType keyType) {
    if (keyType.equals(NumericType.PLAIN) || !(number instanceof Value.Exact(BigDecimal exact))) {
      return Optional.empty();
    }
    BigDecimal scaled = exact.setScale(keyType.scale(), RoundingMode.DOWN);
    return scaled.compareTo(exact) == 0 ? Optional.of(scaled.unscaledValue()) : Optional.empty();
  }

  /** The inverse of the power of ten that is nearest to zero, so that it survives the shift. */
  private static long computeFactor(int scale) {
    long inverse = BigInteger.TEN.modPow(BigInteger.valueOf(-scale), BIG_PRIME).longValue();
    return (inverse > PRIME / 2 ? inverse - PRIME : inverse) << SHIFT;
  }
}
