package io.stowage.execution.hash;

/** A hash table for keys that share one word with their ids, so that it is half as large. */
final class NarrowKeyHashIndex extends LinearProbingIndex {
  private final int idBits;

  NarrowKeyHashIndex(int keys) {
    super(keys, 1);
    idBits = idBitsFor(keys);
  }

  static int idBitsFor(int keys) {
    return Integer.numberOfTrailingZeros(slotsFor(keys));
  }

  @Override
  void findHashed(long[][] words, int from, int to, int[] ids) {
    long[] keys = words[0];
    for (int row = from; row < to; row++) {
      ids[row] = ((int) slots[slotOf(keys[row], ids[row])] & mask) - 1;
    }
  }

  @Override
  int insertHashed(long[][] words, int from, int to, int[] ids, long[][] stored, int size) {
    long[] keys = words[0];
    long[] known = stored[0];
    for (int row = from; row < to; row++) {
      long key = keys[row];
      int at = ids[row];
      while (slots[at] != 0 && slots[at] >>> idBits != key) {
        at = (at + 1) & mask;
      }
      if (slots[at] == 0) {
        known[size] = key;
        slots[at] = key << idBits | ++size;
      }
      ids[row] = ((int) slots[at] & mask) - 1;
    }
    return size;
  }

  /** Where the key is, or else the empty slot where it belongs. One branch serves for both. */
  private int slotOf(long key, int home) {
    int at = home;
    while ((((slots[at] >>> idBits) ^ key) & (-(slots[at] & mask) >> 63)) != 0) {
      at = (at + 1) & mask;
    }
    return at;
  }
}
