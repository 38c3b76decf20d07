package io.stowage.columns.codec;

import io.stowage.columns.vector.VectorArena;

/**
 * The alphabet of the entropy coder. A number falls into a bin by its sign, its length and its
 * leading bits, as in floating point. Only the bin is entropy-coded, and the other bits are stored
 * as they are. With a precision of one bit, the magnitudes' bins are
 *
 * <pre>
 *   0 | 1 | 2 | 3 | 4-5 | 6-7 | 8-11 | 12-15 | 16-23 | ...
 * </pre>
 *
 * <p>Symbol 0 repeats the code before. Symbol {@code 1 + 2 * bin} stands for a bin of numbers, and
 * the symbol after it for their complements, which are negative.
 */
final class EntropyBins {
  static final int REPEAT = 0;
  static final int MAX_PRECISION = 6;

  /** The symbols' frequencies add up to two to this power. */
  static final int LOG_TOTAL = 12;

  static final int TOTAL = 1 << LOG_TOTAL;

  /** A coder's state is at least this, and has 32 bits at most. It gives and takes 16 at a time. */
  static final long LEAST_STATE = 1 << 16;

  private EntropyBins() {}

  static int symbolOf(int number, int precision) {
    int magnitude = number ^ number >> 31;
    int shift = Math.max(0, BitPacker.widthOf(magnitude) - precision - 1);
    return 1 + 2 * ((shift << precision) + (magnitude >>> shift)) + (number >>> 31);
  }

  static int symbols(int precision) {
    return symbolOf(Integer.MIN_VALUE, precision) + 1;
  }

  /** The bits that tell the numbers of a symbol apart. */
  static int extraBits(int symbol, int precision) {
    return Math.max(0, ((symbol - 1) >> (precision + 1)) - 1);
  }

  /** The least number of a symbol other than {@link #REPEAT}. */
  static int leastOf(int symbol, int precision) {
    int shift = extraBits(symbol, precision);
    int leading = (symbol - 1) / 2 - (shift << precision);
    return (symbol % 2 == 1 ? leading : ~leading) << shift;
  }

  /** A count is stored as its square root, which has half the bits and loses a quarter of a bit. */
  static int rootOf(int count) {
    return (int) (Math.sqrt(count) + 0.5);
  }

  /**
   * Divides {@link #TOTAL} among the symbols by the squares of their roots, and returns where each
   * one's share starts. Every symbol that occurs gets at least one.
   */
  static int[] startsOf(int[] roots, int symbols, VectorArena arena) {
    long total = 0;
    int used = 0;
    for (int symbol = 0; symbol < symbols; symbol++) {
      total += (long) roots[symbol] * roots[symbol];
      used += Math.min(roots[symbol], 1);
    }
    PageInput.within(used, 1, TOTAL);
    int[] starts = arena.ints(symbols + 1);
    starts[0] = 0;
    long sum = 0;
    for (int symbol = 0, seen = 0; symbol < symbols; symbol++) {
      if (roots[symbol] == 0) {
        starts[symbol + 1] = starts[symbol];
      } else {
        sum += (long) roots[symbol] * roots[symbol];
        starts[symbol + 1] = ++seen + (int) (sum * (TOTAL - used) / total);
      }
    }
    return starts;
  }
}
