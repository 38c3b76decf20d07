package io.stowage.columns.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** Compresses the bytes of a page's texts, if that saves an eighth of them. */
final class TextBytesCodec {
  private static final int RAW = 0;
  private static final int NIBBLES = 1;
  private static final int LZ4 = 2;
  private static final int ZSTD = 3;
  private static final int NIBBLES_BY_POSITION = 4;

  private static final LZ4Factory LZ4_FACTORY = LZ4Factory.fastestInstance();
  private static final int ZSTD_LEVEL = 1;

  /** On words this level saves another 6% in the same time. On ids it only takes 70% longer. */
  private static final int ZSTD_LEVEL_FOR_WORDS = 3;

  /** LZ4 is slowest where it finds nothing, so it is tried on this much first. */
  private static final int LZ4_SAMPLE_BYTES = 8192;

  private static final int SAMPLE_BYTES = 256;
  private static final int LONGEST_MEAN_WORD = 16;
  private static final int LEAST_BYTES_TO_COMPRESS = 128;

  /**
   * Values longer than this on average are not ids, and compression may shrink them far more than
   * the half that nibble packing saves.
   */
  private static final int LONGEST_MEAN_TO_PACK = 64;

  /** LZ4 refuses input of nearly 2 GB. */
  private static final int MOST_BYTES_TO_COMPRESS = 1 << 30;

  /** No LZ4 block decompresses to more than this many times its length. */
  private static final int MAX_LZ4_EXPANSION = 255;

  /** A block of zstd takes four bytes at least, and holds 128 KB at most. */
  private static final int MAX_ZSTD_EXPANSION = 1 << 15;

  private TextBytesCodec() {}

  static void write(byte[] bytes, int from, int length, int texts, PageOutput out) {
    if (LEAST_BYTES_TO_COMPRESS <= length && length <= MOST_BYTES_TO_COMPRESS) {
      int start = out.position();
      out.writeByte(NIBBLES);
      if (length <= (long) LONGEST_MEAN_TO_PACK * texts
          && NibbleTextCodec.tryWrite(bytes, from, length, 1, out)) {
        return;
      }
      out.rewind(start);
      int period = length / texts;
      if (length % texts == 0
          && period <= NibbleTextCodec.LONGEST_PERIOD
          && texts >= NibbleTextCodec.SAMPLE) {
        out.writeByte(NIBBLES_BY_POSITION);
        out.writeNumber(period);
        if (NibbleTextCodec.tryWrite(bytes, from, length, period, out)) {
          return;
        }
        out.rewind(start);
      }
      if (tryCompress(bytes, from, length, out)) {
        return;
      }
    }
    out.writeByte(RAW);
    out.writeBytes(bytes, from, length);
  }

  /** Compresses into the output, beyond the room that the method and the length may need. */
  private static boolean tryCompress(byte[] bytes, int from, int length, PageOutput out) {
    boolean zstd = out.allows(CodingLevel.STANDARD);
    LZ4Compressor lz4 = LZ4_FACTORY.fastCompressor();
    int room = zstd ? (int) Zstd.compressBound(length) : lz4.maxCompressedLength(length);
    byte[] target = out.reserve((long) Long.BYTES + room);
    int at = out.position() + Long.BYTES;
    if (!zstd
        && length > 4 * LZ4_SAMPLE_BYTES
        && lz4.compress(bytes, from, LZ4_SAMPLE_BYTES, target, at, room)
            > LZ4_SAMPLE_BYTES - LZ4_SAMPLE_BYTES / 16) {
      return false;
    }
    int stored =
        zstd
            ? (int)
                Zstd.compressByteArray(
                    target, at, room, bytes, from, length, zstdLevelFor(bytes, from, length))
            : lz4.compress(bytes, from, length, target, at, room);
    if (stored > length - length / 8) {
      return false;
    }
    out.writeByte(zstd ? ZSTD : LZ4);
    out.writeNumber(stored);
    out.writeBytes(target, at, stored);
    return true;
  }

  private static int zstdLevelFor(byte[] bytes, int from, int length) {
    int sampled = Math.min(length, SAMPLE_BYTES);
    int blanks = 0;
    for (int i = from; i < from + sampled; i++) {
      blanks += bytes[i] == ' ' ? 1 : 0;
    }
    return blanks * LONGEST_MEAN_WORD >= sampled ? ZSTD_LEVEL_FOR_WORDS : ZSTD_LEVEL;
  }

  static byte[] read(int length, PageInput in) {
    int method = in.readByte(NIBBLES_BY_POSITION);
    if (method == NIBBLES || method == NIBBLES_BY_POSITION) {
      long period = method == NIBBLES ? 1 : in.readNumber();
      return NibbleTextCodec.read(
          length, PageInput.within(period, 1, NibbleTextCodec.LONGEST_PERIOD), in);
    }
    int stored = method == RAW ? length : in.readCount(length);
    int at = in.take(stored);
    if (method == RAW) {
      return Arrays.copyOfRange(in.bytes(), at, at + length);
    }
    long expansion = method == LZ4 ? MAX_LZ4_EXPANSION : MAX_ZSTD_EXPANSION;
    if (length > Math.min(expansion * stored, MOST_BYTES_TO_COMPRESS)) {
      throw PageInput.corrupt("%d bytes cannot decompress to %d".formatted(stored, length));
    }
    byte[] bytes = new byte[length];
    try {
      long unfolded =
          method == LZ4
              ? LZ4_FACTORY.safeDecompressor().decompress(in.bytes(), at, stored, bytes, 0)
              : Zstd.decompressByteArray(bytes, 0, length, in.bytes(), at, stored);
      PageInput.within(unfolded, length, length);
    } catch (LZ4Exception | ZstdException _) {
      throw PageInput.corrupt("its text does not decompress");
    }
    return bytes;
  }
}
