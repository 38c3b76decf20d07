package io.stowage.execution.hash;

/** A hash table for keys that pack into one word. */
final class OneWordIndex extends HashedIndex {
  OneWordIndex(int keys) {
    super(keys, 1);
  }

  @Override
  void findStride(long[][] words, int from, int to, int[] ids) {
    long[] keys = words[0];
    peek(keys, from, to, ids);
    for (int row = from; row < to; row++) {
      if (ids[row] == UNDECIDED) {
        ids[row] = (int) slots[offsetOf(keys[row])] - 1;
      }
    }
  }

  @Override
  int insertStride(long[][] words, int from, int to, int[] ids, long[][] stored, int size) {
    long[] keys = words[0];
    peek(keys, from, to, ids);
    for (int row = from; row < to; row++) {
      if (ids[row] < 0) {
        long key = keys[row];
        int at = offsetOf(key);
        if (slots[at] == 0) {
          stored[0][size] = key;
          slots[at] = ++size;
          slots[at + 1] = key;
        }
        ids[row] = (int) slots[at] - 1;
      }
    }
    return size;
  }

  private void peek(long[] keys, int from, int to, int[] ids) {
    for (int row = from; row < to; row++) {
      ids[row] = home(keys[row]);
    }
    for (int row = from; row < to; row++) {
      int at = ids[row];
      ids[row] = verdict((int) slots[at], slots[at + 1] ^ keys[row]);
    }
  }

  /** Where the key is, or else the empty slot where it belongs. */
  private int offsetOf(long key) {
    int at = home(key);
    while (slots[at + 1] != key && slots[at] != 0) {
      at = (at + 2) & (2 * mask);
    }
    return at;
  }

  private int home(long key) {
    return 2 * ((int) Mixing.mix(key) & mask);
  }
}
