package io.stowage.execution.hash;

import java.util.Arrays;

/**
 * Packs {@link HashKeyEncoder} into as few words as their ranges allow. Three keys that span a
 * thousand values each become one number below 2^30, and a NULL flag that is never set takes no
 * bits.
 */
final class KeyBitPacker {
  /**
   * Where a lane is stored: its value minus {@code base} occupies the bits {@code mask << shift} of
   * the given word.
   */
  private record BitField(int word, int shift, long mask, long base) {}

  private final BitField[] fields;
  private final int words;

  /**
   * Assigns each lane a bit field, with its range centred so that it has room to grow in both
   * directions.
   *
   * @param bits for each lane, at least what its range needs
   * @param roomy whether fields share out the bits that their words have to spare
   */
  KeyBitPacker(KeyMinMaxRange[] ranges, int[] bits, boolean roomy) {
    int[] wordOf = new int[bits.length];
    int[] used = new int[bits.length + 1];
    int[] sharers = new int[bits.length + 1];
    for (int lane = 0; lane < bits.length; lane++) {
      while (used[wordOf[lane]] + bits[lane] > Long.SIZE) {
        wordOf[lane]++;
      }
      used[wordOf[lane]] += bits[lane];
      sharers[wordOf[lane]] += Integer.signum(bits[lane]);
    }
    words = Arrays.stream(wordOf).max().orElse(0) + 1;
    fields = new BitField[bits.length];
    int[] shifts = new int[words];
    for (int lane = 0; lane < bits.length; lane++) {
      int word = wordOf[lane];
      int spare = roomy && bits[lane] > 0 ? (Long.SIZE - used[word]) / sharers[word] : 0;
      int width = bits[lane] + spare;
      long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
      long base = ranges[lane].min() - ((mask - ranges[lane].span()) >>> 1);
      fields[lane] = new BitField(word, shifts[word], mask, base);
      shifts[word] += width;
    }
  }

  int words() {
    return words;
  }

  /**
   * Returns arrays for the packed words of this many rows, which are {@code reusable} if that is
   * large enough.
   */
  long[][] allocateWords(long[][] reusable, int rows) {
    return reusable.length == words && reusable[0].length >= rows
        ? reusable
        : new long[words][rows];
  }

  /**
   * Packs the lanes, and returns whether every value fit its field. The words of a row that did not
   * fit are meaningless.
   */
  boolean pack(long[][] lanes, int rows, long[][] packed) {
    for (long[] word : packed) {
      Arrays.fill(word, 0, rows, 0);
    }
    long seen = 0;
    for (int lane = 0; lane < fields.length; lane++) {
      BitField field = fields[lane];
      if (!isIdle(lane, lanes)) {
        seen |=
            pack(field, HashKeyEncoder.values(lanes[lane], rows), rows, packed[field.word])
                & ~field.mask;
      }
    }
    return seen == 0;
  }

  private static long pack(BitField field, long[] values, int rows, long[] word) {
    long base = field.base;
    long mask = field.mask;
    int shift = field.shift;
    long seen = 0;
    for (int row = 0; row < rows; row++) {
      long code = values[row] - base;
      seen |= code;
      word[row] |= (code & mask) << shift;
    }
    return seen;
  }

  /** Whether all of a lane's values fit its field. */
  boolean fits(int lane, KeyMinMaxRange range) {
    BitField field = fields[lane];
    long first = range.min() - field.base;
    return field.mask == -1
        || ((first & ~field.mask) == 0
            && Long.compareUnsigned(range.span(), field.mask - first) <= 0);
  }

  /** Makes the id of each row that did not fit {@link PackedKeyIndex#ABSENT}. */
  void rejectOutOfRange(long[][] lanes, int rows, int[] ids) {
    for (int lane = 0; lane < fields.length; lane++) {
      if (!isIdle(lane, lanes)) {
        long[] values = HashKeyEncoder.values(lanes[lane], rows);
        long base = fields[lane].base;
        long outside = ~fields[lane].mask;
        for (int row = 0; row < rows; row++) {
          long excess = (values[row] - base) & outside;
          ids[row] |= (int) ((excess | -excess) >> 63);
        }
      }
    }
  }

  long[][] unpack(long[][] packed, int from, int to) {
    long[][] lanes = new long[fields.length][];
    Arrays.setAll(lanes, lane -> unpack(fields[lane], packed[fields[lane].word], from, to));
    return lanes;
  }

  private static long[] unpack(BitField field, long[] word, int from, int to) {
    if (field.mask == 0 && field.base == 0) {
      return HashKeyEncoder.ZERO;
    }
    long[] values = new long[to - from];
    for (int row = 0; row < values.length; row++) {
      values[row] = ((word[from + row] >>> field.shift) & field.mask) + field.base;
    }
    return values;
  }

  private boolean isIdle(int lane, long[][] lanes) {
    return HashKeyEncoder.isZero(lanes[lane]) && fields[lane].base == 0;
  }
}
