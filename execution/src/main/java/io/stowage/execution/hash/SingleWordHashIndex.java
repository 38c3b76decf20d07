package io.stowage.execution.hash;

/** A hash table for keys that pack into one word. */
final class SingleWordHashIndex extends LinearProbingIndex {
  SingleWordHashIndex(int keys) {
    super(keys, 2);
  }

  @Override
  void findHashed(long[][] words, int from, int to, int[] ids) {
    long[] keys = words[0];
    for (int row = from; row < to; row++) {
      ids[row] = (int) slots[offsetOf(keys[row], ids[row])] - 1;
    }
  }

  @Override
  int insertHashed(long[][] words, int from, int to, int[] ids, long[][] stored, int size) {
    long[] keys = words[0];
    for (int row = from; row < to; row++) {
      long key = keys[row];
      int at = offsetOf(key, ids[row]);
      if (slots[at] == 0) {
        stored[0][size] = key;
        slots[at] = ++size;
        slots[at + 1] = key;
      }
      ids[row] = (int) slots[at] - 1;
    }
    return size;
  }

  /** Where the key is, or else the empty slot where it belongs. */
  private int offsetOf(long key, int home) {
    int at = home;
    while (((slots[at + 1] ^ key) & (-slots[at] >> 63)) != 0) {
      at = (at + 2) & (2 * mask);
    }
    return at;
  }
}
