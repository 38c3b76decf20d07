package io.stowage.columns.codec;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.VectorArena;

/**
 * Encodes text without NULLs: dictionary codes if values repeat, then the entries' lengths, then
 * their bytes.
 */
final class TextCodec {
  private static final int MOST_ENTRIES = 4096;

  /** If nearly all of this many leading rows are distinct, no dictionary is built. */
  private static final int TRIAL_ROWS = 256;

  private static final int FEWEST_FOR_TRIAL = 32;

  private TextCodec() {}

  static void write(TextVector text, PageOutput out) {
    int count = text.size();
    if (count >= FEWEST_FOR_TRIAL && seemsDistinct(text.head(Math.min(count, TRIAL_ROWS)), out)) {
      out.writeNumber(0);
      writeEntries(text, out);
      return;
    }
    TextDictionary dictionary =
        new TextDictionary(Math.min(count / 2, MOST_ENTRIES), Integer.MAX_VALUE / 2);
    int[] codes = out.scratch().ints(count);
    boolean repeats = dictionary.encode(text, 0, count, codes, 0) == count;
    out.writeNumber(repeats ? dictionary.size() : 0);
    if (repeats && dictionary.size() > 1) {
      CodeSequenceCodec.write(codes, count, out);
    }
    writeEntries(repeats ? dictionary.entries(dictionary.size()) : text, out);
  }

  /** Counts by a hash, which takes about four of 256 distinct rows for repeats. */
  private static boolean seemsDistinct(TextVector trial, PageOutput out) {
    int rows = trial.size();
    long[] hashes = out.scratch().longs(rows);
    FastTextHash.fill(trial, hashes);
    long[] seen = new long[128];
    int repeats = 0;
    for (int row = 0; row < rows; row++) {
      int bit = (int) ((hashes[row] * 0x9E3779B97F4A7C15L) >>> 51);
      repeats += (int) (seen[bit / Long.SIZE] >>> bit) & 1;
      seen[bit / Long.SIZE] |= 1L << bit;
    }
    return repeats < Math.min(rows / 4, TRIAL_ROWS / 14);
  }

  static TextVector read(int count, PageInput in, VectorArena arena) {
    int entries = in.readCount(count);
    if (entries == 0) {
      return new TextVector(readEntries(count, in), null, null, count, arena);
    }
    int[] codes =
        entries == 1 ? new int[count] : CodeSequenceCodec.read(count, entries - 1, in, arena);
    return new TextVector(readEntries(entries, in), codes, null, count, arena);
  }

  private static void writeEntries(TextVector text, PageOutput out) {
    TextVector flat = text.codes() == null ? text : text.flatten();
    int[] offsets = flat.entries().offsets();
    int count = flat.size();
    int[] lengths = out.scratch().copyOf(offsets, 1, count + 1);
    for (int i = 0; i < count; i++) {
      lengths[i] -= offsets[i];
    }
    NumberCodec.write(
        LongVector.coded(lengths, 0, 1, Integer.MAX_VALUE, null, count, out.scratch()), out);
    TextBytesCodec.write(flat.bytes(), offsets[0], offsets[count] - offsets[0], count, out);
  }

  private static TextEntryBuffer readEntries(int count, PageInput in) {
    LongVector stored = NumberCodec.read(count, in, in.scratch());
    PageInput.within(stored.min(), 0, Integer.MAX_VALUE);
    PageInput.within(stored.max(), 0, Integer.MAX_VALUE);
    int[] offsets = new int[count + 1];
    long total =
        stored.isConstant()
            ? spaceEvenly((int) stored.min(), offsets)
            : sum(NumberCodec.valuesOf(stored, in.scratch()), offsets);
    int length = PageInput.within(total, 0, Integer.MAX_VALUE);
    in.expandBy(length);
    return new TextEntryBuffer(TextBytesCodec.read(length, in), offsets, count);
  }

  private static long spaceEvenly(int length, int[] offsets) {
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = i * length;
    }
    return (offsets.length - 1L) * length;
  }

  private static long sum(long[] lengths, int[] offsets) {
    long total = 0;
    for (int i = 1; i < offsets.length; i++) {
      total += lengths[i - 1];
      offsets[i] = (int) total;
    }
    return total;
  }
}
