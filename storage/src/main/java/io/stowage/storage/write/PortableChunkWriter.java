package io.stowage.storage.write;

import com.github.luben.zstd.Zstd;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.LittleEndianBytes;
import io.stowage.storage.encoding.RleBitPackingHybrid;
import io.stowage.storage.format.ChecksummedRange;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.format.ParquetMetadataWriter;
import io.stowage.storage.format.ParquetPhysicalType;
import io.stowage.storage.format.PortableParquetColumn;
import io.stowage.storage.format.PortableParquetFooter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;

/** Encodes one column of a {@link PortableParquetWriter}'s row group. */
final class PortableChunkWriter {
  private static final int ZSTD_LEVEL = 1;

  private final PortableParquetColumn column;
  private final EncodeBuffers buffers;
  private final Optional<DictionaryEncoder> dictionary;
  private final Set<Encoding> encodings = EnumSet.of(Encoding.RLE, Encoding.PLAIN);

  /** The headers and bodies of the data pages. */
  private final List<byte[]> pages = new ArrayList<>();

  private MinMaxStatistics bounds = MinMaxStatistics.EMPTY;
  private boolean dictionarySavesSpace = true;
  private long storedBytes;
  private long rawBytes;
  private long slots;

  PortableChunkWriter(PortableParquetColumn column, EncodeBuffers buffers) {
    this.column = column;
    this.buffers = buffers;
    this.dictionary = DictionaryEncoder.of(column.physicalType());
  }

  void addPage(Vector vector) {
    if (column.isList()) {
      new ParquetListPages(column.leaf(), this::addPage).write((TextVector) vector);
      return;
    }
    addPage(
        vector,
        body -> {
          body.putInt(0);
          RleBitPackingHybrid.encodeLevels(
              vector.nullCount() == 0 ? null : vector.nulls(), vector.size(), body);
          LittleEndianBytes.putInt(body.array(), 0, body.size() - Integer.BYTES);
        });
  }

  private void addPage(Vector vector, Consumer<ByteSink> levels) {
    slots += vector.size();
    Vector present = buffers.withoutNulls(vector);
    int count = present.size();
    int nulls = vector.size() - count;
    ByteSink body = buffers.values;
    body.truncate(0);
    levels.accept(body);

    Encoding encoding = Encoding.PLAIN;
    long[] codes = buffers.numbers(count);
    if (count > 0 && tryDictionary(present, codes)) {
      encoding = Encoding.RLE_DICTIONARY;
      RleBitPackingHybrid.encodeCodes(codes, count, dictionary.orElseThrow().entries(), body);
      present = dictionary.orElseThrow().reduce(present, codes);
    } else if (count > 0) {
      encodePlain(present, body);
    }
    encodings.add(encoding);
    bounds = bounds.plus(MinMaxFinder.of(column.type(), present, nulls, count));
    pages.addAll(
        compress(
            new PageHeader(PageType.DATA_PAGE, 0, 0)
                .setData_page_header(
                    new DataPageHeader(vector.size(), encoding, Encoding.RLE, Encoding.RLE)),
            body));
  }

  private boolean tryDictionary(Vector present, long[] codes) {
    dictionarySavesSpace =
        dictionarySavesSpace
            && dictionary.isPresent()
            && dictionary.get().tryEncode(present, codes);
    return dictionarySavesSpace;
  }

  private void encodePlain(Vector present, ByteSink body) {
    Vector values = present instanceof NumericVector numbers ? numbers.unscaled() : present;
    if (column.physicalType() != ParquetPhysicalType.INT128) {
      Vector narrow = values instanceof Int128Vector wide ? wide.narrow() : values;
      PageValueEncoder.encodePlain(column.physicalType(), narrow, body);
      return;
    }
    int start = body.size();
    int length = column.decimalBytes();
    PageValueEncoder.encodePlain(ParquetPhysicalType.INT128, values, body);
    for (int row = 0; row < values.size(); row++) {
      int end = start + (row + 1) * ParquetPhysicalType.INT128_BYTES;
      System.arraycopy(body.array(), end - length, body.array(), start + row * length, length);
    }
    body.truncate(start + values.size() * length);
  }

  /** Completes a page's header, and returns it and the compressed body. */
  private List<byte[]> compress(PageHeader header, ByteSink body) {
    byte[] packed = Zstd.compress(body.toArray(), ZSTD_LEVEL);
    byte[] start =
        ParquetMetadataWriter.bytesOf(
            header
                .setUncompressed_page_size(body.size())
                .setCompressed_page_size(packed.length)
                .setCrc(ChecksummedRange.checksumOf(packed, 0, packed.length)));
    storedBytes += start.length + packed.length;
    rawBytes += start.length + body.size();
    return List.of(start, packed);
  }

  long retainedBytes() {
    return storedBytes + dictionary.map(DictionaryEncoder::retainedBytes).orElse(0L);
  }

  long rawBytes() {
    return rawBytes;
  }

  PortableParquetFooter.Chunk writeTo(BufferedFileOutput out) {
    long start = out.position();
    dictionary.filter(used -> used.entries() > 0).ifPresent(used -> writeDictionary(used, out));
    long firstDataPage = out.position();
    pages.forEach(out::write);
    return new PortableParquetFooter.Chunk(
        start, firstDataPage, storedBytes, rawBytes, slots, encodings, bounds);
  }

  private void writeDictionary(DictionaryEncoder used, BufferedFileOutput out) {
    buffers.values.truncate(0);
    encodePlain(used.values(), buffers.values);
    compress(
            new PageHeader(PageType.DICTIONARY_PAGE, 0, 0)
                .setDictionary_page_header(
                    new DictionaryPageHeader(used.entries(), Encoding.PLAIN)),
            buffers.values)
        .forEach(out::write);
  }
}
