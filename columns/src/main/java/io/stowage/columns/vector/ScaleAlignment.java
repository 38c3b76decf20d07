package io.stowage.columns.vector;

import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Moves the decimal points of unscaled values of 64 bits: see {@link NumericVector#alignedAt}. */
final class ScaleAlignment {
  private static final int MOST_PLACES = UnscaledRegister.LONG_DIGITS;
  private static final long[] POWERS = new long[MOST_PLACES + 1];

  /** Multiplying a multiple of five to the power of {@code n} by element {@code n} divides it. */
  private static final long[] INVERSES = new long[MOST_PLACES + 1];

  static {
    BigInteger modulus = BigInteger.ONE.shiftLeft(Long.SIZE);
    Arrays.setAll(POWERS, UnscaledRegister::powerOfTen);
    Arrays.setAll(INVERSES, n -> BigInteger.valueOf(5).pow(n).modInverse(modulus).longValue());
  }

  private ScaleAlignment() {}

  /** The values with so many more places, or null unless their bounds prove that they fit. */
  static @Nullable LongVector raise(LongVector values, int places) {
    if (places == 0) {
      return values;
    }
    if (!fits(values, places)) {
      return null;
    }
    long factor = POWERS[places];
    int size = values.size();
    int[] codes = values.codes();
    if (codes != null) {
      long step = values.maxCode() == 0 ? 1 : values.step() * factor;
      return LongVector.coded(
          codes,
          values.base() * factor,
          step,
          values.maxCode(),
          values.nulls(),
          size,
          values.arena());
    }
    long[] own = values.values();
    long[] raised = values.arena().longs(size);
    for (int i = 0; i < size; i++) {
      raised[i] = own[i] * factor;
    }
    return LongVector.bounded(
        raised, values.min() * factor, values.max() * factor, values.nulls(), size, values.arena());
  }

  /** Likewise, from each row's own scale to one that is no smaller. */
  static @Nullable LongVector raise(LongVector values, byte[] scales, int wanted) {
    int size = values.size();
    int places = 0;
    for (int i = 0; i < size; i++) {
      places = Math.max(places, wanted - scales[i]);
    }
    LongVector bounded = fits(values, places) ? values : values.tight();
    if (!fits(bounded, places)) {
      return null;
    }
    long[] raised = values.arena().longs(size);
    values.copyTo(0, raised, 0, size);
    for (int i = 0; i < size; i++) {
      raised[i] *= POWERS[wanted - scales[i]];
    }
    long least = Math.min(bounded.min(), bounded.min() * POWERS[places]);
    long most = Math.max(bounded.max(), bounded.max() * POWERS[places]);
    return LongVector.bounded(raised, least, most, values.nulls(), size, values.arena());
  }

  /** The inverse of {@link #raise(LongVector, byte[], int)}. */
  static LongVector lower(LongVector aligned, int scale, byte[] scales) {
    int size = aligned.size();
    long[] own = aligned.arena().longs(size);
    aligned.copyTo(0, own, 0, size);
    for (int i = 0; i < size; i++) {
      // Only zero has more trailing zeros than a long has digits.
      int places = Math.min(scale - scales[i], MOST_PLACES);
      own[i] = (own[i] >> places) * INVERSES[places];
    }
    return LongVector.bounded(
        own,
        Math.min(aligned.min(), 0),
        Math.max(aligned.max(), 0),
        aligned.nulls(),
        size,
        aligned.arena());
  }

  /** The scale that all rows have unless they are NULL. Negative if there is none. */
  static int commonScale(byte[] scales, boolean @Nullable [] nulls, int size) {
    if (nulls == null) {
      return size == 0 ? 0 : Arrays.equals(scales, 0, size - 1, scales, 1, size) ? scales[0] : -1;
    }
    int first = 0;
    while (first < size && nulls[first]) {
      first++;
    }
    for (int i = first; i < size; i++) {
      if (scales[i] != scales[first] && !nulls[i]) {
        return -1;
      }
    }
    return first == size ? 0 : scales[first];
  }

  private static boolean fits(LongVector values, int places) {
    if (places > MOST_PLACES) {
      return false;
    }
    // Half the range, so that a step fits too.
    long limit = Long.MAX_VALUE / 2 / POWERS[places];
    return values.codes() == null
        ? values.min() >= -limit && values.max() <= limit
        : values.base() >= -limit && values.base() + values.step() * values.maxCode() <= limit;
  }
}
