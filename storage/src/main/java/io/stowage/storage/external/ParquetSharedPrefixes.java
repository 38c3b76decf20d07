package io.stowage.storage.external;

import dev.hardwood.internal.encoding.DeltaBinaryPackedDecoder;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PageType;
import dev.hardwood.reader.ParquetReadException;
import dev.hardwood.schema.ColumnSchema;
import io.stowage.storage.encoding.LittleEndianBytes;
import java.nio.ByteBuffer;

/**
 * In the encoding DELTA_BYTE_ARRAY a value repeats the start of the one before it. So a page of a
 * few kilobytes can decode to gigabytes, and no header says so.
 */
final class ParquetSharedPrefixes {
  private ParquetSharedPrefixes() {}

  /** The bytes that decoding adds to a data page of a flat column. Zero for other encodings. */
  static long bytesIn(
      PageHeader header, ByteBuffer body, ColumnSchema column, CompressionCodec codec) {
    int size = header.uncompressedPageSize();
    if (header.type() == PageType.DATA_PAGE) {
      if (header.dataPageHeader().encoding() != Encoding.DELTA_BYTE_ARRAY) {
        return 0;
      }
      byte[] page = decompress(body, size, codec);
      int levels =
          column.maxDefinitionLevel() == 0 ? 0 : Integer.BYTES + LittleEndianBytes.getInt(page, 0);
      return sum(page, levels, size, header.dataPageHeader().numValues());
    }
    DataPageHeaderV2 second = header.dataPageHeaderV2();
    int levels = second.repetitionLevelsByteLength() + second.definitionLevelsByteLength();
    if (second.encoding() != Encoding.DELTA_BYTE_ARRAY || levels == body.remaining()) {
      return 0;
    }
    ByteBuffer stored = body.position(levels).slice();
    int length = second.isCompressed() ? size - levels : stored.remaining();
    byte[] values =
        decompress(stored, length, second.isCompressed() ? codec : CompressionCodec.UNCOMPRESSED);
    return sum(values, 0, length, second.numValues());
  }

  private static byte[] decompress(ByteBuffer bytes, int size, CompressionCodec codec) {
    return ParquetChunkReader.DECODERS
        .decompressorFactory()
        .getDecompressor(codec)
        .decompress(bytes, size);
  }

  /** The values begin with the lengths of their prefixes. */
  private static long sum(byte[] page, int from, int to, int mostValues) {
    long sum = 0;
    try {
      DeltaBinaryPackedDecoder lengths = new DeltaBinaryPackedDecoder(page, from, to);
      for (int value = 0; value < mostValues; value++) {
        sum += Math.max(0, lengths.readInt());
      }
    } catch (ParquetReadException _) {
      // NULLs have no length. If the page is damaged instead, decoding it will say so.
    }
    return sum;
  }
}
