package io.stowage.columns.codec;

/**
 * Encodes a column of numbers without NULLs. Two kinds of redundancy are removed before the rest is
 * bit-packed.
 *
 * <ul>
 *   <li>Runs, as a join leaves in the columns of its "one" side: a bit for each row tells whether
 *       it repeats the row before, and only the other rows' values follow.
 *   <li>A common divisor, as TIMESTAMPs of whole seconds or prices in steps of five have. The
 *       values 1000, 1060 and 1180 become the base 1000, the divisor 60, and 0, 1 and 3.
 * </ul>
 */
final class NumberColumnCodec {
  /** Columns with fewer values than this are bit-packed without further analysis. */
  private static final int FEWEST_TO_EXAMINE = 32;

  /**
   * This many values, spread over the column, are sampled to decide whether to examine all of them.
   */
  private static final int SAMPLE = 32;

  /**
   * Run-length encoding costs one flag bit a row, so it must be expected to save this many bits a
   * row.
   */
  private static final int LEAST_BITS_SAVED_BY_RUNS = 3;

  private NumberColumnCodec() {}

  /** May overwrite {@link BlockEncodeBuffer#numbers}, which {@code values} may be. */
  static void write(long[] values, int count, BlockEncodeBuffer out) {
    boolean runs = count >= FEWEST_TO_EXAMINE && runLengthSavesSpace(values, count);
    out.writeFlag(runs);
    if (!runs) {
      writeDivided(values, count, out);
      return;
    }
    long[] heads = out.numbers(count);
    boolean[] repeats = out.flags(count);
    int kept = 0;
    long previous = ~values[0];
    for (int i = 0; i < count; i++) {
      long value = values[i];
      long difference = value ^ previous;
      int changed = (int) ((difference | -difference) >>> 63);
      repeats[i] = changed == 0;
      heads[kept] = value;
      kept += changed;
      previous = value;
    }
    BitmapCodec.write(repeats, count, out);
    writeDivided(heads, kept, out);
  }

  /** Reads into the start of {@code values}. */
  static void read(long[] values, int count, BlockByteCursor in) {
    if (!in.readFlag()) {
      readDivided(values, count, in);
      return;
    }
    int repeats = BitmapCodec.skip(count, in);
    byte[] bytes = in.bytes();
    if (count == 0 || BitmapCodec.bit(bytes, repeats, 0) == 1) {
      throw BlockByteCursor.corrupt("its first value is marked as a repeat");
    }
    int heads = count - BitmapCodec.countSet(bytes, repeats, count);
    readDivided(values, heads, in);
    for (int i = count - 1, head = heads - 1; i > head; i--) {
      values[i] = values[head];
      head -= 1 - BitmapCodec.bit(bytes, repeats, i);
    }
  }

  /**
   * Estimates from a sample whether repeated values would take more bits as deltas than the flags
   * cost.
   */
  private static boolean runLengthSavesSpace(long[] values, int count) {
    int stride = (count - 1) / (SAMPLE - 1);
    int repeats = 0;
    long anyBits = 0;
    for (int i = 0, at = 0; i < SAMPLE - 1; i++, at += stride) {
      long step = values[at + 1] - values[at];
      repeats += step == 0 ? 1 : 0;
      anyBits |= Math.abs(step);
    }
    // Trailing zeros come from a divisor, and cost nothing.
    int bits =
        Long.SIZE - Long.numberOfLeadingZeros(anyBits >>> Long.numberOfTrailingZeros(anyBits));
    return repeats * bits >= LEAST_BITS_SAVED_BY_RUNS * SAMPLE;
  }

  private static void writeDivided(long[] values, int count, BlockEncodeBuffer out) {
    long divisor = count < FEWEST_TO_EXAMINE ? 1 : sampledDivisor(values, count);
    if (divisor > 1) {
      long base = values[0];
      long[] quotients = out.quotients(count);
      if (divide(values, count, base, divisor, quotients)) {
        out.writeNumber(divisor);
        out.writeNumber(base);
        FrameOfReferenceCodec.write(quotients, count, out);
        return;
      }
    }
    out.writeNumber(1);
    FrameOfReferenceCodec.write(values, count, out);
  }

  private static void readDivided(long[] values, int count, BlockByteCursor in) {
    long divisor = in.readNumber();
    long base = divisor == 1 ? 0 : in.readNumber();
    FrameOfReferenceCodec.read(values, count, in);
    if (divisor != 1) {
      for (int i = 0; i < count; i++) {
        values[i] = base + values[i] * divisor;
      }
    }
  }

  /** The greatest common divisor of some distances from the first value; at most 1 if useless. */
  private static long sampledDivisor(long[] values, int count) {
    long divisor = 0;
    for (int i = count - 1; i > 0 && divisor != 1; i -= count / SAMPLE) {
      long other = Math.abs(values[i] - values[0]);
      while (other != 0) {
        long remainder = divisor % other;
        divisor = other;
        other = remainder;
      }
      divisor = Math.abs(divisor);
    }
    return divisor;
  }

  /**
   * Divides without a division: it shifts out the divisor's factors of two, and multiplies by the
   * inverse of the odd rest, modulo 2^64. Multiplying back restores any value whose low bits were
   * zero, and the quotient is small only if the division was exact.
   *
   * @return whether the quotients restore the values, and are small
   */
  private static boolean divide(
      long[] values, int count, long base, long divisor, long[] quotients) {
    int shift = Long.numberOfTrailingZeros(divisor);
    long inverse = inverseOf(divisor >>> shift);
    long anyBits = 0;
    long magnitudes = 0;
    for (int i = 0; i < count; i++) {
      long distance = values[i] - base;
      long quotient = (distance >> shift) * inverse;
      quotients[i] = quotient;
      anyBits |= distance;
      magnitudes |= quotient ^ quotient >> 63;
    }
    return Long.numberOfTrailingZeros(anyBits) >= shift
        && Long.numberOfLeadingZeros(magnitudes) > Long.SIZE - Long.numberOfLeadingZeros(divisor);
  }

  /**
   * Newton's method: an odd number is its own inverse in three bits, and each step doubles them.
   */
  private static long inverseOf(long odd) {
    long inverse = odd;
    for (int step = 0; step < 5; step++) {
      inverse *= 2 - odd * inverse;
    }
    return inverse;
  }
}
