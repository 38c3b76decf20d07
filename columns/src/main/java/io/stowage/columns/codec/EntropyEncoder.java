package io.stowage.columns.codec;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;

/**
 * Encodes codes in about as many bits as their distribution needs, with range asymmetric numeral
 * systems (rANS) over {@link EntropyBins}. Even and odd codes have a state each, so that the
 * processor can work on two at once.
 */
final class EntropyEncoder {
  /** The precision, pivot, start, lengths and states. */
  private static final int HEADER_BYTES = 24;

  /** For small counts, the count times its logarithm to the base two. */
  private static final float[] COUNT_TIMES_LOG = new float[Batch.TARGET_ROWS + 1];

  /** For each precision, the symbol that includes each one of the greatest precision. */
  private static final char[][] COARSE_SYMBOLS =
      new char[EntropyBins.MAX_PRECISION + 1][EntropyBins.symbols(EntropyBins.MAX_PRECISION)];

  /**
   * A state that may take a symbol, times its frequency's, has the exact quotient from this bit on.
   */
  private static final int RECIPROCAL_BITS = Integer.SIZE + EntropyBins.LOG_TOTAL;

  private static final long[] RECIPROCALS = new long[EntropyBins.TOTAL + 1];

  static {
    for (int precision = 0; precision < COARSE_SYMBOLS.length; precision++) {
      for (int fine = 1; fine < COARSE_SYMBOLS[precision].length; fine++) {
        int least = EntropyBins.leastOf(fine, EntropyBins.MAX_PRECISION);
        COARSE_SYMBOLS[precision][fine] = (char) EntropyBins.symbolOf(least, precision);
      }
    }
    for (int frequency = 1; frequency < RECIPROCALS.length; frequency++) {
      RECIPROCALS[frequency] = Math.ceilDiv(1L << RECIPROCAL_BITS, frequency);
    }
    for (int count = 1; count < COUNT_TIMES_LOG.length; count++) {
      COUNT_TIMES_LOG[count] = timesLog(count);
    }
  }

  private final CodeTransform transform;
  private final int pivot;
  private final int start;
  private final int count;

  /** Each transformed code's distance from the pivot. */
  private final int[] numbers;

  /** Each code's symbol at the greatest precision. */
  private final int[] fineSymbols;

  /** The fine symbols that occur, in ascending order, and how often each does. */
  private final int[] used;

  private final int[] fineCounts;
  private int usedCount;
  private int precision;
  private int[] chosenCounts = {};
  private double bits = Double.MAX_VALUE;

  private EntropyEncoder(
      int[] codes, int count, CodeTransform transform, int pivot, VectorArena scratch) {
    this.transform = transform;
    this.pivot = pivot;
    this.count = count;
    this.start = transform == CodeTransform.DIFFERENCES ? codes[0] - pivot : codes[0];
    this.numbers = scratch.ints(count);
    this.fineSymbols = scratch.ints(count);
    this.fineCounts = scratch.ints(EntropyBins.TOTAL);
    this.used = scratch.ints(EntropyBins.TOTAL);
    countSymbols(classify(codes));
    choosePrecision();
  }

  static EntropyEncoder of(int[] codes, int count, FramePlan plan, VectorArena scratch) {
    return new EntropyEncoder(codes, count, plan.transform(), plan.pivot(), scratch);
  }

  int expectedBytes() {
    return HEADER_BYTES + (int) (bits / Byte.SIZE);
  }

  /** Finds the numbers and their fine symbols, and returns the greatest of those. */
  private int classify(int[] codes) {
    int differences = transform == CodeTransform.DIFFERENCES ? -1 : 0;
    int neverRepeats = transform == CodeTransform.RUNS ? 0 : -1;
    int[] distances = numbers;
    int[] symbols = fineSymbols;
    distances[0] = start;
    System.arraycopy(codes, 0, distances, 1, count - 1);
    for (int i = 0; i < count; i++) {
      int code = codes[i];
      int previous = distances[i];
      distances[i] = code - (previous & differences) - pivot;
      symbols[i] = ((code - previous) | (previous - code) | neverRepeats) >> 31;
    }
    int greatest = 0;
    for (int i = 0; i < count; i++) {
      int symbol = symbols[i] & EntropyBins.symbolOf(distances[i], EntropyBins.MAX_PRECISION);
      symbols[i] = symbol;
      greatest = Math.max(greatest, symbol);
    }
    return greatest;
  }

  private void countSymbols(int greatest) {
    int[] counts = fineCounts;
    Arrays.fill(counts, 0, greatest + 1, 0);
    for (int i = 0; i < count; i++) {
      counts[fineSymbols[i]]++;
    }
    int found = 0;
    for (int symbol = 0; symbol <= greatest; symbol++) {
      used[found] = symbol;
      found += -counts[symbol] >>> 31;
    }
    usedCount = found;
  }

