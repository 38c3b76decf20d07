package io.stowage.columns.codec;

/** Encodes flags as one bit each, with the first flag in the lowest bit of the first byte. */
final class BitmapCodec {
  private BitmapCodec() {}

  static void write(boolean[] flags, int count, BlockEncodeBuffer out) {
    int length = Math.ceilDiv(count, Byte.SIZE);
    byte[] bytes = out.reserve(length);
    int start = out.position();
    for (int from = 0; from < count; from += Byte.SIZE) {
      int bits = 0;
      for (int i = Math.min(from + Byte.SIZE, count) - 1; i >= from; i--) {
        bits = bits << 1 | (flags[i] ? 1 : 0);
      }
      bytes[start + from / Byte.SIZE] = (byte) bits;
    }
    out.advance(length);
  }

  /** Skips a bitmap of {@code count} flags, and returns the position where it starts. */
  static int skip(int count, BlockByteCursor in) {
    return in.take(Math.ceilDiv(count, Byte.SIZE));
  }

  static int bit(byte[] bytes, int start, int index) {
    return bytes[start + (index >>> 3)] >>> (index & 7) & 1;
  }

  static int countSet(byte[] bytes, int start, int count) {
    int set = 0;
    for (int i = 0; i < count / Byte.SIZE; i++) {
      set += Integer.bitCount(bytes[start + i] & 0xFF);
    }
    for (int i = count & -Byte.SIZE; i < count; i++) {
      set += bit(bytes, start, i);
    }
    return set;
  }

  static boolean[] toFlags(byte[] bytes, int start, int count) {
    boolean[] flags = new boolean[count];
    for (int i = 0; i < count; i++) {
      flags[i] = bit(bytes, start, i) != 0;
    }
    return flags;
  }
}
