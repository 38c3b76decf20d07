package io.stowage.columns.codec;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/**
 * Encodes NUMERICs that came from a division, such as averages. 14.2857142857142857 looks like 57
 * random bits, and is 100 / 7. Each row is stored as a numerator, a denominator, and a correction
 * of the low 64 bits of its unscaled value, which is zero if the fraction was found.
 */
final class QuotientCodec {
  private static final int SAMPLE = 16;
  private static final int FEWEST_PLACES = 12;
  private static final double MOST_NUMERATOR = 0x1p44;
  private static final int MOST_DENOMINATOR = 1 << 24;

  /** A remainder times ten to this power fits a long. */
  private static final int PLACES_AT_ONCE = 11;

  private QuotientCodec() {}

  /** Whether nearly all of a sample are fractions. */
  static boolean suits(NumericVector numbers, long[] low) {
    long[] numerator = new long[1];
    long[] denominator = new long[1];
    int misses = 0;
    for (int i = 0; i < SAMPLE && misses <= SAMPLE / 4; i++) {
      int row = i * numbers.size() / SAMPLE;
      int scale = numbers.scale(row);
      findFraction(numbers.high(row), low[row], scale, numerator, denominator, 0);
      misses +=
          scale >= FEWEST_PLACES && lowBitsOf(numerator[0], denominator[0], scale) == low[row]
              ? 0
              : 1;
    }
    return misses <= SAMPLE / 4;
  }

  /** Whether the scales make it worth taking a sample. */
  static boolean maySuit(NumericVector numbers) {
    return numbers.size() >= SAMPLE && (!numbers.hasOneScale() || numbers.scale() >= FEWEST_PLACES);
  }

  static void write(NumericVector numbers, long[] low, PageOutput out) {
    int count = numbers.size();
    long[] numerators = out.scratch().longs(count);
    long[] denominators = out.scratch().longs(count);
    long[] corrections = out.scratch().longs(count);
    for (int row = 0; row < count; row++) {
      int scale = numbers.scale(row);
      findFraction(numbers.high(row), low[row], scale, numerators, denominators, row);
      corrections[row] = low[row] - lowBitsOf(numerators[row], denominators[row], scale);
    }
    NumberCodec.write(numerators, count, out);
    NumberCodec.write(denominators, count, out);
    NumberCodec.write(corrections, count, out);
  }

  /** Reads the fractions. The result gives their low 64 bits, once their scales have been read. */
  static Function<IntUnaryOperator, LongVector> read(int count, PageInput in) {
    LongVector numerators = NumberCodec.read(count, in, in.scratch());
    LongVector denominators = NumberCodec.read(count, in, in.scratch());
    LongVector corrections = NumberCodec.read(count, in, in.scratch());
    PageInput.within(denominators.min(), 1, MOST_DENOMINATOR);
    return scales ->
        LongVector.generate(
            count,
            row ->
                corrections.get(row)
                    + lowBitsOf(
                        numerators.get(row), denominators.get(row), scales.applyAsInt(row)));
  }

  /** The low 64 bits of a fraction's unscaled value, rounded half away from zero. */
  private static long lowBitsOf(long numerator, long denominator, int scale) {
    long quotient = Math.abs(numerator) / denominator;
    long remainder = Math.abs(numerator) % denominator;
    for (int left = scale; left > 0; left -= PLACES_AT_ONCE) {
      long power = Math.powExact(10L, Math.min(left, PLACES_AT_ONCE));
      quotient = quotient * power + remainder * power / denominator;
      remainder = remainder * power % denominator;
    }
    quotient += 2 * remainder >= denominator ? 1 : 0;
    return numerator < 0 ? -quotient : quotient;
  }

  /** Follows the continued fraction until it is as near as a DOUBLE can tell, or gives up. */
  private static void findFraction(
      long high, long low, int scale, long[] numerators, long[] denominators, int at) {
    double power = 1;
    for (int left = scale; left > 0; left -= PLACES_AT_ONCE) {
      power *= (double) Math.powExact(10L, Math.min(left, PLACES_AT_ONCE));
    }
    double signed = ((double) (high - (low >> 63)) * 0x1p64 + (double) low) / power;
    double value = Math.abs(signed);
    double tolerance = value * 0x1p-51 + 0.5 / power;
    numerators[at] = 0;
    denominators[at] = 1;
    double rest = value;
    double numerator = 1;
    double denominator = 0;
    double formerNumerator = 0;
    double formerDenominator = 1;
    while (true) {
      double term = Math.floor(rest);
      double nextNumerator = term * numerator + formerNumerator;
      double nextDenominator = term * denominator + formerDenominator;
      if (!(nextNumerator < MOST_NUMERATOR && nextDenominator < MOST_DENOMINATOR)) {
        return;
      }
      if (Math.abs(nextNumerator - value * nextDenominator) <= tolerance * nextDenominator) {
        numerators[at] = (long) Math.copySign(nextNumerator, signed);
        denominators[at] = (long) nextDenominator;
        return;
      }
      formerNumerator = numerator;
      formerDenominator = denominator;
      numerator = nextNumerator;
      denominator = nextDenominator;
      rest = 1 / (rest - term);
    }
  }
}
