package io.stowage.execution.aggregate;

import io.stowage.execution.hash.CachePrefetcher;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An array of sums of doubles that have no rounding error, so that a result does not depend on the
 * order of the rows.
 *
 * <p>Each sum is a pair of doubles: the second collects the error that is rounded away when a value
 * is added to the first. Their 106 bits hold ordinary data exactly. Every addition checks this, and
 * a value that the pair cannot absorb exactly goes to a remainder, a {@link ArbitraryPrecisionSum}
 * that is allocated only for such sums.
 */
final class ExactDoubleSums {
  /** The most bytes that {@link #write} takes for a sum without a remainder. */
  static final int PAIR_BYTES = 1 + 2 * Double.BYTES;

  /** What a remainder adds to that at most, beside its digits. */
  private static final int REMAINDER_HEADER = Double.BYTES + 2 * Short.BYTES + Long.BYTES;

  /**
   * Squares of doubles span 4,196 bits; digits are added three at a time, and carries a few more.
   */
  static final int LARGEST_REMAINDER = REMAINDER_HEADER + Integer.BYTES * 140;

  private static final int HAS_HIGH = 1;
  private static final int HAS_LOW = 2;
  private static final int HAS_REMAINDER = 4;

  /** The low double of an empty sum. No addition produces this value. */
  private static final double UNTOUCHED = -0.0;

  private double[] pairs = new double[0];
  private @Nullable ArbitraryPrecisionSum[] remainders = new ArbitraryPrecisionSum[0];
  private long remainderBytes;

  void grow(int sums) {
    int capacity = pairs.length / 2;
    if (sums > capacity) {
      pairs = Arrays.copyOf(pairs, 2 * AggregateAccumulator.grown(capacity, sums));
      reset(capacity, pairs.length / 2);
    }
  }

  void prefetch(int sumsPerGroup, int[] groups, int rows) {
    CachePrefetcher.of(pairs, 2 * sumsPerGroup, groups, 0, rows);
  }

  void add(int sum, double value) {
    double[] all = pairs;
    double high = all[2 * sum];
    double low = all[2 * sum + 1];
    double newHigh = high + value;
    double lost = error(high, value, newHigh);
    double newLow = low + lost;
    // An infinity or NaN on the way makes this NaN, which is not zero either.
    if (error(low, lost, newLow) == 0) {
      all[2 * sum] = newHigh;
      all[2 * sum + 1] = newLow;
    } else {
      addToRemainder(sum, value);
    }
  }

  /** Adds one to a sum that only counts, and so is never rounded. */
  void increment(int sum) {
    pairs[2 * sum]++;
    pairs[2 * sum + 1] = 0;
  }

  /** As {@link #add} for each value that is not NULL, with the sum in registers. */
  void addRange(int sum, double[] values, boolean @Nullable [] nulls, int from, int to) {
    double high = pairs[2 * sum];
    double low = pairs[2 * sum + 1];
    double inexact = 0;
    for (int row = from; row < to; row++) {
      if (nulls == null || !nulls[row]) {
        double newHigh = high + values[row];
        double lost = error(high, values[row], newHigh);
        double newLow = low + lost;
        inexact += Math.abs(error(low, lost, newLow));
        high = newHigh;
        low = newLow;
      }
    }
    if (inexact == 0) {
      pairs[2 * sum] = high;
      pairs[2 * sum + 1] = low;
      return;
    }
    for (int row = from; row < to; row++) {
      if (nulls == null || !nulls[row]) {
        add(sum, values[row]);
      }
    }
  }

  /**
   * Knuth's TwoSum: returns the exact error of {@code rounded}, the floating-point sum of {@code a}
   * and {@code b}.
   */
  static double error(double a, double b, double rounded) {
    double partOfB = rounded - a;
    return (a - (rounded - partOfB)) + (b - partOfB);
  }

  private void addToRemainder(int sum, double value) {
    ArbitraryPrecisionSum remainder = openRemainder(sum);
    remainder.add(value);
    remainderBytes += weightOf(remainder);
  }

  /** Adds a number that need not be a double. */
  void add(int sum, ExactBinaryFraction finite, double nonFinite) {
    ArbitraryPrecisionSum remainder = openRemainder(sum);
    remainder.add(finite);
    remainder.add(nonFinite);
    remainderBytes += weightOf(remainder);
  }

