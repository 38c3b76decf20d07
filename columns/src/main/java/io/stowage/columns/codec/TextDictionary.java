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

  private final int mostEntries;
  private final int mostBytes;

  /** An open-addressing hash table of codes plus one. */
  private int[] slots = new int[64];

  /** Each entry's hash and first sixteen bytes, which for most is all there is to compare. */
  private long[] words = new long[3 * 16];

  private int[] offsets = new int[17];
  private byte[] bytes = new byte[128];
  private int size;
  private @Nullable WeakReference<TextEntryBuffer> translated;

  /** For each of the {@code translated} entries its code plus one, or zero if not yet seen. */
  private int[] translation = new int[0];

  public TextDictionary(int mostEntries, int mostBytes) {
    this.mostEntries = mostEntries;
    this.mostBytes = mostBytes;
  }

  /**
   * Puts the codes of the rows from {@code from} up to {@code to} into {@code codes}, from {@code
   * at} on. A NULL gets zero. It stops at the first row for which there is no room.
   *
   * @return the row after the last that was encoded
   */
  public int encode(TextVector text, int from, int to, int[] codes, int at) {
    int[] given = text.codes();
    boolean[] nulls = text.nulls();
    if (given != null && translates(text)) {
      int[] known = translation;
      for (int row = from; row < to; row++) {
        int code = nulls != null && nulls[row] ? 0 : known[given[row]] - 1;
        if (code < 0) {
          code = codeOf(text.bytes(), text.start(row), text.end(row));
          if (code < 0) {
            return row;
          }
          known[given[row]] = code + 1;
        }
        codes[at + row - from] = code;
      }
      return to;
    }
    for (int row = from; row < to; row++) {
      int code =
          nulls != null && nulls[row] ? 0 : codeOf(text.bytes(), text.start(row), text.end(row));
      if (code < 0) {
        return row;
      }
      codes[at + row - from] = code;
    }
    return to;
  }

  private boolean translates(TextVector text) {
    if (translated != null && translated.refersTo(text.entries())) {
      return true;
    }
    if (text.entries().count() > (long) MOST_ENTRIES_PER_ROW * text.size()) {
      return false;
    }
    translated = new WeakReference<>(text.entries());
    translation = new int[text.entries().count()];
    return true;
  }

  private int codeOf(byte[] text, int from, int to) {
    int length = to - from;
    long first = FastTextHash.head(text, from, to);
    long second = FastTextHash.head(text, from + Long.BYTES, to);
    boolean isShort = length <= FastTextHash.SHORT;
    long hash =
        isShort ? FastTextHash.ofShort(first, second, length) : FastTextHash.of(text, from, to);
    for (int slot = slotOf(hash); slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int code = slots[slot] - 1;
      if (words[3 * code] == hash
          && words[3 * code + 1] == first
          && words[3 * code + 2] == second
          && offsets[code + 1] - offsets[code] == length
          && (isShort || Arrays.equals(bytes, offsets[code], offsets[code + 1], text, from, to))) {
        return code;
      }
    }
    return size == mostEntries || length > mostBytes - offsets[size]
        ? -1
        : add(hash, text, from, to);
  }

  private int add(long hash, byte[] text, int from, int to) {
    if (size + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * size + 1);
      words = Arrays.copyOf(words, 2 * words.length);
      slots = new int[2 * slots.length];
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
    words[3 * size] = hash;
    words[3 * size + 1] = FastTextHash.head(text, from, to);
    words[3 * size + 2] = FastTextHash.head(text, from + Long.BYTES, to);
    place(size);
    return size++;
  }

  private void place(int code) {
    int slot = slotOf(words[3 * code]);
    while (slots[slot] != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    slots[slot] = code + 1;
  }

  private int slotOf(long hash) {
    return (int) (((hash ^ hash >>> 29) * 0xBF58476D1CE4E5B9L) >>> 40) & (slots.length - 1);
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
        + (long) Long.BYTES * words.length
        + (long) Integer.BYTES * (slots.length + offsets.length + translation.length);
  }
}
