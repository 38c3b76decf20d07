package io.stowage.columns.codec;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The distinct numbers of a page in the order of their first rows, and each row's code.
 *
 * @param size the number of entries
 */
@SuppressWarnings("ArrayRecordComponent")
record NumberDictionary(long[] entries, int size, int[] codes) {
  private static final int SAMPLE = 128;

  /** Builds a dictionary, or returns null if it would have more than {@code limit} entries. */
  static @Nullable NumberDictionary of(long[] values, int count, int limit, VectorArena scratch) {
    int logSlots =
        Math.max(BitPacker.widthOf(2 * limit - 1), Math.min(12, BitPacker.widthOf(8 * limit)));
    int mask = (1 << logSlots) - 1;
    int[] slots = scratch.ints(mask + 1);
    Arrays.fill(slots, 0, mask + 1, -1);
    long[] entries = scratch.longs(limit);
    int[] codes = scratch.ints(count);
    int size = 0;
    for (int i = 0; i < count; i++) {
      long value = values[i];
      int slot = slotOf(value, logSlots);
      int code = slots[slot];
      while (code >= 0 && entries[code] != value) {
        slot = (slot + 1) & mask;
        code = slots[slot];
      }
      if (code < 0) {
        if (size == limit) {
          return null;
        }
        code = size++;
        slots[slot] = code;
        entries[code] = value;
      }
      codes[i] = code;
    }
    return new NumberDictionary(entries, size, codes);
  }

  /**
   * Estimates the distinct values from those that a sample has once and twice, as Chao's estimator
   * of the number of species does.
   */
  static int estimateSize(LongVector numbers) {
    int count = numbers.size();
    int size = Math.min(SAMPLE, count);
    // Counting by a hash is exact enough: it takes about two pairs of the sample for equal.
    byte[] counts = new byte[1 << 12];
    int first = 0;
    int second = 0;
    int third = 0;
    for (int i = 0, stride = count / size; i < size; i++) {
      int before = counts[slotOf(numbers.get(i * stride), 12)]++ & 0xFF;
      first += (before - 1) >>> 31;
      second += ((before ^ 1) - 1) >>> 31;
      third += ((before ^ 2) - 1) >>> 31;
    }
    int once = first - second;
    int unseen = once * (once - 1) / (2 * Math.max(second - third - 1, 1));
    return first + Math.min(unseen, once * (count - size) / size);
  }

  private static int slotOf(long value, int logSlots) {
    return (int) (((value ^ value >>> 29) * 0x9E3779B97F4A7C15L) >>> -logSlots);
  }
}
