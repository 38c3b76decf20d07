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

  private TextCodec() {}

  static void write(TextVector text, PageOutput out) {
    int count = text.size();
    int trial = Math.min(count, TRIAL_ROWS);
    TextDictionary dictionary =
        new TextDictionary(Math.min(count / 2, MOST_ENTRIES), Integer.MAX_VALUE / 2);
    int[] codes = out.scratch().ints(count);
    boolean repeats =
        dictionary.encode(text, 0, trial, codes, 0) == trial
            && dictionary.size() <= TRIAL_ROWS - TRIAL_ROWS / 16
            && dictionary.encode(text, trial, count, codes, trial) == count;
    out.writeNumber(repeats ? dictionary.size() : 0);
    if (repeats && dictionary.size() > 1) {
      CodeSequenceCodec.write(codes, count, out);
    }
    writeEntries(repeats ? dictionary.entries(dictionary.size()) : text, out);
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
    long[] lengths = out.scratch().longs(count);
    for (int i = 0; i < count; i++) {
      lengths[i] = (long) offsets[i + 1] - offsets[i];
    }
    NumberCodec.write(lengths, count, out);
    TextBytesCodec.write(flat.bytes(), offsets[0], offsets[count] - offsets[0], count, out);
  }

  private static TextEntryBuffer readEntries(int count, PageInput in) {
    LongVector stored = NumberCodec.read(count, in, in.scratch());
    PageInput.within(stored.min(), 0, Integer.MAX_VALUE);
    PageInput.within(stored.max(), 0, Integer.MAX_VALUE);
    long[] lengths = NumberCodec.valuesOf(stored, in.scratch());
    int[] offsets = new int[count + 1];
    long total = 0;
    for (int i = 0; i < count; i++) {
      total += lengths[i];
      offsets[i + 1] = (int) total;
    }
    int length = PageInput.within(total, 0, Integer.MAX_VALUE);
    in.expandBy(length);
    return new TextEntryBuffer(TextBytesCodec.read(length, in), offsets, count);
  }
}
