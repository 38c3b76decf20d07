package io.stowage.columns.codec;

import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.columns.vector.TextVector;
import java.util.Arrays;
import java.util.Optional;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Encodes a column of text without NULLs: dictionary codes if values repeat, then the entries'
 * lengths, then their bytes.
 */
final class TextColumnCodec {
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  private static final int LEAST_BYTES_TO_COMPRESS = 128;

  /**
   * Values longer than this on average are not ids, and LZ4 may shrink them far more than the half
   * that nibble packing saves.
   */
  private static final int LONGEST_MEAN_TO_PACK = 64;

  /** LZ4 refuses input of nearly 2 GB. */
  private static final int MOST_BYTES_TO_COMPRESS = 1 << 30;

  /** No LZ4 block decompresses to more than this many times its length. */
  private static final int MAX_EXPANSION = 255;

  private TextColumnCodec() {}

  static void write(TextVector text, BlockEncodeBuffer out) {
    Optional<BlockTextDictionary> dictionary = BlockTextDictionary.ifRepetitive(text);
    out.writeFlag(dictionary.isPresent());
    if (dictionary.isPresent()) {
      out.writeNumber(dictionary.get().values().size());
      NumberColumnCodec.write(dictionary.get().codes().values(), text.size(), out);
    }
    writeEntries(dictionary.map(BlockTextDictionary::values).orElse(text), out);
  }

  static TextVector read(int count, BlockByteCursor in) {
    if (!in.readFlag()) {
      return new TextVector(readEntries(count, in), null, null, count);
    }
    int entries = in.readCount(count);
    long[] packed = new long[count];
    NumberColumnCodec.read(packed, count, in);
    int[] codes = new int[count];
    for (int i = 0; i < count; i++) {
      codes[i] = BlockByteCursor.within(packed[i], 0, entries - 1);
    }
    return new TextVector(readEntries(entries, in), codes, null, count);
  }

  private static void writeEntries(TextVector text, BlockEncodeBuffer out) {
    TextVector flat = text.codes() == null ? text : text.flatten();
    int[] offsets = flat.entries().offsets();
    int count = flat.size();
    long[] lengths = out.numbers(count);
    for (int i = 0; i < count; i++) {
      lengths[i] = (long) offsets[i + 1] - offsets[i];
    }
    FrameOfReferenceCodec.write(lengths, count, out);
    writeBytes(flat.bytes(), offsets[0], offsets[count] - offsets[0], count, out);
  }

  private static TextEntryBuffer readEntries(int count, BlockByteCursor in) {
    long[] lengths = FrameOfReferenceCodec.read(count, in);
    int[] offsets = new int[count + 1];
    for (int i = 0; i < count; i++) {
      offsets[i + 1] =
          offsets[i] + BlockByteCursor.within(lengths[i], 0, Integer.MAX_VALUE - offsets[i]);
    }
    in.expandBy(offsets[count]);
    byte[] bytes =
        in.readFlag() ? NibbleTextCodec.read(offsets[count], in) : decompress(offsets[count], in);
    return new TextEntryBuffer(bytes, offsets, count);
  }

  private static void writeBytes(
      byte[] bytes, int from, int length, int count, BlockEncodeBuffer out) {
    Optional<NibbleTextCodec.Alphabet> alphabet =
        LEAST_BYTES_TO_COMPRESS <= length && length <= (long) LONGEST_MEAN_TO_PACK * count
            ? NibbleTextCodec.alphabetOf(bytes, from, length)
            : Optional.empty();
    out.writeFlag(alphabet.isPresent());
    if (alphabet.isPresent()) {
      NibbleTextCodec.write(alphabet.get(), bytes, from, length, out);
    } else {
      compress(bytes, from, length, out);
    }
  }

  /**
   * Stores the bytes compressed only if that saves an eighth. The reader can tell from the stored
   * length.
   */
  private static void compress(byte[] bytes, int from, int length, BlockEncodeBuffer out) {
    if (LEAST_BYTES_TO_COMPRESS <= length && length <= MOST_BYTES_TO_COMPRESS) {
      LZ4Compressor compressor = LZ4.fastCompressor();
      byte[] compressed = new byte[compressor.maxCompressedLength(length)];
      int stored = compressor.compress(bytes, from, length, compressed, 0);
      if (stored <= length - length / 8) {
        out.writeNumber(stored);
        out.writeBytes(compressed, 0, stored);
        return;
      }
    }
    out.writeNumber(length);
    out.writeBytes(bytes, from, length);
  }

  private static byte[] decompress(int length, BlockByteCursor in) {
    int stored = in.readCount(length);
    int at = in.take(stored);
    if (stored == length) {
      return Arrays.copyOfRange(in.bytes(), at, at + length);
    }
    if (length > Math.min((long) MAX_EXPANSION * stored, MOST_BYTES_TO_COMPRESS)) {
      throw BlockByteCursor.corrupt("%d bytes cannot decompress to %d".formatted(stored, length));
    }
    byte[] bytes = new byte[length];
    try {
      int unfolded = LZ4.safeDecompressor().decompress(in.bytes(), at, stored, bytes, 0);
      BlockByteCursor.within(unfolded, length, length);
    } catch (LZ4Exception _) {
      throw BlockByteCursor.corrupt("its text does not decompress");
    }
    return bytes;
  }
}
