package io.stowage.storage.write;

import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.Lz4PageCompression;
import io.stowage.storage.encoding.NumericPageCodec;
import io.stowage.storage.encoding.RleBitPackingHybrid;
import io.stowage.storage.format.ChecksummedRange;
import io.stowage.storage.format.ColumnChunkIndex;
import io.stowage.storage.format.ColumnStorageType;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.format.PageDescriptor;
import io.stowage.storage.format.ParquetMetadataWriter;
import io.stowage.storage.format.ParquetPhysicalType;
import io.stowage.storage.statistics.ColumnValueObserver;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Encodes one field's pages, and buffers them until their row group is complete. */
final class ColumnChunkWriter {
  /** The heap that a page takes besides its body. */
  private static final int PAGE_OVERHEAD = 256;

  private static final int LEAST_COMPRESSED_BYTES = 256;
  private static final double WORST_RATIO = 0.6;

  /** After a page that does not compress well, compression is skipped for this many pages. */
  private static final int PAGES_BETWEEN_TRIES = 15;

  private final DataType type;
  private final ParquetPhysicalType physicalType;
  private final ColumnValueObserver observer;
  private final EncodeBuffers buffers;
  private final Optional<DictionaryEncoder> dictionary;
  private final List<BufferedPage> pages = new ArrayList<>();
  private boolean dictionarySavesSpace = true;
  private boolean anyCompressed;
  private int pagesUntilTry;
  private long bufferedBytes;

  /** An encoded page that has no position in the file yet. */
  private record BufferedPage(PageDescriptor page, ByteBuffer body) {}

  ColumnChunkWriter(
      ColumnStorageType storage, ColumnValueObserver observer, EncodeBuffers buffers) {
    this.type = storage.sqlType();
    this.physicalType = storage.physicalType();
    this.observer = observer;
    this.buffers = buffers;
    this.dictionary = DictionaryEncoder.of(physicalType);
  }

  /** The storage type may differ from the first only in having got a scale. */
  void addPage(Vector vector, ColumnStorageType storage) {
    Vector present = buffers.withoutNulls(vector);
    if (present instanceof NumericVector numbers && !numbers.hasOneScale()) {
      present = numbers.compact();
    }
    int nulls = vector.size() - present.size();
    buffers.levels.truncate(0);
    buffers.values.truncate(0);
    RleBitPackingHybrid.encodeLevels(
        nulls == 0 ? null : vector.nulls(), vector.size(), buffers.levels);

    Optional<Vector> coded = encodeCodes(present);
    PageDescriptor.ValueEncoding encoding = PageDescriptor.ValueEncoding.CODES;
    if (!storage.isStandard(present)) {
      encoding = PageDescriptor.ValueEncoding.NUMERICS;
      NumericPageCodec.encode((NumericVector) present, buffers.deltas, buffers.values);
      observer.candidates(present);
    } else if (coded.isEmpty()) {
      encoding = PageValueEncoder.encode(physicalType, storage.toStored(present), buffers);
      observer.candidates(present);
    }
    MinMaxStatistics bounds = MinMaxFinder.of(type, coded.orElse(present), nulls, present.size());
    observer.page(present, bounds);
    BufferedPage page = buffer(encoding, coded.isEmpty() && compresses(encoding), bounds);
    pages.add(page);
    bufferedBytes += page.body().capacity() + PAGE_OVERHEAD;
  }

  /**
   * Encodes the page with the dictionary if that saves space, and then returns a vector with the
   * same minimum and maximum.
   */
  private Optional<Vector> encodeCodes(Vector present) {
    if (dictionary.isEmpty() || !dictionarySavesSpace || present.size() == 0) {
      return Optional.empty();
    }
    long[] codes = buffers.numbers(present.size());
    dictionarySavesSpace = dictionary.get().tryEncode(present, codes);
    if (!dictionarySavesSpace) {
      return Optional.empty();
    }
    RleBitPackingHybrid.encodeCodes(
        codes, present.size(), dictionary.get().entries(), buffers.values);
    return Optional.of(dictionary.get().reduce(present, codes));
  }

  /** Compresses the values if the saving is worth decompressing them in every scan. */
  private boolean compresses(PageDescriptor.ValueEncoding encoding) {
    int raw = buffers.values.size();
    boolean packed =
        physicalType == ParquetPhysicalType.BOOLEAN
            || encoding == PageDescriptor.ValueEncoding.NUMERICS
            || (physicalType != ParquetPhysicalType.TEXT
                && encoding == PageDescriptor.ValueEncoding.DELTA);
    if (packed || raw < LEAST_COMPRESSED_BYTES || pagesUntilTry-- > 0) {
      return false;
    }
    Lz4PageCompression.compress(buffers.values, buffers.compressed);
    boolean pays = buffers.compressed.size() <= raw * WORST_RATIO;
    pagesUntilTry = pays ? 0 : PAGES_BETWEEN_TRIES;
    anyCompressed |= pays;
    return pays;
  }

  private BufferedPage buffer(
      PageDescriptor.ValueEncoding encoding, boolean compressed, MinMaxStatistics bounds) {
    ByteSink levels = buffers.levels;
    ByteSink values = compressed ? buffers.compressed : buffers.values;
    ByteBuffer body =
        ByteBuffer.allocate(levels.size() + values.size())
            .put(levels.array(), 0, levels.size())
            .put(values.array(), 0, values.size());
    ChecksummedRange range =
        new ChecksummedRange(
            0, body.capacity(), ChecksummedRange.checksumOf(body.array(), 0, body.capacity()));
    return new BufferedPage(
        new PageDescriptor(
            range, encoding, levels.size(), compressed ? buffers.values.size() : 0, bounds),
        body);
  }

  long retainedBytes() {
    return bufferedBytes + (dictionary.isPresent() ? dictionary.get().retainedBytes() : 0);
  }

  ColumnChunkIndex writeTo(BufferedFileOutput out) {
    Optional<PageDescriptor> entries =
        dictionary
            .filter(used -> used.entries() > 0)
            .map(used -> write(dictionaryPage(used.values()), out));
    List<PageDescriptor> written = new ArrayList<>();
    pages.forEach(page -> written.add(write(page, out)));
    return new ColumnChunkIndex(entries, written);
  }

  /** Unlike a data page, a dictionary must be compressed if anything else in its chunk is. */
  private BufferedPage dictionaryPage(Vector entries) {
    observer.candidates(entries);
    buffers.levels.truncate(0);
    buffers.values.truncate(0);
    PageValueEncoder.encodePlain(physicalType, entries, buffers.values);
    if (anyCompressed) {
      Lz4PageCompression.compress(buffers.values, buffers.compressed);
    }
    boolean compressed = anyCompressed || compresses(PageDescriptor.ValueEncoding.DICTIONARY);
    return buffer(
        PageDescriptor.ValueEncoding.DICTIONARY,
        compressed,
        MinMaxStatistics.unknown(0, entries.size()));
  }

  private PageDescriptor write(BufferedPage buffered, BufferedFileOutput out) {
    out.write(ParquetMetadataWriter.header(type, buffered.page()));
    PageDescriptor placed = buffered.page().at(out.position());
    out.write(buffered.body().array());
    return placed;
  }
}
