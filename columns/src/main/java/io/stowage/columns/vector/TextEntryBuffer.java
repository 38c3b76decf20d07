package io.stowage.columns.vector;

import io.stowage.model.layout.KeyHash;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Byte strings that are stored contiguously: entry {@code e} runs from {@code offsets[e]} to {@code
 * offsets[e + 1]}. Entries may repeat. Vectors that share a dictionary share the same instance, so
 * results computed per entry can be cached by its identity. Its arrays are never lent.
 */
public final class TextEntryBuffer {
  static final TextEntryBuffer ONE_EMPTY = new TextEntryBuffer(new byte[0], new int[2], 1);

  private static final int FEW_ENTRIES = 256;

  private final byte[] bytes;
  private final int[] offsets;
  private final int count;
  private final boolean distinct;
  private volatile long @Nullable [] words;
  private volatile int @Nullable [] lengths;

  // Negative until it is known. Racing readers may each compute it, which is harmless.
  private int longest = -1;

  // Racing readers may lose some of the count, which only delays the words.
  private int rowsHashed;

  public TextEntryBuffer(byte[] bytes, int[] offsets, int count) {
    this(bytes, offsets, count, false);
  }

  /** Entries of which no two are equal. */
  public static TextEntryBuffer dictionary(byte[] bytes, int[] offsets, int count) {
    return new TextEntryBuffer(bytes, offsets, count, true);
  }

  private TextEntryBuffer(byte[] bytes, int[] offsets, int count, boolean distinct) {
    Objects.checkIndex(count, offsets.length);
    this.distinct = distinct || count <= 1;
    this.bytes = bytes;
    this.offsets = offsets;
    this.count = count;
  }

  public byte[] bytes() {
    return bytes;
  }

  public int[] offsets() {
    return offsets;
  }

  public int count() {
    return count;
  }

  /** Whether it is known that no two entries are equal, so that codes can stand for values. */
  public boolean isDistinct() {
    return distinct;
  }

  /** Each entry's {@link KeyHash} word, computed on first use. */
  public long[] words() {
    long[] known = words;
    if (known == null) {
      known = new long[count];
      for (int e = 0; e < count; e++) {
        known[e] = KeyHash.word(bytes, offsets[e], offsets[e + 1]);
      }
      words = known;
    }
    return known;
  }

  /**
   * Returns the {@link #words} once they have been wanted for as many rows as there are entries, so
   * that computing them all at most doubles the work. Until then the caller hashes its own rows.
   */
  public long @Nullable [] wordsIfWorthIt(int rows) {
    if (words == null && rows < count - rowsHashed) {
      rowsHashed += rows;
      return null;
    }
    return words();
  }

  /** The length of the longest entry, computed on first use. */
  int longest() {
    int known = longest;
    if (known < 0) {
      known = 0;
      for (int e = 0; e < count; e++) {
        known = Math.max(known, offsets[e + 1] - offsets[e]);
      }
      longest = known;
    }
    return known;
  }

  /** Each entry's length, computed on first use. Absent unless there are few entries. */
  int @Nullable [] lengthsOfFew() {
    int[] known = lengths;
    if (known == null && count <= FEW_ENTRIES) {
      known = new int[count];
      Arrays.setAll(known, e -> offsets[e + 1] - offsets[e]);
      lengths = known;
    }
    return known;
  }

  /** Whether all entries have one length, as codes and flags do. */
  boolean areEquallyLong() {
    return (long) count * longest() == (long) offsets[count] - offsets[0];
  }

  long retainedBytes() {
    return 64L + bytes.length + (long) Integer.BYTES * offsets.length;
  }
}
