package io.stowage.columns.codec;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Packs text into four bits a byte if its bytes lie in two ranges with sixteen values together.
 * This suits numbers, dates and hexadecimal ids that are stored as text: they have few repeats for
 * LZ4 to find, and LZ4 is slow on such input. Ranges need no table, so eight bytes are converted at
 * once. For hexadecimal digits, {@code first} is '0', {@code split} 10, and {@code gap} 39.
 *
 * @param first the byte of the code 0
 * @param split the first code of the second range
 * @param gap the number of bytes between the ranges
 */
record NibbleTextCodec(int first, int split, int gap) {
  private static final int SYMBOLS = 16;

  /** A word holds this many bytes of text: eight in its low nibbles, and then eight in its high. */
  private static final int GROUP = 2 * Long.BYTES;

  private static final long ONES = 0x0101010101010101L;
  private static final long NIBBLES = 15 * ONES;

  /** The ranges are guessed from this many bytes. For most text they show that there are none. */
  private static final int SAMPLE_BYTES = 96;

  /** Writes the text and returns true, or writes nothing if it has other bytes. */
  static boolean tryWrite(byte[] text, int from, int length, PageOutput out) {
    NibbleTextCodec guess = covering(text, from, from + Math.min(length, SAMPLE_BYTES));
    if (guess == null || guess.write(text, from, length, out)) {
      return guess != null;
    }
    NibbleTextCodec exact = covering(text, from, from + length);
    return exact != null && exact.write(text, from, length, out);
  }

  /** The ranges that leave out the widest gap between these bytes, which must be ASCII. */
  private static @Nullable NibbleTextCodec covering(byte[] text, int from, int to) {
    long[] words = new long[256 / Long.SIZE];
    for (int i = from; i < to; i++) {
      words[(text[i] & 0xFF) / Long.SIZE] |= 1L << text[i];
    }
    BitSet seen = BitSet.valueOf(words);
    int first = seen.nextSetBit(0);
    int span = seen.length() - first;
    if (seen.cardinality() > SYMBOLS || seen.length() > 128) {
      return null;
    }
    NibbleTextCodec best = new NibbleTextCodec(first, SYMBOLS, 0);
    for (int end = seen.nextClearBit(first); span > SYMBOLS && end < seen.length(); ) {
      int next = seen.nextSetBit(end);
      best = next - end > best.gap ? new NibbleTextCodec(first, end - first, next - end) : best;
      end = seen.nextClearBit(next);
    }
    return span - best.gap <= SYMBOLS ? best : null;
  }

  private boolean write(byte[] text, int from, int length, PageOutput out) {
    int start = out.position();
    out.writeByte(first);
    out.writeByte(split);
    out.writeByte(gap);
    int groups = length / GROUP;
    byte[] bytes = out.reserve((long) Long.BYTES * groups);
    int at = out.position();
    long wrong = 0;
    for (int i = 0; i < groups; i++) {
      long front = BitPacker.load(text, from + GROUP * i);
      long back = BitPacker.load(text, from + GROUP * i + Long.BYTES);
      long low = codesOf(front);
      long high = codesOf(back);
      wrong |= (bytesOf(low) ^ front) | (bytesOf(high) ^ back);
      BitPacker.store(bytes, at + Long.BYTES * i, low | high << 4);
    }
    if (wrong != 0) {
      out.rewind(start);
      return false;
    }
    out.advance(Long.BYTES * groups);
    out.writeBytes(text, from + GROUP * groups, length % GROUP);
    return true;
  }

  static byte[] read(int length, PageInput in) {
    NibbleTextCodec codec =
        new NibbleTextCodec(in.readByte(127), in.readByte(SYMBOLS), in.readByte(127));
    int groups = length / GROUP;
    int at = in.take((long) Long.BYTES * groups + length % GROUP);
    byte[] bytes = in.bytes();
    byte[] text = new byte[length];
    for (int i = 0; i < groups; i++) {
      long codes = BitPacker.load(bytes, at + Long.BYTES * i);
      BitPacker.store(text, GROUP * i, codec.bytesOf(codes & NIBBLES));
      BitPacker.store(text, GROUP * i + Long.BYTES, codec.bytesOf((codes >>> 4) & NIBBLES));
    }
    System.arraycopy(bytes, at + Long.BYTES * groups, text, GROUP * groups, length % GROUP);
    return text;
  }

  /** The codes of eight bytes. They are arbitrary if any byte is outside the ranges. */
  private long codesOf(long bytes) {
    long distances = bytes - first * ONES;
    return (distances - beyondSplit(distances) * gap) & NIBBLES;
  }

  private long bytesOf(long codes) {
    return codes + first * ONES + beyondSplit(codes) * gap;
  }

  /** One in each byte that is at least {@link #split}. */
  private long beyondSplit(long bytes) {
    return ((bytes + (128 - split) * ONES) >>> 7) & ONES;
  }
}
