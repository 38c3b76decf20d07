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
 * <p>The word is the number modulo the prime 2^61 - 1, with the number's sign. Ten has an inverse
 * modulo a prime, so 15 / 10 and 150 / 100 come to the same word by one multiplication each.
 *
 * <p>A routing whose key type declares a scale hashes the unscaled value at that scale instead: see
 * {@link Routing.Hash}.
 */
public final class NumericHash {
  private static final int BITS = 61;
  private static final long PRIME = (1L << BITS) - 1;
  private static final BigInteger BIG_PRIME = BigInteger.valueOf(PRIME);

  private static final long[] INVERSES =
      IntStream.rangeClosed(0, Byte.MAX_VALUE).mapToLong(NumericHash::computeInverse).toArray();

  private NumericHash() {}

  /** What an unscaled value of this scale is multiplied by. */
  public static long factor(int scale) {
    return 0 <= scale && scale < INVERSES.length ? INVERSES[scale] : computeInverse(scale);
  }

  public static long word(long unscaled, long factor) {
    long sign = unscaled >> 63;
    return (multiply((unscaled ^ sign) - sign, factor) ^ sign) - sign;
  }

  public static long word(long high, long low, long factor) {
    long sign = high >> 63;
    long magnitudeHigh = (high ^ sign) - (low == 0 ? sign : 0);
    long magnitudeLow = (low ^ sign) - sign;
    // 2^64 is 8 modulo the prime.
    long residue = multiply(magnitudeHigh, 8) + fold(magnitudeLow);
    return (multiply(residue, factor) ^ sign) - sign;
  }

  /** The word of a {@link Value.Exact}, or of NaN or an infinity. */
  public static long word(Value number) {
    if (!(number instanceof Value.Exact(BigDecimal exact))) {
      return KeyHash.word(((Value.Real) number).value());
    }
    long residue = exact.unscaledValue().abs().mod(BIG_PRIME).longValue();
    return exact.signum() * multiply(residue, factor(exact.scale()));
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

  /** The product of a number of at most 2^63, read as unsigned, and one below the prime. */
  private static long multiply(long a, long b) {
    long low = a * b;
    long folded = fold((low & PRIME) + (Math.unsignedMultiplyHigh(a, b) << 3 | low >>> BITS));
    return folded - (PRIME & (PRIME - 1 - folded) >> 63);
  }

  /** An unsigned number of the same residue that is less than twice the prime. */
  private static long fold(long unsigned) {
    return (unsigned & PRIME) + (unsigned >>> BITS);
  }

  private static long computeInverse(int scale) {
    return BigInteger.TEN.modPow(BigInteger.valueOf(-scale), BIG_PRIME).longValue();
  }
}
