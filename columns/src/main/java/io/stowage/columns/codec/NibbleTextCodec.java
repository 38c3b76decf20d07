package io.stowage.columns.codec;

import java.util.Optional;

/**
 * Packs text that uses at most sixteen different bytes into four bits a byte. This suits numbers,
 * dates and hexadecimal ids that are stored as text: they have few repeats for LZ4 to find, and LZ4
 * is slow on such input.
 */
final class NibbleTextCodec {
  private static final int SYMBOLS = 16;

  /**
   * This many bytes are checked first. For most text they already show too many different bytes.
   */
  private static final int SAMPLE_BYTES = 128;

  private NibbleTextCodec() {}

  /** The different bytes of some text, and the code of each. */
  static final class Alphabet {
    private final byte[] symbols = new byte[SYMBOLS];
    private final byte[] codes = new byte[256];
  }

  static Optional<Alphabet> alphabetOf(byte[] text, int from, int length) {
    boolean[] seen = new boolean[256];
    mark(text, from, from + Math.min(length, SAMPLE_BYTES), seen);
    if (number(seen).isEmpty()) {
      return Optional.empty();
    }
    mark(text, from, from + length, seen);
    return number(seen);
  }

  static void write(Alphabet alphabet, byte[] text, int from, int length, PageOutput out) {
    out.writeBytes(alphabet.symbols, 0, SYMBOLS);
    byte[] codes = alphabet.codes;
    byte[] bytes = out.reserve(Math.ceilDiv(length, 2));
    int at = out.position();
    for (int i = 0; i < length / 2; i++) {
      int low = codes[text[from + 2 * i] & 0xFF];
      int high = codes[text[from + 2 * i + 1] & 0xFF];
      bytes[at + i] = (byte) (low | high << 4);
    }
    if (length % 2 == 1) {
      bytes[at + length / 2] = codes[text[from + length - 1] & 0xFF];
    }
    out.advance(Math.ceilDiv(length, 2));
  }

  static byte[] read(int length, PageInput in) {
    byte[] bytes = in.bytes();
    int symbols = in.take(SYMBOLS);
    int at = in.take(Math.ceilDiv(length, 2));
    byte[] text = new byte[length];
    // The two bytes of text that each packed byte stands for.
    char[] pairs = new char[SYMBOLS * SYMBOLS];
    for (int pair = 0; pair < pairs.length; pair++) {
      pairs[pair] =
          (char) ((bytes[symbols + pair % SYMBOLS] & 0xFF) | bytes[symbols + pair / SYMBOLS] << 8);
    }
    int words = length / Long.BYTES;
    for (int word = 0; word < words; word++) {
      int packed = (int) BitPacker.load(bytes, at + Integer.BYTES * word);
      BitPacker.store(
          text,
          Long.BYTES * word,
          pairs[packed & 0xFF]
              | (long) pairs[packed >>> 8 & 0xFF] << 16
              | (long) pairs[packed >>> 16 & 0xFF] << 32
              | (long) pairs[packed >>> 24] << 48);
    }
    for (int i = Long.BYTES * words; i < length; i++) {
      text[i] = (byte) (pairs[bytes[at + i / 2] & 0xFF] >>> (Byte.SIZE * (i % 2)));
    }
    return text;
  }

  private static void mark(byte[] text, int from, int to, boolean[] seen) {
    for (int i = from; i < to; i++) {
      seen[text[i] & 0xFF] = true;
    }
  }

  private static Optional<Alphabet> number(boolean[] seen) {
    Alphabet alphabet = new Alphabet();
    int count = 0;
    for (int symbol = 0; symbol < seen.length; symbol++) {
      if (seen[symbol]) {
        if (count == SYMBOLS) {
          return Optional.empty();
        }
        alphabet.symbols[count] = (byte) symbol;
        alphabet.codes[symbol] = (byte) count++;
      }
    }
    return Optional.of(alphabet);
  }
}
