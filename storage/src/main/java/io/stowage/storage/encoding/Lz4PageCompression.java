package io.stowage.storage.encoding;

import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** Parquet's LZ4_RAW compression, which is one LZ4 block without a frame. */
public final class Lz4PageCompression {
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private Lz4PageCompression() {}

  /** Replaces the content of {@code out}. */
  public static void compress(ByteSink in, ByteSink out) {
    int room = COMPRESSOR.maxCompressedLength(in.size());
    out.truncate(0);
    out.claim(room);
    out.truncate(COMPRESSOR.compress(in.array(), 0, in.size(), out.array(), 0, room));
  }

  /** Expands the next {@code length} bytes of {@code in} into the start of {@code out}. */
  public static void decompress(ByteSource in, int length, byte[] out) {
    DECOMPRESSOR.decompress(in.array(), in.skip(length), length, out, 0, out.length);
  }
}
