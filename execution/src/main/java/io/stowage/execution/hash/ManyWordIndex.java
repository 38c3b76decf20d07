package io.stowage.execution.hash;

/** A hash table for keys of several words. */
final class ManyWordIndex extends HashedIndex {
  private final int width;

  ManyWordIndex(int keys, int words) {
    super(keys, words);
    width = words + 1;
  }

  @Override
  void findStride(long[][] words, int from, int to, int[] ids) {
    int[] homes = peek(words, from, to, ids);
    for (int row = from; row < to; row++) {
      if (ids[row] == UNDECIDED) {
        ids[row] = (int) slots[offsetOf(words, row, homes[row - from])] - 1;
      }
    }
  }

  @Override
  int insertStride(long[][] words, int from, int to, int[] ids, long[][] stored, int size) {
    int[] homes = peek(words, from, to, ids);
    for (int row = from; row < to; row++) {
      if (ids[row] < 0) {
        int at = offsetOf(words, row, homes[row - from]);
        if (slots[at] == 0) {
          for (int word = 0; word < words.length; word++) {
            slots[at + 1 + word] = words[word][row];
            stored[word][size] = words[word][row];
          }
          slots[at] = ++size;
        }
        ids[row] = (int) slots[at] - 1;
      }
    }
    return size;
  }

  /** Gives a verdict on each row from its first slot, and returns the offsets of those slots. */
  private int[] peek(long[][] words, int from, int to, int[] ids) {
    int count = to - from;
    long[] hashes = new long[count];
    for (long[] word : words) {
      for (int i = 0; i < count; i++) {
        hashes[i] = Mixing.mix(hashes[i] + word[from + i]);
      }
    }
    int[] homes = new int[count];
    for (int i = 0; i < count; i++) {
      homes[i] = ((int) hashes[i] & mask) * width;
    }
    long[] differences = new long[count];
    for (int word = 0; word < words.length; word++) {
      long[] keys = words[word];
      for (int i = 0; i < count; i++) {
        differences[i] |= slots[homes[i] + 1 + word] ^ keys[from + i];
      }
    }
    for (int i = 0; i < count; i++) {
      ids[from + i] = verdict((int) slots[homes[i]], differences[i]);
    }
    return homes;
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
    for (int word = 0; word < words.length; word++) {
      if (slots[at + 1 + word] != words[word][row]) {
        return false;
      }
    }
    return true;
  }
}
