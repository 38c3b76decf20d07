package io.stowage.columns.codec;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;

/**
 * Encodes DOUBLEs without NULLs. Most were once decimals, so 21.37 is stored as 2137 with two
 * places. Each value also has a correction, which is the distance of its bits from those of its
 * decimal. That is zero for a true decimal, one or two for a sum of decimals, and anything for NaN,
 * so no value is lost and none needs a case of its own.
 */
final class DoubleCodec {
  private static final int MOST_PLACES = 18;

  /** Added to the places if the decimals were rounded to REALs. */
  private static final int SINGLE = 32;

  /** Stands for the places if the values are stored as their bits. */
  private static final int BITS = 64;

  private static final int SAMPLE = 24;

  /** A decimal is near a value if the correction has at most this many bits. */
  private static final int NEAR_BITS = 3;

  private DoubleCodec() {}

  static void write(double[] values, int count, PageOutput out) {
    int form = out.allows(CodingLevel.STANDARD) ? formOf(values, count) : BITS;
    out.writeByte(form);
    long[] bits = out.scratch().longs(count);
    for (int i = 0; i < count; i++) {
      // All NaNs become one, since their bits depend on the instructions that made them.
      bits[i] = Double.doubleToLongBits(values[i]);
    }
    if (form != BITS) {
      double power = powerOf(form);
      long[] digits = out.scratch().longs(count);
      for (int i = 0; i < count; i++) {
        digits[i] = Math.round(values[i] * power);
      }
      double[] decimals = decimalsOf(digits, count, form, out.scratch());
      for (int i = 0; i < count; i++) {
        bits[i] -= Double.doubleToRawLongBits(decimals[i]);
      }
      NumberCodec.write(digits, count, out);
    }
    NumberCodec.write(bits, count, out);
  }

  static DoubleVector read(int count, PageInput in, VectorArena arena) {
    int form = in.readByte(BITS);
    double[] values;
    if (form == BITS) {
      values = arena.doubles(count);
      Arrays.fill(values, 0, count, 0);
    } else {
      PageInput.within(form % SINGLE, 0, MOST_PLACES);
      values = decimalsOf(NumberCodec.readValues(count, in), count, form, arena);
    }
    LongVector corrections = NumberCodec.read(count, in, in.scratch());
    if (corrections.min() != 0 || corrections.max() != 0) {
      long[] bits = NumberCodec.valuesOf(corrections, in.scratch());
      for (int i = 0; i < count; i++) {
        values[i] = Double.longBitsToDouble(Double.doubleToRawLongBits(values[i]) + bits[i]);
      }
    }
    return new DoubleVector(values, null, count, arena);
  }

  private static double[] decimalsOf(long[] digits, int count, int form, VectorArena arena) {
    double power = powerOf(form);
    double[] decimals = arena.doubles(count);
    for (int i = 0; i < count; i++) {
      decimals[i] = digits[i] / power;
    }
    for (int i = 0; form >= SINGLE && i < count; i++) {
      decimals[i] = (float) decimals[i];
    }
    return decimals;
  }

  private static double powerOf(int form) {
    return (double) Math.powExact(10L, form % SINGLE);
  }

  /** The fewest places that nearly all of a sample have. Zeros have any, and so say nothing. */
  private static int formOf(double[] values, int count) {
    double[] sample = new double[SAMPLE];
    int size = 0;
    boolean single = true;
    for (int i = 0; i < count && size < SAMPLE; i++) {
      if (values[i] != 0) {
        sample[size++] = values[i];
        single &= (float) values[i] == values[i];
        i += count / SAMPLE;
      }
    }
    int places = placesOf(sample, size, false);
    int singlePlaces = single ? placesOf(sample, size, true) : BITS;
    return singlePlaces < places ? SINGLE + singlePlaces : places;
  }

  private static int placesOf(double[] sample, int size, boolean single) {
    // With more digits than this, any value is near a decimal, and nothing is saved.
    double mostDigits = single ? 0x1p22 : 0x1p44;
    int best = BITS;
    int fewestMisses = size / 8 + 1;
    for (int places = 0; places <= MOST_PLACES && fewestMisses > 0; places++) {
      double power = powerOf(places);
      int misses = 0;
      for (int i = 0; i < size && misses < fewestMisses; i++) {
        double digits = Math.rint(sample[i] * power);
        double decimal = single ? (float) (digits / power) : digits / power;
        long correction = Double.doubleToLongBits(sample[i]) - Double.doubleToLongBits(decimal);
        misses += Math.abs(digits) < mostDigits && Math.abs(correction) >>> NEAR_BITS == 0 ? 0 : 1;
      }
      if (misses < fewestMisses) {
        fewestMisses = misses;
        best = places;
      }
    }
    return best;
  }
}
