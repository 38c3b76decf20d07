package io.stowage.storage.write;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Vector;
import java.util.Arrays;

/**
 * A dictionary encoder for DOUBLEs. It compares their bits, so that -0.0 and 0.0 are both
 * preserved.
 */
final class DoubleDictionaryEncoder extends DictionaryEncoder {
  private static final int FULL = -1;

  /** An open-addressing hash table of codes plus one. */
  private int[] slots = new int[128];

  private long[] words = new long[16];
  private int size;

  @Override
  int size() {
    return size;
  }

  @Override
  long retainedBytes() {
    return (long) Integer.BYTES * slots.length + (long) Long.BYTES * words.length;
  }

  @Override
  boolean encode(Vector present, int from, int to, long[] codes) {
    double[] values = ((DoubleVector) present).values();
    for (int i = from; i < to; i++) {
      int code = codeOf(Double.doubleToRawLongBits(values[i]));
      if (code == FULL) {
        return false;
      }
      codes[i] = code;
    }
    return true;
  }

  private int codeOf(long bits) {
    int slot = slotOf(bits);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    if (size == MAX_ENTRIES) {
      return FULL;
    }
    if (size == words.length) {
      words = Arrays.copyOf(words, 2 * size);
      slots = new int[2 * slots.length];
      for (int code = 0; code < size; code++) {
        slots[slotOf(words[code])] = code + 1;
      }
      slot = slotOf(bits);
    }
    words[size] = bits;
    slots[slot] = size + 1;
    return size++;
  }

  /** The slot that holds these bits, or else the free one where they belong. */
  private int slotOf(long bits) {
    int slot = (int) (((bits ^ bits >>> 29) * 0xBF58476D1CE4E5B9L) >>> 40) & (slots.length - 1);
    while (slots[slot] != 0 && words[slots[slot] - 1] != bits) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  @Override
  Vector values() {
    double[] values = new double[entries()];
    Arrays.setAll(values, code -> Double.longBitsToDouble(words[code]));
    return DoubleVector.of(values);
  }

  @Override
  Vector reduce(Vector present, long[] codes) {
    return present;
  }
}
