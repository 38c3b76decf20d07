package io.stowage.bench.freight;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Random numbers as SQL expressions. A draw is a pure function of the seed, the draw's name and a
 * BIGINT key, in exact integer arithmetic, so every system and every partitioning makes the same
 * rows. Draws of different names are independent.
 */
record RandomSqlExpressions(long seed) {
  /** Keys stay below this, so that a key times a multiplier of 22 bits fits a BIGINT. */
  static final long KEY_LIMIT = 1L << 40;

  // Primes. The product of the first two is just below 2^63.
  private static final long FIRST_MODULUS = 3_037_000_493L;
  private static final long SECOND_MODULUS = 2_860_486_313L;
  private static final long RANGE = 4_294_967_291L;
  private static final long SCATTER = 1_000_003;

  /** The 2^3 heaviest values are equally likely: a carrier has several big customers, not one. */
  private static final int FLAT_HEAD_BITS = 3;

  /** From 0 to {@code bound - 1}, all equally likely. */
  String uniform(String name, String key, long bound) {
    Random random = new Random(seed * SCATTER + name.hashCode());
    return "(%s * %s %% %s %% %s)"
        .formatted(
            linear(key, random, FIRST_MODULUS), linear(key, random, SECOND_MODULUS), RANGE, bound);
  }

  /** A number of up to 63 bits. Those of keys below three billion all differ. */
  String scattered(String name, String key) {
    return "(%s * %s + %s)"
        .formatted(
            uniform(name, key, SECOND_MODULUS),
            FIRST_MODULUS,
            linear(key, new Random(seed), FIRST_MODULUS));
  }

  /** True for {@code percent} of the keys. */
  String chance(String name, String key, long percent) {
    return "(%s < %s)".formatted(uniform(name, key, 100), percent);
  }

  /**
   * From 0 to {@code bound - 1}, with a probability that halves as the value doubles: Zipf's law,
   * in steps. It is a uniform draw below a power of two whose exponent is drawn uniformly.
   */
  String heavy(String name, String key, long bound) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(bound - 1);
    String exponent = uniform(name + " size", key, Math.max(1, bits - FLAT_HEAD_BITS + 1));
    return "(%s %% LEAST(%s, CAST(POWER(2, %s + %s) AS BIGINT)))"
        .formatted(uniform(name, key, RANGE), bound, FLAT_HEAD_BITS, exponent);
  }

  /** As {@link #heavy}, but with the heavy values scattered, as the ids of big customers are. */
  String zipf(String name, String key, long bound) {
    return "((%s + 1) * %s %% %s)".formatted(heavy(name, key, bound), SCATTER, bound);
  }

  /** One of the words. List a word twice to make it twice as likely. */
  String oneOf(String name, String key, List<String> words) {
    return IntStream.range(0, words.size())
        .mapToObj(index -> " WHEN %s THEN '%s'".formatted(index, words.get(index)))
        .collect(Collectors.joining("", "CASE " + uniform(name, key, words.size()), " END"));
  }

  private static String linear(String key, Random random, long modulus) {
    int multiplier = (1 << 21) + random.nextInt(1 << 21);
    return "(((%s) * %s + %s) %% %s)"
        .formatted(key, multiplier, random.nextInt(Integer.MAX_VALUE), modulus);
  }
}
