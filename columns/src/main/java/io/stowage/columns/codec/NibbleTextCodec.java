package io.stowage.columns.codec;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Packs text into four bits a byte if its bytes lie in two ranges with sixteen values together.
 * This suits numbers and hexadecimal ids that are stored as text: they have few repeats for LZ4 or
 * zstd to find, and both are slow on such input. Ranges need no table, so eight bytes are converted
 * at once. Hexadecimal digits have the first byte '0', a split at the code 10, and a gap of 39.
 *
 * <p>The ranges may repeat with a period. So in texts of one length, such as UUIDs, each position
 * can have its own.
 */
final class NibbleTextCodec {
  static final int LONGEST_PERIOD = 256;

  /**
   * Each position's ranges are guessed from this many bytes. For most text they show that there are
   * none.
   */
  static final int SAMPLE = 176;

  private static final int SYMBOLS = 16;

  /** A position's first byte, split and gap. */
  private static final int PARAMETERS = 3;

  /** A word holds this many bytes of text: eight in its low nibbles, and then eight in its high. */
  private static final int GROUP = 2 * Long.BYTES;

  /** Compression is better if the positions of a period have fewer different bytes on average. */
  private static final int FEWEST_MEAN_SYMBOLS = 9;

  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final long NIBBLES = 0x0F0F0F0F0F0F0F0FL;

  /** Words are converted about this many at a time, in loops that the compiler vectorizes. */
  private static final int STRIDE = 384;

  // The parameters of each word of a stride, which has whole periods and whole groups.
  private final long[] firsts;
  private final long[] splits;
  private final long[] gaps;

  /** A stride's codes, a byte each. */
  private final long[] codes;

  private NibbleTextCodec(byte[] parameters, int at, int period, int length) {
    int words = 2 * period * Math.ceilDiv(Math.clamp(length / Long.BYTES, 1, STRIDE), 2 * period);
    firsts = repeat(parameters, at, period, words);
    splits = repeat(parameters, at + 1, period, words);
    gaps = repeat(parameters, at + 2, period, words);
    codes = new long[words];
  }

  private static long[] repeat(byte[] parameters, int at, int period, int count) {
    long[] words = new long[count];
    for (int i = 0; i < Long.BYTES * period; i++) {
      words[i / Long.BYTES] |=
          (parameters[at + PARAMETERS * (i % period)] & 0xFFL) << (Byte.SIZE * i);
    }
    for (int done = period; done < count; done *= 2) {
      System.arraycopy(words, 0, words, done, Math.min(done, count - done));
    }
    return words;
  }

  /** Writes the text and returns true, or writes nothing if it has other bytes. */
  static boolean tryWrite(byte[] text, int from, int length, int period, PageOutput out) {
    byte[] guess = parametersOf(text, from, from + Math.min(length, SAMPLE * period), period);
    if (guess == null || write(guess, text, from, length, out)) {
      return guess != null;
    }
    byte[] exact = parametersOf(text, from, from + length, period);
    return exact != null && write(exact, text, from, length, out);
  }

  private static byte @Nullable [] parametersOf(byte[] text, int from, int to, int period) {
    byte[] parameters = new byte[PARAMETERS * period];
    int symbols = 0;
    for (int position = 0; position < period; position++) {
      long low = 0;
      long high = 0;
      for (int i = from + position; i < to; i += period) {
        // A byte that is not ASCII passes for another here, and fails when it is written.
        long isHigh = (text[i] >> 6) & 1;
        low |= (isHigh ^ 1) << text[i];
        high |= isHigh << text[i];
      }
      BitSet seen = BitSet.valueOf(new long[] {low, high});
      if (!cover(seen, parameters, PARAMETERS * position)) {
        return null;
      }
      symbols += seen.cardinality();
    }
    return period == 1 || symbols >= FEWEST_MEAN_SYMBOLS * period ? parameters : null;
  }