  /**
   * Returns a sum's remainder, creating it if needed. Its size is subtracted from {@link
   * #remainderBytes}, and the caller adds the new size after changing it.
   */
  private ArbitraryPrecisionSum openRemainder(int sum) {
    pairs[2 * sum + 1] += 0.0;
    if (sum >= remainders.length) {
      remainders = Arrays.copyOf(remainders, pairs.length / 2);
    }
    ArbitraryPrecisionSum remainder = remainders[sum];
    remainderBytes -= weightOf(remainder);
    if (remainder == null) {
      remainder = new ArbitraryPrecisionSum();
      remainders[sum] = remainder;
    }
    return remainder;
  }

  private static long weightOf(@Nullable ArbitraryPrecisionSum remainder) {
    return remainder == null ? 0 : REMAINDER_HEADER + (long) Integer.BYTES * remainder.digits();
  }

  void combine(int into, int from) {
    if (!isEmpty(from)) {
      add(into, high(from));
      add(into, low(from));
      ArbitraryPrecisionSum remainder = remainder(from);
      if (remainder != null) {
        add(into, remainder.finitePart(), remainder.nonFinite());
      }
    }
  }

  void reset(int from, int to) {
    for (int sum = from; sum < to; sum++) {
      pairs[2 * sum] = 0;
      pairs[2 * sum + 1] = UNTOUCHED;
    }
    for (int sum = from; sum < Math.min(to, remainders.length); sum++) {
      remainderBytes -= weightOf(remainders[sum]);
      remainders[sum] = null;
    }
  }

  boolean isEmpty(int sum) {
    return Double.doubleToRawLongBits(low(sum)) == Double.doubleToRawLongBits(UNTOUCHED);
  }

  /** Whether the sum is exactly {@link #high} plus {@link #low}. */
  boolean isPair(int sum) {
    return remainder(sum) == null;
  }

  double high(int sum) {
    return pairs[2 * sum];
  }

  double low(int sum) {
    return pairs[2 * sum + 1];
  }

  ExactBinaryFraction finitePart(int sum) {
    ExactBinaryFraction pair =
        ExactBinaryFraction.of(high(sum)).plus(ExactBinaryFraction.of(low(sum)));
    ArbitraryPrecisionSum remainder = remainder(sum);
    return remainder == null ? pair : pair.plus(remainder.finitePart());
  }

  /** See {@link ArbitraryPrecisionSum#nonFinite}. */
  double nonFinite(int sum) {
    ArbitraryPrecisionSum remainder = remainder(sum);
    return remainder == null ? 0 : remainder.nonFinite();
  }

  private @Nullable ArbitraryPrecisionSum remainder(int sum) {
    return sum < remainders.length ? remainders[sum] : null;
  }

  /** Writes a byte that says which parts are not zero, and then those. */
  void write(int sum, ByteBuffer out) {
    ArbitraryPrecisionSum remainder = remainder(sum);
    out.put(
        (byte)
            ((high(sum) != 0 ? HAS_HIGH : 0)
                | (low(sum) != 0 ? HAS_LOW : 0)
                | (remainder != null ? HAS_REMAINDER : 0)));
    if (high(sum) != 0) {
      out.putDouble(high(sum));
    }
    if (low(sum) != 0) {
      out.putDouble(low(sum));
    }
    if (remainder != null) {
      ExactBinaryFraction finite = remainder.finitePart();
      byte[] mantissa = finite.mantissa().toByteArray();
      out.putDouble(remainder.nonFinite());
      out.putShort((short) finite.exponent()).putShort((short) mantissa.length).put(mantissa);
    }
  }

  /** Adds what {@link #write} wrote. */
  void read(int sum, ByteBuffer in) {
    int parts = in.get();
    add(sum, (parts & HAS_HIGH) != 0 ? in.getDouble() : 0);
    if ((parts & HAS_LOW) != 0) {
      add(sum, in.getDouble());
    }
    if ((parts & HAS_REMAINDER) != 0) {
      double nonFinite = in.getDouble();
      int exponent = in.getShort();
      byte[] mantissa = new byte[in.getShort()];
      in.get(mantissa);
      add(sum, new ExactBinaryFraction(new BigInteger(mantissa), exponent), nonFinite);
    }
  }

  /** The most bytes that all remainders together are written in. */
  long remainderBytes() {
    return remainderBytes;
  }

  long bytes() {
    return (long) Double.BYTES * pairs.length
        + (long) Integer.BYTES * remainders.length
        + 3 * remainderBytes;
  }
}
