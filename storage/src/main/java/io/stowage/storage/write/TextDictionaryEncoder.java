package io.stowage.storage.write;

import io.stowage.columns.codec.FastTextHash;
import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.storage.encoding.ByteSink;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A dictionary encoder for text. Rows that are already dictionary-encoded are looked up once per
 * entry, not once per row.
 */
final class TextDictionaryEncoder extends DictionaryEncoder {
  private static final int MAX_BYTES = 1 << 18;

  /**
   * A table that translates the input's codes is used only if it is at most this many times as long
   * as the page.
   */
  private static final int MAX_ENTRIES_PER_ROW = 8;

  private final ByteSink bytes = new ByteSink();
  private int[] offsets = new int[17];

  /** The first sixteen bytes of each entry, which for most is all there is to compare. */
  private long[] heads = new long[32];

  private @Nullable TextEntryBuffer translated;

  /** For each of the {@code translated} entries its code plus one, or zero if not yet seen. */
  private int[] translation = new int[0];

  @Override
  boolean encode(Vector present, int from, int to, long[] codes) {
    TextVector text = (TextVector) present;
    int[] given = text.codes();
    if (given != null && text.entries().count() <= MAX_ENTRIES_PER_ROW * text.size()) {
      return translate(text, given, from, to, codes);
    }
    for (int row = from; row < to; row++) {
      int code = codeOf(text.bytes(), text.start(row), text.end(row));
      if (code == FULL) {
        return false;
      }
      codes[row] = code;
    }
    return true;
  }

  private boolean translate(TextVector text, int[] given, int from, int to, long[] codes) {
    if (!text.entries().equals(translated)) {
      translated = text.entries();
      translation = new int[translated.count()];
    }
    int[] known = translation;
    for (int row = from; row < to; row++) {
      int code = known[given[row]] - 1;
      if (code < 0) {
        code = codeOf(text.bytes(), text.start(row), text.end(row));
        if (code == FULL) {
          return false;
        }
        known[given[row]] = code + 1;
      }
      codes[row] = code;
    }
    return true;
  }

  private int codeOf(byte[] text, int from, int to) {
    int length = to - from;
    long first = FastTextHash.head(text, from, to);
    long second = FastTextHash.head(text, from + Long.BYTES, to);
    boolean isShort = length <= FastTextHash.SHORT;
    long word =
        isShort ? FastTextHash.ofShort(first, second, length) : FastTextHash.of(text, from, to);
    for (int slot = firstSlot(word); ; slot = nextSlot(slot)) {
      int code = codeAt(slot);
      if (code < 0) {
        return append(word, text, from, to);
      }
      if (wordOf(code) == word
          && heads[2 * code] == first
          && heads[2 * code + 1] == second
          && offsets[code + 1] - offsets[code] == length
          && (isShort
              || Arrays.equals(bytes.array(), offsets[code], offsets[code + 1], text, from, to))) {
        return code;
      }
    }
  }

  private int append(long word, byte[] text, int from, int to) {
    int code = to - from > MAX_BYTES - bytes.size() ? FULL : add(word);
    if (code != FULL) {
      bytes.put(text, from, to - from);
      if (code + 1 == offsets.length) {
        offsets = Arrays.copyOf(offsets, 2 * code + 1);
        heads = Arrays.copyOf(heads, 4 * code);
      }
      offsets[code + 1] = bytes.size();
      heads[2 * code] = FastTextHash.head(text, from, to);
      heads[2 * code + 1] = FastTextHash.head(text, from + Long.BYTES, to);
    }
    return code;
  }

  @Override
  Vector values() {
    return TextVector.flat(bytes.array(), offsets, null, entries());
  }

  /** Returns each entry that the page uses, once. */
  @Override
  Vector reduce(Vector present, long[] codes) {
    boolean[] used = new boolean[entries()];
    for (int row = 0; row < present.size(); row++) {
      used[(int) codes[row]] = true;
    }
    int[] chosen = new int[Math.min(used.length, present.size()) + 1];
    int count = 0;
    for (int code = 0; code < used.length; code++) {
      chosen[count] = code;
      count += used[code] ? 1 : 0;
    }
    return values().gather(chosen, count);
  }

  @Override
  long retainedBytes() {
    return super.retainedBytes()
        + bytes.array().length
        + (long) Long.BYTES * heads.length
        + (long) Integer.BYTES * (offsets.length + translation.length);
  }
}
