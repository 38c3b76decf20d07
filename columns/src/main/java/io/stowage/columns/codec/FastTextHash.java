package io.stowage.columns.codec;

import io.stowage.columns.vector.TextVector;

/**
 * A fast 64-bit hash of a text, for dictionaries and sketches. It is never used for routing. It
 * masks and overlaps its loads instead of branching on the text's length, which would mostly be
 * mispredicted.
 */
public final class FastTextHash {
  /**
   * A text of up to this length is fully described by two {@linkplain #head heads} and its length.
   */
  public static final int SHORT = 2 * Long.BYTES;

  private static final int STRIDE = 6 * Long.BYTES;
  private static final long LEFT = 0x9E3779B97F4A7C15L;
  private static final long RIGHT = 0xD6E8FEB86659FD93L;

  /**
   * For each length of a short text, the bytes that it has of its first word, and of its second.
   */
  private static final long[] MASKS = new long[4 * SHORT];

  static {
    for (int length = 0; length <= SHORT; length++) {
      MASKS[2 * length] = maskOf(length);
      MASKS[2 * length + 1] = maskOf(length - Long.BYTES);
    }
  }

  private FastTextHash() {}

  /** Hashes each row, and whatever lies under a NULL. */
  public static void fill(TextVector text, long[] hashes) {
    byte[] bytes = text.bytes();
    int[] offsets = text.entries().offsets();
    int[] codes = text.codes();
    int lastStart = bytes.length - SHORT;
    for (int row = 0, rows = text.size(); row < rows; row++) {
      int entry = codes == null ? row : codes[row];
      int from = offsets[entry];
      int length = offsets[entry + 1] - from;
      hashes[row] =
          length <= SHORT && from <= lastStart
              ? ofShort(word(bytes, from, length, 0), word(bytes, from, length, 1), length)
              : of(bytes, from, from + length);
    }
  }

  /**
   * The first or second {@link #head} of a short text, after whose start the array has two words.
   */
  static long word(byte[] bytes, int from, int length, int which) {
    return BitPacker.load(bytes, from + Long.BYTES * which)
        & MASKS[(2 * length + which) & (MASKS.length - 1)];
  }

  private static long maskOf(int length) {
    int halfBits = Math.max(0, Math.min(length, Long.BYTES)) * (Byte.SIZE / 2);
    return (1L << halfBits << halfBits) - 1;
  }

  public static long of(byte[] bytes, int from, int to) {
    if (to - from <= SHORT) {
      return ofShort(head(bytes, from, to), head(bytes, from + Long.BYTES, to), to - from);
    }
    int last = to - SHORT;
    long hash = (long) to - from;
    for (int at = from; at < to; at += STRIDE) {
      hash = absorb(hash, bytes, Math.min(at, last));
      hash = absorb(hash, bytes, Math.min(at + SHORT, last));
      hash = absorb(hash, bytes, Math.min(at + 2 * SHORT, last));
    }
    return hash;
  }

  public static long ofShort(long firstHead, long secondHead, int length) {
    return fold(firstHead, secondHead) + length;
  }

  /** Up to eight bytes from {@code from} on, the first lowest, with zeros from {@code to} on. */
  public static long head(byte[] bytes, int from, int to) {

    long word =
        from <= bytes.length - Long.BYTES ? BitPacker.load(bytes, from) : atEnd(bytes, from);
    return word & maskOf(to - from);
  }

  private static long atEnd(byte[] bytes, int from) {
    long word = 0;
    for (int at = bytes.length - 1; at >= from; at--) {
      word = (word << Byte.SIZE) | (bytes[at] & 0xFF);
    }
    return word;
  }

  private static long absorb(long hash, byte[] bytes, int at) {
    return fold(BitPacker.load(bytes, at), BitPacker.load(bytes, at + Long.BYTES) ^ hash);
  }

  private static long fold(long a, long b) {
    return ((a ^ LEFT) * (b ^ RIGHT)) ^ Math.multiplyHigh(a ^ LEFT, b ^ RIGHT);
  }
}
