package io.stowage.execution.hash;

import java.util.Arrays;

/**
 * The hash function used inside hash tables. It is independent of the routing hash, because all the
 * rows of one task agree in the top bits of that.
 */
final class HashMixer {
  private static final long ODD = 0x9FB21C651E98DF25L;

  private HashMixer() {}

  /** Every bit of the word affects the low half of the result. */
  static long mix(long word) {
    long mixed = (word ^ (word >>> 32)) * ODD;
    mixed = (mixed ^ (mixed >>> 29)) * ODD;
    return mixed ^ (mixed >>> 32);
  }

  /** Writes the masked hash of the one or two words of each row in a range. */
  static void mix(long[][] words, int from, int to, int mask, int[] hashes) {
    long[] first = words[0];
    if (words.length == 1) {
      for (int row = from; row < to; row++) {
        hashes[row] = (int) mix(first[row]) & mask;
      }
      return;
    }
    long[] second = words[1];
    for (int row = from; row < to; row++) {
      hashes[row] = (int) mix(Long.rotateLeft(first[row] * ODD, 31) + second[row]) & mask;
    }
  }

  /** Writes a hash of all the words of each of the first rows, and returns {@code hashes}. */
  static long[] mix(long[][] words, int rows, long[] hashes) {
    Arrays.fill(hashes, 0, rows, 0);
    for (long[] word : words) {
      for (int row = 0; row < rows; row++) {
        hashes[row] = mix(hashes[row] + word[row]);
      }
    }
    return hashes;
  }
}
