package io.stowage.storage.write;

import io.stowage.columns.vector.Vector;
import io.stowage.storage.format.ParquetPhysicalType;
import java.util.Arrays;
import java.util.Optional;

/**
 * Builds the dictionary of one column chunk, for as long as dictionary encoding saves space. It is
 * an open-addressing hash table from a 64-bit word of each value to its code.
 */
abstract sealed class DictionaryEncoder permits DoubleDictionaryEncoder, TextDictionaryEncoder {
  static final int FULL = -1;

  private static final int MAX_ENTRIES = 1 << 14;

  /** If this many leading values are all distinct, dictionary encoding is given up. */
  private static final int TRIAL_ROWS = 256;

  private int[] slots = new int[128];
  private long[] words = new long[16];
  private int size;
  private int kept;

  /**
   * Returns an encoder for the types that gain from a dictionary. Integers are packed as tightly
   * without one.
   */
  static Optional<DictionaryEncoder> of(ParquetPhysicalType physicalType) {
    return switch (physicalType) {
      case FLOAT, DOUBLE -> Optional.of(new DoubleDictionaryEncoder());
      case TEXT, UUID -> Optional.of(new TextDictionaryEncoder());
      case BOOLEAN, INT32, INT64, INT128 -> Optional.empty();
    };
  }

  /**
   * Finds the code of each value of a vector without NULLs. If that would not save space, it
   * returns false and keeps the entries as they were. No more pages may be tried after that.
   */
  final boolean tryEncode(Vector present, long[] codes) {
    int count = present.size();
    int trial = kept == 0 ? Math.min(count, TRIAL_ROWS) : 0;
    boolean pays =
        encode(present, 0, trial, codes)
            && (kept > 0 || size < trial)
            && encode(present, trial, count, codes)
            && (kept > 0 || size <= count - count / 8);
    kept = pays ? size : kept;
    return pays;
  }

  /** The number of entries that pages use. */
  final int entries() {
    return kept;
  }

  /** The entries that pages use, in the order of their codes. */
  abstract Vector values();

  /**
   * Returns the values of the page just encoded, in a form whose minimum and maximum are quick to
   * find.
   */
  abstract Vector reduce(Vector present, long[] codes);

  /** Encodes the rows from {@code from} up to {@code to}; false if the dictionary is full. */
  abstract boolean encode(Vector present, int from, int to, long[] codes);

  long retainedBytes() {
    return (long) Integer.BYTES * slots.length + (long) Long.BYTES * words.length;
  }

  final int firstSlot(long word) {
    return (int) (((word ^ word >>> 29) * 0xBF58476D1CE4E5B9L) >>> 40) & slots.length - 1;
  }

  final int nextSlot(int slot) {
    return slot + 1 & slots.length - 1;
  }

  /** The code in a slot, or a negative number if it is free. */
  final int codeAt(int slot) {
    return slots[slot] - 1;
  }

  final long wordOf(int code) {
    return words[code];
  }

  /** Gives a new value the next code, or returns {@link #FULL}. */
  final int add(long word) {
    if (size == MAX_ENTRIES) {
      return FULL;
    }
    if (size == words.length) {
      words = Arrays.copyOf(words, 2 * size);
      slots = new int[2 * slots.length];
      for (int code = 0; code < size; code++) {
        place(code);
      }
    }
    words[size] = word;
    place(size);
    return size++;
  }

  private void place(int code) {
    int slot = firstSlot(words[code]);
    while (slots[slot] != 0) {
      slot = nextSlot(slot);
    }
    slots[slot] = code + 1;
  }
}
