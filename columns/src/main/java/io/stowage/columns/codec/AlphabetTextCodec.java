package io.stowage.columns.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Packs text of at most 64 different bytes into four to six bits a byte. That suits random ids such
 * as UUIDs and Base64 tokens. zstd saves little more on them, and takes four times as long.
 */
final class AlphabetTextCodec {
  private static final int FEWEST_BITS = 4;
  private static final int MOST_BITS = 6;

  /** The code of a byte that is not in the alphabet. */
  private static final byte ABSENT = -1;

  private final byte[] symbols = new byte[1 << MOST_BITS];
  private final byte[] codes = new byte[256];
  private int size;

  private AlphabetTextCodec() {
    Arrays.fill(codes, ABSENT);
  }

  /** The alphabet of a sample, or null if it is too large. */
  static @Nullable AlphabetTextCodec of(byte[] text, int from, int to) {
    AlphabetTextCodec codec = new AlphabetTextCodec();
    return codec.learn(text, from, to, MOST_BITS) ? codec : null;
  }

  private boolean learn(byte[] text, int from, int to, int bits) {
    for (int i = from; i < to; i++) {
      if (codes[text[i] & 0xFF] == ABSENT) {
        if (size == 1 << bits) {
          return false;
        }
        symbols[size] = text[i];
        codes[text[i] & 0xFF] = (byte) size++;
      }
    }
    return true;
  }

  int bits() {
    return Math.max(FEWEST_BITS, BitPacker.widthOf(size - 1));
  }

  /** Writes the text and returns true, or writes nothing if it needs more bits than the sample. */
  boolean tryWrite(byte[] text, int from, int length, PageOutput out) {
    int bits = bits();
    int groups = length / Long.BYTES;
    int headerBytes = 1 + (1 << bits);
    byte[] bytes = out.reserve(headerBytes + (long) bits * groups);
    int at = out.position() + headerBytes;
    for (int done = 0; (done = pack(text, from, done, groups, bits, bytes, at)) < groups; ) {
      if (!learn(text, from + Long.BYTES * done, from + Long.BYTES * (done + 1), bits)) {
        return false;
      }
    }
    out.writeByte(bits);
    out.writeBytes(symbols, 0, 1 << bits);
    out.advance(bits * groups);
    out.writeBytes(text, from + Long.BYTES * groups, length % Long.BYTES);
    return true;
  }

  /** Packs groups of eight bytes up to the first that has a new one, and returns that group. */
  private int pack(byte[] text, int from, int first, int groups, int bits, byte[] bytes, int at) {
    byte[] table = codes;
    int mask = table.length - 1;
    for (int group = first; group < groups; group++) {
      long word = BitPacker.load(text, from + Long.BYTES * group);
      long packed = table[(int) (word >>> 56) & mask];
      packed = packed << bits | table[(int) (word >>> 48) & mask];
      packed = packed << bits | table[(int) (word >>> 40) & mask];
      packed = packed << bits | table[(int) (word >>> 32) & mask];
      packed = packed << bits | table[(int) (word >>> 24) & mask];
      packed = packed << bits | table[(int) (word >>> 16) & mask];
      packed = packed << bits | table[(int) (word >>> 8) & mask];
      packed = packed << bits | table[(int) word & mask];
      if (packed < 0) {
        return group;
      }
      BitPacker.store(bytes, at + bits * group, packed);
    }
    return groups;
  }

  static byte[] read(int length, PageInput in) {
    int bits = PageInput.within(in.readByte(MOST_BITS), FEWEST_BITS, MOST_BITS);
    int symbols = in.take(1L << bits);
    int groups = length / Long.BYTES;
    int at = in.take((long) bits * groups + length % Long.BYTES);
    byte[] bytes = in.bytes();
    // The two bytes of text that each pair of codes stands for.
    char[] pairs = new char[1 << (2 * bits)];
    for (int pair = 0; pair < pairs.length; pair++) {
      pairs[pair] = (char) ((bytes[symbols + (pair & ((1 << bits) - 1))] & 0xFF) | bytes[symbols + (pair >>> bits)] << Byte.SIZE);
    }
    byte[] text = new byte[length];
    unpack(bytes, at, groups, bits, pairs, text);
    System.arraycopy(bytes, at + bits * groups, text, Long.BYTES * groups, length % Long.BYTES);
    return text;
  }

  private static void unpack(byte[] bytes, int at, int groups, int bits, char[] pairs, byte[] text) {
    int mask = pairs.length - 1;
    for (int group = 0; group < groups; group++) {
      long packed = BitPacker.load(bytes, at + bits * group);
      BitPacker.store(
          text,
          Long.BYTES * group,
          pairs[(int) packed & mask]
              | (long) pairs[(int) (packed >>> (2 * bits)) & mask] << 16
              | (long) pairs[(int) (packed >>> (4 * bits)) & mask] << 32
              | (long) pairs[(int) (packed >>> (6 * bits)) & mask] << 48);
    }
  }
}