  /** Finer bins save extra bits, and cost a longer table. */
  private void choosePrecision() {
    for (int tried : new int[] {1, 3, EntropyBins.MAX_PRECISION}) {
      int[] counts = countsAt(tried);
      double expected = countTimesLog(count);
      for (int symbol = 0; symbol < counts.length; symbol++) {
        int occurrences = counts[symbol];
        expected += 1;
        if (occurrences > 0) {
          expected +=
              (double) occurrences * EntropyBins.extraBits(symbol, tried)
                  - countTimesLog(occurrences)
                  + 4;
        }
      }
      if (expected < bits) {
        bits = expected;
        precision = tried;
        chosenCounts = counts;
      }
    }
  }

  private int[] countsAt(int coarse) {
    int[] counts = new int[(coarsen(used[usedCount - 1], coarse) + 1) / 2 * 2 + 1];
    for (int k = 0; k < usedCount; k++) {
      counts[coarsen(used[k], coarse)] += fineCounts[used[k]];
    }
    return counts;
  }

  private static int coarsen(int fine, int precision) {
    return COARSE_SYMBOLS[precision][fine];
  }

  private static float countTimesLog(int count) {
    return count < COUNT_TIMES_LOG.length ? COUNT_TIMES_LOG[count] : timesLog(count);
  }

  /** Strict, since every machine must make the same choices. */
  private static float timesLog(int count) {
    return (float) (count * StrictMath.log(count) / StrictMath.log(2));
  }

  /** Writes the codes. The encoder cannot be used afterwards. */
  void write(PageOutput out) {
    int[] roots = chosenCounts;
    Arrays.setAll(roots, symbol -> EntropyBins.rootOf(roots[symbol]));
    transform.write(out);
    out.writeByte(precision);
    out.writeNumber(pivot);
    out.writeNumber(start);
    writeRoots(roots, out);
    int[] starts = EntropyBins.startsOf(roots, roots.length, out.scratch());
    int[] shares = fineCounts;
    int[] extraBits = out.scratch().ints(EntropyBins.TOTAL);
    int anyExtraBits = 0;
    for (int k = 0; k < usedCount; k++) {
      int symbol = coarsen(used[k], precision);
      shares[used[k]] = starts[symbol] << Short.SIZE | (starts[symbol + 1] - starts[symbol]);
      extraBits[used[k]] = EntropyBins.extraBits(symbol, precision);
      anyExtraBits |= extraBits[used[k]];
    }
    writeSymbols(shares, out);
    if (anyExtraBits != 0) {
      writeExtraBits(extraBits, out);
    }
  }

  /** Each sign's roots are a smooth sequence by themselves, and one of the two is often empty. */
  private static void writeRoots(int[] roots, PageOutput out) {
    out.writeNumber(roots[EntropyBins.REPEAT]);
    int[] ofSign = new int[roots.length / 2];
    for (int sign = 0; sign < 2; sign++) {
      int bins = 0;
      for (int bin = 0; bin < ofSign.length; bin++) {
        ofSign[bin] = roots[1 + 2 * bin + sign];
        bins = ofSign[bin] > 0 ? bin + 1 : bins;
      }
      out.writeNumber(bins);
      if (bins > 0) {
        FrameEncoder.write(ofSign, bins, FramePlan.of(ofSign, bins, out), out);
      }
    }
  }

  /** Encodes from the last symbol to the first, so that they are decoded in their order. */
  private void writeSymbols(int[] shares, PageOutput out) {
    int room = Short.BYTES * count + Long.BYTES;
    byte[] bytes = out.reserve(2L * Long.BYTES + room);
    int end = out.position() + 2 * Long.BYTES + room;
    int at = end;
    long state = EntropyBins.LEAST_STATE;
    long other = state;
    for (int i = count - 1; i >= 0; i--) {
      int share = shares[fineSymbols[i]];
      int frequency = share & 0xFFFF;
      int full = (int) ((((long) frequency << (32 - EntropyBins.LOG_TOTAL)) - 1 - state) >> 63);
      BitPacker.store(bytes, at - Long.BYTES, state << 48);
      at -= Short.BYTES & full;
      long kept = state >>> (Short.SIZE & full);
      long quotient = (kept * RECIPROCALS[frequency]) >>> RECIPROCAL_BITS;
      state = other;
      other = kept + (share >>> Short.SIZE) + quotient * (EntropyBins.TOTAL - frequency);
    }
    at -= Long.BYTES;
    BitPacker.store(bytes, at, other | state << Integer.SIZE);
    out.writeNumber((long) end - at);
    out.writeBytes(bytes, at, end - at);
  }

  private void writeExtraBits(int[] extraBits, PageOutput out) {
    byte[] bytes = out.reserve((long) Integer.BYTES * count);
    int at = out.position();
    long pending = 0;
    int held = 0;
    for (int i = 0; i < count; i++) {
      int width = extraBits[fineSymbols[i]];
      pending |= (numbers[i] & ((1L << width) - 1)) << held;
      held += width;
      BitPacker.store(bytes, at, pending);
      at += held >>> 3;
      pending >>>= held & ~7;
      held &= 7;
    }
    out.advance(at - out.position() + Math.min(held, 1));
  }
}
