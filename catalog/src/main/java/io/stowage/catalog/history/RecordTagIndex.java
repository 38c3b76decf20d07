package io.stowage.catalog.history;

import java.util.Map;
import java.util.stream.IntStream;

/**
 * An index from a record's first tag to the blocks that contain it. It is a hash table with linear
 * probing, with one long for each record. Entries are never removed: when the table is full, its
 * log builds a new one.
 */
final class RecordTagIndex {
  private static final int FEWEST_SLOTS = 1 << 14;
  private static final double MAX_LOAD = 0.8;

  /** A tag in the high half and a block's number, which is never 0, in the low half. */
  private final long[] slots;

  private int used;

  RecordTagIndex(Map<Integer, CompressedRecordBlock> blocks) {
    int records = blocks.values().stream().mapToInt(CompressedRecordBlock::size).sum();
    slots = new long[FEWEST_SLOTS + records + records / 2];
    blocks.forEach(this::add);
  }

  boolean hasRoomFor(CompressedRecordBlock block) {
    return used + block.size() <= MAX_LOAD * slots.length;
  }

  void add(int number, CompressedRecordBlock block) {
    for (int position = 0; position < block.size(); position++) {
      int tag = block.tag(position, 0);
      int slot = home(tag);
      while (slots[slot] != 0) {
        slot = next(slot);
      }
      slots[slot] = ((long) tag << Integer.SIZE) | number;
    }
    used += block.size();
  }

  /**
   * Returns the numbers of the blocks that have this tag, in ascending order. Some of the blocks
   * may have been removed since.
   */
  IntStream blocksWith(int tag) {
    return IntStream.iterate(home(tag), slot -> slots[slot] != 0, this::next)
        .filter(slot -> (int) (slots[slot] >> Integer.SIZE) == tag)
        .map(slot -> (int) slots[slot])
        .distinct()
        .sorted();
  }

  private int home(int tag) {
    return (int) ((Integer.toUnsignedLong(tag) * slots.length) >>> Integer.SIZE);
  }

  private int next(int slot) {
    return slot + 1 == slots.length ? 0 : slot + 1;
  }
}
