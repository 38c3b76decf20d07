package io.stowage.columns.row;

import java.util.Arrays;

/** Lays out a row: each field goes to the first word that has room for it. */
public final class BitFieldAllocator {
  /** Only this many of the last words are tried, so that very wide rows take linear time. */
  private static final int OPEN_WORDS = 16;

  private int[] used = new int[4];
  private int words = 1;

  public BitField allocate(int bits) {
    if (bits == 0) {
      return BitField.NONE;
    }
    int word = Math.max(0, words - OPEN_WORDS);
    while (word < words && used[word] + bits > Long.SIZE) {
      word++;
    }
    words = Math.max(words, word + 1);
    if (words > used.length) {
      used = Arrays.copyOf(used, 2 * words);
    }
    used[word] += bits;
    return new BitField(word, used[word] - bits, bits);
  }

  /** The words of a row. There is always one, even if no field has bits. */
  public int words() {
    return words;
  }
}