  /**
   * Finds the ranges that leave out the widest gap between some bytes, and says if they suffice.
   */
  private static boolean cover(BitSet seen, byte[] parameters, int at) {
    int first = seen.nextSetBit(0);
    int span = seen.length() - first;
    int split = SYMBOLS;
    int gap = 0;
    for (int end = seen.nextClearBit(first); span > SYMBOLS && end < seen.length(); ) {
      int next = seen.nextSetBit(end);
      if (next - end > gap) {
        split = end - first;
        gap = next - end;
      }
      end = seen.nextClearBit(next);
    }
    parameters[at] = (byte) first;
    parameters[at + 1] = (byte) split;
    parameters[at + 2] = (byte) gap;
    return span - gap <= SYMBOLS;
  }

  private static boolean write(
      byte[] parameters, byte[] text, int from, int length, PageOutput out) {
    NibbleTextCodec codec =
        new NibbleTextCodec(parameters, 0, parameters.length / PARAMETERS, length);
    int groups = length / GROUP;
    byte[] bytes = out.reserve(parameters.length + (long) Long.BYTES * groups);
    if (!codec.pack(text, from, groups, bytes, out.position() + parameters.length)) {
      return false;
    }
    out.writeBytes(parameters, 0, parameters.length);
    out.advance(Long.BYTES * groups);
    out.writeBytes(text, from + GROUP * groups, length % GROUP);
    return true;
  }

  /** Returns whether the codes give the text back. */
  private boolean pack(byte[] text, int from, int groups, byte[] bytes, int at) {
    byte[] back = new byte[Long.BYTES * codes.length];
    for (int done = 0; done < groups; done += codes.length / 2) {
      int count = Math.min(groups - done, codes.length / 2);
      int start = from + GROUP * done;
      toCodes(text, start, 2 * count);
      toText(2 * count, back, 0);
      if (!Arrays.equals(back, 0, GROUP * count, text, start, start + GROUP * count)) {
        return false;
      }
      for (int i = 0; i < count; i++) {
        BitPacker.store(bytes, at + Long.BYTES * (done + i), codes[2 * i] | codes[2 * i + 1] << 4);
      }
    }
    return true;
  }

  static byte[] read(int length, int period, PageInput in) {
    byte[] bytes = in.bytes();
    NibbleTextCodec codec =
        new NibbleTextCodec(bytes, in.take((long) PARAMETERS * period), period, length);
    int groups = length / GROUP;
    int at = in.take((long) Long.BYTES * groups + length % GROUP);
    byte[] text = new byte[length];
    for (int done = 0; done < groups; done += codec.codes.length / 2) {
      int count = Math.min(groups - done, codec.codes.length / 2);
      unpack(bytes, at + Long.BYTES * done, count, codec.codes);
      codec.toText(2 * count, text, GROUP * done);
    }
    System.arraycopy(bytes, at + Long.BYTES * groups, text, GROUP * groups, length % GROUP);
    return text;
  }

  private static void unpack(byte[] bytes, int at, int groups, long[] codes) {
    for (int i = 0; i < groups; i++) {
      long packed = BitPacker.load(bytes, at + Long.BYTES * i);
      codes[2 * i] = packed & NIBBLES;
      codes[2 * i + 1] = (packed >>> 4) & NIBBLES;
    }
  }

  /** A word's codes are arbitrary if any of its bytes is outside its ranges. */
  private void toCodes(byte[] text, int from, int words) {
    for (int i = 0; i < words; i++) {
      long distances = BitPacker.load(text, from + Long.BYTES * i) - firsts[i];
      codes[i] = (distances - gapsBefore(distances, i)) & NIBBLES;
    }
  }

  private void toText(int words, byte[] text, int at) {
    for (int i = 0; i < words; i++) {
      BitPacker.store(text, at + Long.BYTES * i, codes[i] + firsts[i] + gapsBefore(codes[i], i));
    }
  }

  /** The gap in each byte that is at least its split, and zero in the others. */
  private long gapsBefore(long bytes, int word) {
    long beyond = ((bytes | HIGH_BITS) - splits[word]) & HIGH_BITS;
    return (beyond - (beyond >>> 7)) & gaps[word];
  }
}
