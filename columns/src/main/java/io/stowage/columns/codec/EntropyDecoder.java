package io.stowage.columns.codec;

import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;

/** Reads what an {@link EntropyEncoder} wrote. */
final class EntropyDecoder {
  /** The root of the most codes that a page can have, and some more. */
  private static final int MAX_ROOT = 1 << 11;

  private EntropyDecoder() {}

  static void read(int[] codes, int count, PageInput in) {
    CodeTransform transform = CodeTransform.read(in);
    int precision = in.readByte(EntropyBins.MAX_PRECISION);
    int pivot = (int) in.readNumber();
    int start = (int) in.readNumber();
    int[] roots = in.scratch().ints(EntropyBins.TOTAL);
    int symbols = readRoots(roots, precision, in);
    readSymbols(codes, count, slotsOf(roots, symbols, in.scratch()), in);
    // For each symbol: its least number, whether the code before is added, and its extra bits.
    long[] meanings = in.scratch().longs(symbols);
    meanings[EntropyBins.REPEAT] = 1L << 31;
    for (int symbol = 1; symbol < symbols; symbol++) {
      meanings[symbol] =
          (long) (pivot + EntropyBins.leastOf(symbol, precision)) << Integer.SIZE
              | (transform == CodeTransform.DIFFERENCES ? 1L << 31 : 0)
              | EntropyBins.extraBits(symbol, precision);
    }
    readExtraBits(codes, count, start, meanings, in);
  }

  /** Returns the number of symbols. */
  private static int readRoots(int[] roots, int precision, PageInput in) {
    Arrays.fill(roots, 0, EntropyBins.symbols(precision), 0);
    roots[EntropyBins.REPEAT] = in.readCount(MAX_ROOT);
    int mostBins = 0;
    for (int sign = 0; sign < 2; sign++) {
      int bins = in.readCount(EntropyBins.symbols(precision) / 2);
      int[] ofSign = new int[bins];
      if (bins > 0) {
        FrameDecoder.read(ofSign, bins, in);
      }
      for (int bin = 0; bin < bins; bin++) {
        roots[1 + 2 * bin + sign] = PageInput.within(ofSign[bin], 0, MAX_ROOT);
      }
      mostBins = Math.max(mostBins, bins);
    }
    return 1 + 2 * mostBins;
  }

  /** For each value of a state's low bits: its symbol, that one's frequency, and its rank there. */
  private static long[] slotsOf(int[] roots, int symbols, VectorArena scratch) {
    int[] starts = EntropyBins.startsOf(roots, symbols, scratch);
    long[] slots = scratch.longs(EntropyBins.TOTAL);
    for (int symbol = 0; symbol < symbols; symbol++) {
      int first = starts[symbol];
      int frequency = starts[symbol + 1] - first;
      long shared = (long) symbol << Integer.SIZE | (long) frequency << Short.SIZE;
      for (int rank = 0; rank < frequency; rank++) {
        slots[first + rank] = shared + rank;
      }
    }
    return slots;
  }

  private static void readSymbols(int[] symbols, int count, long[] slots, PageInput in) {
    int length = PageInput.within(in.readNumber(), Long.BYTES, Integer.MAX_VALUE);
    int at = in.take(length);
    int end = at + length;
    byte[] bytes = in.bytes();
    long state = BitPacker.load(bytes, at) & 0xFFFFFFFFL;
    long other = BitPacker.load(bytes, at) >>> Integer.SIZE;
    at += Long.BYTES;
    for (int i = 0; i < count && at <= end; i++) {
      long slot = slots[(int) state & (EntropyBins.TOTAL - 1)];
      symbols[i] = (int) (slot >>> Integer.SIZE);
      long next = ((int) slot >>> Short.SIZE) * (state >>> EntropyBins.LOG_TOTAL) + (slot & 0xFFFF);
      long low = (next - EntropyBins.LEAST_STATE) >> 63;
      state = other;
      other = next << (Short.SIZE & low) | (BitPacker.load(bytes, at) & 0xFFFF & low);
      at += Short.BYTES & (int) low;
    }
    PageInput.within(at, end, end);
  }

  /** Replaces each symbol with its code. */
  private static void readExtraBits(
      int[] codes, int count, int start, long[] meanings, PageInput in) {
    byte[] bytes = in.bytes();
    int at = in.take(0);
    int last = bytes.length - Long.BYTES;
    int bit = 0;
    int code = start;
    for (int i = 0; i < count; i++) {
      long meaning = meanings[codes[i]];
      int width = (int) meaning & 31;
      int extra = (int) (BitPacker.load(bytes, Math.min(at + (bit >>> 3), last)) >>> (bit & 7));
      bit += width;
      int number = (int) (meaning >>> Integer.SIZE) + (extra & ((1 << width) - 1));
      code = (code & ((int) meaning >> 31)) + number;
      codes[i] = code;
    }
    in.take(Math.ceilDiv(bit, Byte.SIZE));
  }
}
