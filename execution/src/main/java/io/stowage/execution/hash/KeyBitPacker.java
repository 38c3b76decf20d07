package io.stowage.execution.hash;

import io.stowage.columns.row.BitField;
import io.stowage.columns.row.BitFieldAllocator;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Packs the lanes of {@link HashKeyEncoder} into as few words as their ranges allow. Three keys of
 * a thousand values each become one number below 2^30, and a constant lane takes no bits.
 */
final class KeyBitPacker {
  private static final int MOST_SPARE_BITS = 3;

  private final KeyField[] fields;
  private final int words;
  private final int bitsOfFirstWord;

  /**
   * Assigns each lane a field.
   *
   * @param roomy whether fields take a few of the bits that their words have to spare
   */
  KeyBitPacker(List<KeyLaneRange> ranges, boolean roomy) {
    BitFieldAllocator allocator = new BitFieldAllocator();
    List<BitField> values = ranges.stream().map(r -> allocator.allocate(r.valueBits())).toList();
    List<BitField> flags =
        ranges.stream().map(range -> allocator.allocate(range.isNullable() ? 1 : 0)).toList();
    words = allocator.words();
    int[] used = new int[words];
    int[] sharers = new int[words];
    Stream.concat(values.stream(), flags.stream()).forEach(f -> used[f.word()] += f.bits());
    values.forEach(value -> sharers[value.word()] += value.bits() > 1 ? 1 : 0);
    int[] shifts = new int[words];
    fields = new KeyField[ranges.size()];
    for (int lane = 0; lane < fields.length; lane++) {
      int word = values.get(lane).word();
      int width = values.get(lane).bits();
      if (roomy && width > 1) {
        int wider = width + Math.min(MOST_SPARE_BITS, (Long.SIZE - used[word]) / sharers[word]);
        width = width < Integer.SIZE ? Math.min(wider, Integer.SIZE - 1) : wider;
      }
      BitField flag = flags.get(lane);
      long nullBit = (long) flag.bits() << shifts[flag.word()];
      shifts[flag.word()] += flag.bits();
      fields[lane] = ranges.get(lane).field(word, shifts[word], width, flag.word(), nullBit);
      shifts[word] += width;
    }
    bitsOfFirstWord = shifts[0];
  }

  /** The bits of a key without spare ones. */
  static int bitsOf(List<KeyLaneRange> ranges) {
    return ranges.stream().mapToInt(r -> r.valueBits() + (r.isNullable() ? 1 : 0)).sum();
  }

  int bitsOfFirstWord() {
    return bitsOfFirstWord;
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
  boolean pack(List<LongVector> lanes, int rows, long[][] packed, VectorArena scratch) {
    for (long[] word : packed) {
      Arrays.fill(word, 0, rows, 0);
    }
    long[] codes = scratch.longs(rows);
    boolean fits = true;
    for (int lane = 0; lane < fields.length; lane++) {
      fits &= fields[lane].pack(lanes.get(lane), packed, codes);
    }
    return fits;
  }

  /** Makes the id of each row that did not fit {@link PackedKeyIndex#ABSENT}. */
  void rejectOutOfRange(List<LongVector> lanes, int rows, int[] ids, VectorArena scratch) {
    long[] codes = scratch.longs(rows);
    for (int lane = 0; lane < fields.length; lane++) {
      fields[lane].rejectMisfits(lanes.get(lane), codes, ids);
    }
  }

  List<LongVector> unpack(long[][] packed, int from, int to, VectorArena arena) {
    List<LongVector> lanes = new ArrayList<>(fields.length);
    for (KeyField field : fields) {
      lanes.add(field.unpack(packed, from, to, arena));
    }
    return lanes;
  }
}
