package io.stowage.storage.encoding;

import java.util.Arrays;

/** A quick 64-bit digest of a text, for dictionaries and sketches. Nothing is routed by it. */
public final class TextWord {
  private static final long ODD = 0x9E3779B97F4A7C15L;

  private TextWord() {}

  /** Texts shorter than this are equal exactly if their words are. */
  public static final int EXACT_BELOW = Long.BYTES;

  public static long of(byte[] bytes, int from, int to) {
    int length = to - from;
    if (length < EXACT_BELOW) {
      return shortWord(bytes, from, length) | (long) length << 56;
    }
    long hash = length;
    for (int at = from; at < to - Long.BYTES; at += Long.BYTES) {
      hash = fold(hash ^ Words.getLong(bytes, at));
    }
    // The sign bit keeps the words of long texts apart from those of short ones.
    return fold(hash) + Words.getLong(bytes, to - Long.BYTES) * ODD | Long.MIN_VALUE;
  }

  private static long shortWord(byte[] bytes, int from, int length) {
    if (from + Long.BYTES <= bytes.length) {
      return Words.getLong(bytes, from) & (1L << (length * Byte.SIZE)) - 1;
    }
    return shortWord(Arrays.copyOfRange(bytes, from, from + Long.BYTES), 0, length);
  }

  private static long fold(long word) {
    return word * ODD ^ Math.multiplyHigh(word, ODD);
  }
}
