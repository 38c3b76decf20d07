package io.stowage.columns.codec;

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

  /** The parameters of each word of text, until they repeat at the start of a group. */
  private final long[] pattern;

  private NibbleTextCodec(byte[] parameters, int at, int period) {
    pattern = new long[PARAMETERS * 2 * period];
    for (int i = 0, position = 0; i < GROUP * period; i++) {
      for (int p = 0; p < PARAMETERS; p++) {
        long parameter = parameters[at + PARAMETERS * position + p] & 0xFF;
        pattern[i / Long.BYTES * PARAMETERS + p] |= parameter << (Byte.SIZE * i);
      }
      position = position + 1 == period ? 0 : position + 1;
    }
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
    NibbleTextCodec codec = new NibbleTextCodec(parameters, 0, parameters.length / PARAMETERS);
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
    long[] words = pattern;
    long wrong = 0;
    for (int i = 0, p = 0; i < groups; i++, p = next(p, words)) {
      long front = BitPacker.load(text, from + GROUP * i);
      long low = codesOf(front, words, p);
      wrong |= bytesOf(low, words, p) ^ front;
      long back = BitPacker.load(text, from + GROUP * i + Long.BYTES);
      long high = codesOf(back, words, p + PARAMETERS);
      wrong |= bytesOf(high, words, p + PARAMETERS) ^ back;
      BitPacker.store(bytes, at + Long.BYTES * i, low | high << 4);
    }
    return wrong == 0;
  }

  static byte[] read(int length, int period, PageInput in) {
    byte[] bytes = in.bytes();
    long[] words = new NibbleTextCodec(bytes, in.take((long) PARAMETERS * period), period).pattern;
    int groups = length / GROUP;
    int at = in.take((long) Long.BYTES * groups + length % GROUP);
    byte[] text = new byte[length];
    if (period == 1) {
      // The parameters then stay in registers, which takes a third less time.
      for (int i = 0; i < groups; i++) {
        expand(BitPacker.load(bytes, at + Long.BYTES * i), words, 0, text, GROUP * i);
      }
    } else {
      for (int i = 0, p = 0; i < groups; i++, p = next(p, words)) {
        expand(BitPacker.load(bytes, at + Long.BYTES * i), words, p, text, GROUP * i);
      }
    }
    System.arraycopy(bytes, at + Long.BYTES * groups, text, GROUP * groups, length % GROUP);
    return text;
  }

  private static void expand(long codes, long[] pattern, int p, byte[] text, int at) {
    BitPacker.store(text, at, bytesOf(codes & NIBBLES, pattern, p));
    BitPacker.store(
        text, at + Long.BYTES, bytesOf((codes >>> 4) & NIBBLES, pattern, p + PARAMETERS));
  }

  private static int next(int p, long[] pattern) {
    int next = p + 2 * PARAMETERS;
    return next == pattern.length ? 0 : next;
  }

  /** The codes of eight bytes. They are arbitrary if any byte is outside its ranges. */
  private static long codesOf(long bytes, long[] pattern, int p) {
    long distances = bytes - pattern[p];
    return (distances - gapsBefore(distances, pattern, p)) & NIBBLES;
  }

  private static long bytesOf(long codes, long[] pattern, int p) {
    return codes + pattern[p] + gapsBefore(codes, pattern, p);
  }

  /** The gap in each byte that is at least its split, and zero in the others. */
  private static long gapsBefore(long bytes, long[] pattern, int p) {
    long beyond = ((bytes | HIGH_BITS) - pattern[p + 1]) & HIGH_BITS;
    return (beyond - (beyond >>> 7)) & pattern[p + 2];
  }
}
