package io.stowage.execution.hash;

/** A hash table for keys of several words. */
final class MultiWordHashIndex extends LinearProbingIndex {
  private final int width;

  MultiWordHashIndex(int keys, int words, HomeSlots homes) {
    super(keys, words + 1, homes);
    width = words + 1;
  }

  @Override
  void findHashed(long[][] words, int from, int to, int[] ids) {
    for (int row = from; row < to; row++) {
      ids[row] = (int) slots[offsetOf(words, row, ids[row])] - 1;
    }
  }

  @Override
  int insertHashed(long[][] words, int from, int to, int[] ids, long[][] stored, int size) {
    for (int row = from; row < to; row++) {
      int at = offsetOf(words, row, ids[row]);
      if (slots[at] == 0) {
        for (int word = 0; word < words.length; word++) {
          slots[at + 1 + word] = words[word][row];
          stored[word][size] = words[word][row];
        }
        slots[at] = ++size;
      }
      ids[row] = (int) slots[at] - 1;
    }
    return size;
  }

  /** Where the row's key is, or else the empty slot where it belongs. */
  private int offsetOf(long[][] words, int row, int home) {
    int at = home;
    while (slots[at] != 0 && !matches(at, words, row)) {
      at = at + width == slots.length ? 0 : at + width;
    }
    return at;
  }

  private boolean matches(int at, long[][] words, int row) {
    if (slots[at + 1] != words[0][row] || slots[at + 2] != words[1][row]) {
      return false;
    }
    for (int word = 2; word < words.length; word++) {
      if (slots[at + 1 + word] != words[word][row]) {
        return false;
      }
    }
    return true;
  }
}
