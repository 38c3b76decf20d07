package io.stowage.storage.read;

import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.storage.encoding.ByteSource;
import io.stowage.storage.encoding.Lz4PageCompression;
import io.stowage.storage.encoding.RleBitPackingHybrid;
import io.stowage.storage.format.ChecksummedRange;
import io.stowage.storage.format.ColumnChunkIndex;
import io.stowage.storage.format.ColumnStorageType;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.format.PageDescriptor;
import io.stowage.storage.format.ParquetPhysicalType;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one field's pages of one row group of a Parquet file, only on demand. */
final class ParquetChunkPages implements ColumnPages {
  /** The approximate heap size of one page's descriptor. */
  private static final int PAGE_ENTRY_BYTES = 192;

  private final ColumnStorageType storage;
  private final ParquetPhysicalType physicalType;
  private final ColumnChunkIndex chunk;
  private final FileReadBuffer buffer;
  private final DecodeBuffers buffers;
  private @Nullable Vector dictionary;

  ParquetChunkPages(
      ColumnStorageType storage,
      ColumnChunkIndex chunk,
      FileReadBuffer buffer,
      DecodeBuffers buffers) {
    this.storage = storage;
    this.physicalType = storage.physicalType();
    this.chunk = chunk;
    this.buffer = buffer;
    this.buffers = buffers;
  }

  @Override
  public MinMaxStatistics bounds(int page) {
    return chunk.pages().get(page).bounds();
  }

  @Override
  public List<ChecksummedRange> restrictTo(int[] pages) {
    return Stream.concat(
            chunk.dictionary().stream(), Arrays.stream(pages).mapToObj(chunk.pages()::get))
        .map(PageDescriptor::body)
        .toList();
  }

  @Override
  public Vector read(int index, VectorArena arena) {
    PageDescriptor page = chunk.pages().get(index);
    if (page.encoding() == PageDescriptor.ValueEncoding.CODES && dictionary == null) {
      dictionary = decode(chunk.dictionary().orElseThrow(), VectorArena.HEAP);
    }
    Vector values = decode(page, arena);
    return values instanceof NumericVector ? values : storage.fromStored(values);
  }

  @Override
  public long retainedBytes() {
    return (long) PAGE_ENTRY_BYTES * chunk.pages().size()
        + (dictionary == null ? 0 : dictionary.retainedBytes());
  }

  private Vector decode(PageDescriptor page, VectorArena arena) {
    ByteSource body = buffer.verified(page.body(), chunk.end());
    ByteSource levels = new ByteSource(body.array(), body.skip(page.levelBytes()));
    boolean[] nulls =
        page.bounds().nulls() == 0 ? null : RleBitPackingHybrid.decodeNulls(levels, page.rows());
    PageValueDecoder decoder =
        new PageValueDecoder(buffers, arena, page.rows(), (int) page.bounds().values(), nulls);
    return switch (page.encoding()) {
      case PLAIN, DICTIONARY -> decoder.plain(physicalType, borrowed(page, body));
      case CODES -> decoder.coded(Objects.requireNonNull(dictionary), borrowed(page, body));
      case NUMERICS -> decoder.numerics(borrowed(page, body));
      case DELTA ->
          physicalType == ParquetPhysicalType.TEXT
              ? decoder.packedTexts(owned(page, body))
              : decoder.packedIntegers(borrowed(page, body));
    };
  }

  /** A page's values, in an array that the next page will overwrite. */
  private ByteSource borrowed(PageDescriptor page, ByteSource stored) {
    return page.isCompressed()
        ? expand(page, stored, buffers.bytes(page.expandedBytes() + ByteSource.SLACK))
        : stored;
  }

  /** A page's values, in an array of their own. */
  private static ByteSource owned(PageDescriptor page, ByteSource stored) {
    if (page.isCompressed()) {
      return expand(page, stored, new byte[page.expandedBytes() + ByteSource.SLACK]);
    }
    int from = stored.position();
    return new ByteSource(
        Arrays.copyOfRange(stored.array(), from, from + page.storedBytes() + ByteSource.SLACK), 0);
  }

  private static ByteSource expand(PageDescriptor page, ByteSource stored, byte[] target) {
    Lz4PageCompression.decompress(stored, page.storedBytes(), target);
    return new ByteSource(target, 0);
  }
}
