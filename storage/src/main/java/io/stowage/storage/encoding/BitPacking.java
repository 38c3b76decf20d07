package io.stowage.storage.encoding;

import java.util.Arrays;

/**
 * Packs numbers of a fixed bit width contiguously, from the lowest bit up, in groups of eight as
 * Parquet requires.
 */
public final class BitPacking {
  /**
   * Loading one word yields at least this many bits, whichever bit of a byte the value starts at.
   */
  static final int MAX_WIDTH = 56;

  private BitPacking() {}

  static int widthOf(long unsigned) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
  }

  static int groups(int count) {
    return Math.ceilDiv(count, Byte.SIZE);
  }

  /** Packs {@code count} values, which must fit {@code width}, and fills up the last group. */
  public static void pack(long[] values, int from, int count, int width, ByteSink out) {
    int at = out.claim(groups(count) * width);
    byte[] bytes = out.array();
    long word = 0;
    int used = 0;
    for (int i = from; i < from + count; i++) {
      word |= values[i] << used;
      used += width;
      LittleEndianBytes.putLong(bytes, at, word);
      at += used >>> 3;
      word >>>= used & ~7;
      used &= 7;
    }
    Arrays.fill(bytes, Math.min(used == 0 ? at : at + 1, out.size()), out.size(), (byte) 0);
  }

  /** Unpacks {@code count} values of at most 28 bits, two to a load. */
  static void unpack(ByteSource in, int width, int[] values, int count) {
    byte[] bytes = in.array();
    int start = in.skip(groups(count) * width);
    int mask = (1 << width) - 1;
    int i = 0;
    if (width <= MAX_WIDTH / 8) {
      for (int at = start; i + 8 <= count; i += 8, at += width) {
        long word = LittleEndianBytes.getLong(bytes, at);
        for (int j = 0; j < 8; j++) {
          values[i + j] = (int) (word >>> (j * width)) & mask;
        }
      }
    }
    for (; i + 2 <= count; i += 2) {
      long word = load(bytes, start, i * width);
      values[i] = (int) word & mask;
      values[i + 1] = (int) (word >>> width) & mask;
    }
    if (i < count) {
      values[i] = (int) load(bytes, start, i * width) & mask;
    }
  }

  /** Unpacks {@code count} single bits. */
  public static void unpackBits(ByteSource in, long[] values, int count) {
    byte[] bytes = in.array();
    int start = in.skip(groups(count));
    for (int i = 0; i < count; i++) {
      values[i] = (bytes[start + (i >>> 3)] >>> (i & 7)) & 1L;
    }
  }

  /** At least {@link #MAX_WIDTH} bits, from the {@code bit}-th after {@code start} on. */
  static long load(byte[] bytes, int start, int bit) {
    return LittleEndianBytes.getLong(bytes, start + (bit >>> 3)) >>> (bit & 7);
  }
}
