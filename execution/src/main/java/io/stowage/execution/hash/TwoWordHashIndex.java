package io.stowage.execution.hash;

/** A hash table for keys that pack into two words. */
final class TwoWordHashIndex extends LinearProbingIndex {
  private static final int WIDTH = 3;

  TwoWordHashIndex(int keys) {
    super(keys, WIDTH);
  }

  @Override
  void findHashed(long[][] words, int from, int to, int[] ids) {
    long[] firsts = words[0];
    long[] seconds = words[1];
    for (int row = from; row < to; row++) {
      ids[row] = (int) slots[offsetOf(firsts[row], seconds[row], ids[row])] - 1;
    }
  }

  @Override
  int insertHashed(long[][] words, int from, int to, int[] ids, long[][] stored, int size) {
    for (int row = from; row < to; row++) {
      long first = words[0][row];
      long second = words[1][row];
      int at = offsetOf(first, second, ids[row]);
      if (slots[at] == 0) {
        stored[0][size] = first;
        stored[1][size] = second;
        slots[at] = ++size;
        slots[at + 1] = first;
        slots[at + 2] = second;
      }
      ids[row] = (int) slots[at] - 1;
    }
    return size;
  }

  /** Where the key is, or else the empty slot where it belongs. */
  private int offsetOf(long first, long second, int home) {
    int at = home;
    while ((((slots[at + 1] ^ first) | (slots[at + 2] ^ second)) & (-slots[at] >> 63)) != 0) {
      at = at + WIDTH == slots.length ? 0 : at + WIDTH;
    }
    return at;
  }
}
