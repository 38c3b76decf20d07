package io.stowage.columns.codec;

import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.columns.vector.TextVector;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives each distinct text a code, in the order of their first rows. Rows that have codes already
 * are looked up once for each of their entries, not once for each row.
 */
public final class TextDictionary {
  /** The input's codes are translated only if it has at most this many entries for each row. */
  private static final int MOST_ENTRIES_PER_ROW = 16;

  /** The second word of a key that is a hash. */
  private static final long LONG_TEXT = -1;

  private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;

  private final int mostEntries;
  private final int mostBytes;

  /** An open-addressing hash table of codes plus one. */
  private int[] slots = new int[256];

  /**
   * Two words for an empty slot, and then for each entry. Those of a text under sixteen bytes are
   * its bytes and its length, and so are all there is to compare. A longer text has its hash.
   */
  private long[] keys = new long[2 * 17];

  private int[] offsets = new int[17];
  private byte[] bytes = new byte[128];
  private int size;
  private @Nullable WeakReference<TextEntryBuffer> translated;

  /** For each of the {@code translated} entries its code plus one, or zero if not yet seen. */
  private int[] translation = new int[0];

  public TextDictionary(int mostEntries, int mostBytes) {
    this.mostEntries = mostEntries;
    this.mostBytes = mostBytes;
    keys[1] = LONG_TEXT;
  }

  /**
   * Puts the codes of the rows from {@code from} up to {@code to} into {@code codes}, from {@code
   * at} on. A NULL gets zero. It stops at the first row for which there is no room.
   *
   * @return the row after the last that was encoded
   */
  public int encode(TextVector text, int from, int to, int[] codes, int at) {
    int[] given = text.codes();
    boolean translating = given != null && from < to && translates(text);
    for (int row = from; ; row++) {
      row =
          translating
              ? translateKnown(text, row, to, codes, at - from)
              : findKnown(text, row, to, codes, at - from);
      int code = row == to ? -1 : codeOf(text.bytes(), text.start(row), text.end(row));
      if (code < 0) {
        return row;
      }
      codes[at + row - from] = code;
      if (translating) {
        translation[text.entry(row)] = code + 1;
      }
    }
  }

  /** Encodes rows up to the first whose entry has not been seen, and returns that row. */
  private int translateKnown(TextVector text, int from, int to, int[] codes, int shift) {
    int[] given = Objects.requireNonNull(text.codes());
    boolean[] nulls = text.nulls();
    int[] known = translation;
    for (int row = from; row < to; row++) {
      int code = (known[given[row]] - 1) & ((nulls != null && nulls[row] ? 1 : 0) - 1);
      if (code < 0) {
        return row;
      }
      codes[shift + row] = code;
    }
    return to;
  }

  /** Encodes rows up to the first that is long or not in its first slot, and returns that row. */
  private int findKnown(TextVector text, int from, int to, int[] codes, int shift) {
    int[] given = text.codes();
    boolean[] nulls = text.nulls();
    int[] starts = text.entries().offsets();
    byte[] source = text.bytes();
    for (int row = from; row < to; row++) {
      if (nulls != null && nulls[row]) {
        codes[shift + row] = 0;
        continue;
      }
      int entry = given == null ? row : given[row];
      int start = starts[entry];
      int length = starts[entry + 1] - start;
      if (length >= FastTextHash.SHORT || start > source.length - FastTextHash.SHORT) {
        return row;
      }
      long first = FastTextHash.word(source, start, length, 0);
      long second = FastTextHash.word(source, start, length, 1) | (long) length << LENGTH_SHIFT;
      int found = slots[slotOf(first, second)];
      if (keys[2 * found] != first || keys[2 * found + 1] != second) {
        return row;
      }
      codes[shift + row] = found - 1;
    }
    return to;
  }

  private boolean translates(TextVector text) {
    if (translated != null && translated.refersTo(text.entries())) {
      return true;
    }
    int entries = text.entries().count();
    // Rows that were gathered from flat text may each have an entry of their own.
    boolean quickerByRow =
        entries > text.size() / 2
            && !text.entries().isDistinct()
            && text.length(0) < FastTextHash.SHORT;
    if (quickerByRow || entries > (long) MOST_ENTRIES_PER_ROW * text.size()) {
      return false;
    }
    translated = new WeakReference<>(text.entries());
    translation = new int[text.entries().count()];
    return true;
  }

  private int codeOf(byte[] text, int from, int to) {
    int length = to - from;
    boolean isShort = length < FastTextHash.SHORT;
    long first = isShort ? FastTextHash.head(text, from, to) : FastTextHash.of(text, from, to);
    long second =
        isShort
            ? FastTextHash.head(text, from + Long.BYTES, to) | (long) length << LENGTH_SHIFT
            : LONG_TEXT;
    for (int slot = slotOf(first, second);
        slots[slot] != 0;
        slot = (slot + 1) & (slots.length - 1)) {
      int found = slots[slot];
      if (keys[2 * found] == first
          && keys[2 * found + 1] == second
          && (isShort
              || Arrays.equals(bytes, offsets[found - 1], offsets[found], text, from, to))) {
        return found - 1;
      }
    }
    return size == mostEntries || length > mostBytes - offsets[size]
        ? -1
        : add(first, second, text, from, to);
  }

  private int add(long first, long second, byte[] text, int from, int to) {
    if (size + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * size + 1);
      keys = Arrays.copyOf(keys, 2 * offsets.length);
      slots = new int[Math.max(8 * size, Math.min(32 * size, 4096))];
      for (int code = 0; code < size; code++) {
        place(code);
      }
    }
    int end = offsets[size] + to - from;
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.clamp(2L * bytes.length, end, mostBytes));
    }
    System.arraycopy(text, from, bytes, offsets[size], to - from);
    offsets[size + 1] = end;
    keys[2 * size + 2] = first;
    keys[2 * size + 3] = second;
    place(size);
    return size++;
  }

  private void place(int code) {
    int slot = slotOf(keys[2 * code + 2], keys[2 * code + 3]);
    while (slots[slot] != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    slots[slot] = code + 1;
  }

  private int slotOf(long first, long second) {
    long hash = (first + Long.rotateLeft(second * 0x9E3779B97F4A7C15L, 29)) * 0xD6E8FEB86659FD93L;
    return (int) (((hash ^ hash >>> 32) * 0xBF58476D1CE4E5B9L) >>> 40) & (slots.length - 1);
  }

  public int size() {
    return size;
  }

  /** The first entries, in the order of their codes. Adding more does not change the result. */
  public TextVector entries(int count) {
    return TextVector.flat(bytes, offsets, null, count);
  }

  /** Each entry that a vector with codes and without NULLs uses, once. */
  public static TextVector usedEntries(TextVector text) {
    int[] codes = Objects.requireNonNull(text.codes());
    int rows = text.size();
    int entries = text.entries().count();
    boolean[] seen = new boolean[entries];
    for (int row = 0; row < rows; row++) {
      seen[codes[row]] = true;
    }
    int[] chosen = new int[Math.min(entries, rows) + 1];
    int found = 0;
    for (int code = 0; code < entries; code++) {
      chosen[found] = code;
      found += seen[code] ? 1 : 0;
    }
    return new TextVector(text.entries(), chosen, null, found);
  }

  public long retainedBytes() {
    return bytes.length
        + (long) Long.BYTES * keys.length
        + (long) Integer.BYTES * (slots.length + offsets.length + translation.length);
  }
}
