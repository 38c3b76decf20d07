package io.stowage.storage.external;

import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.Dictionary;
import dev.hardwood.internal.reader.DictionaryParser;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.internal.reader.PageDecoder;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.PageType;
import dev.hardwood.schema.ColumnSchema;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.storage.objectstore.ObjectReader;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pages of one column chunk. The library only decodes them, because its own reader
 * believes every size in a page's header: it allocates what one asks for, and loops for ever on a
 * page that reaches beyond its chunk. Here each is first checked against the footer.
 */
final class ParquetChunkReader {
  /** The threads that decode pages, for all files that this process reads. */
  static final HardwoodContextImpl DECODERS =
      HardwoodContextImpl.create(ParquetDecodingMemory.DECODER_THREADS);

  private static final int USUAL_HEADER_BYTES = 16 << 10;

  private final ObjectReader file;
  private final ColumnSchema column;
  private final ColumnMetaData chunk;
  private final PageDecoder decoder;
  private final long end;
  private long fetched;
  private long valuesLeft;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private @Nullable Dictionary dictionary;
  private @Nullable Future<Page> ahead;
  private @Nullable Page page;
  private int taken;

  /** Fetches the first page, and starts to decode it. */
  ParquetChunkReader(ObjectReader file, ColumnSchema column, ColumnChunk stored) {
    stored.requireSameFile();
    this.file = file;
    this.column = column;
    this.chunk = stored.metaData();
    this.decoder = new PageDecoder(chunk, column, DECODERS.decompressorFactory());
    this.fetched = stored.chunkStartOffset();
    Objects.checkFromIndexSize(fetched, chunk.totalCompressedSize(), file.object().size());
    this.end = fetched + chunk.totalCompressedSize();
    this.valuesLeft = chunk.numValues();
    this.ahead = startNextPage();
  }

  boolean hasMore() {
    return ahead != null || (page != null && taken < page.size());
  }

  /** How many values the next {@link #take} can give; at least one. */
  int available() {
    while (page == null || taken == page.size()) {
      require(ahead != null, "has fewer values than its row group has rows");
      page = await(Objects.requireNonNull(ahead));
      taken = 0;
      ahead = startNextPage();
    }
    return page.size() - taken;
  }

  ParquetValues take(int count) {
    taken += count;
    return new ParquetValues(Objects.requireNonNull(page), taken - count, count);
  }

  private @Nullable Future<Page> startNextPage() {
    while (valuesLeft > 0) {
      RowSizeAndCancellationGuard.checkCancelled();
      SizedHeader sized = peekHeader();
      PageHeader header = sized.header();
      long length = (long) sized.bytes() + header.compressedPageSize();
      require(
          header.compressedPageSize() >= 0 && length <= bytesLeft(),
          "has a page that ends beyond its chunk");
      int values = checkedValueCount(header);
      ParquetDecodingMemory.SHARED.requireRoomForPage(
          Math.max(length, header.uncompressedPageSize()), values);
      fetch(length);
      ByteBuffer bytes = buffer.slice(buffer.position(), (int) length);
      buffer.position(buffer.position() + (int) length);
      if (header.type() == PageType.DICTIONARY_PAGE) {
        require(dictionary == null, "has two dictionaries");
        dictionary =
            await(
                DECODERS
                    .executor()
                    .submit(() -> DictionaryParser.parse(bytes, column, chunk, DECODERS)));
      } else if (values > 0) {
        valuesLeft -= values;
        Dictionary known = dictionary;
        return DECODERS
            .executor()
            .submit(
                () -> {
                  ByteBuffer body = bytes.slice(sized.bytes(), header.compressedPageSize());
                  ParquetDecodingMemory.SHARED.requireRoomForPage(
                      ParquetSharedPrefixes.bytesIn(header, body, column, chunk.codec()), values);
                  return decoder.decodePage(bytes, known);
                });
      }
    }
    return null;
  }

  private int checkedValueCount(PageHeader header) {
    int values =
        switch (header.type()) {
          case DATA_PAGE -> header.dataPageHeader().numValues();
          case DATA_PAGE_V2 -> header.dataPageHeaderV2().numValues();
          case DICTIONARY_PAGE -> header.dictionaryPageHeader().numValues();
          case INDEX_PAGE, UNKNOWN -> 0;
        };
    long most =
        header.type() == PageType.DICTIONARY_PAGE
            ? (long) Byte.SIZE * header.uncompressedPageSize()
            : valuesLeft;
    require(values >= 0 && values <= most, "has a page with too many values");
    return values;
  }

  private record SizedHeader(PageHeader header, int bytes) {}

  /** A header does not say how long it is, and its statistics may hold long values. */
  private SizedHeader peekHeader() {
    try {
      return peekHeader(USUAL_HEADER_BYTES);
    } catch (StowageException e) {
      throw e;
    } catch (RuntimeException _) {
      return peekHeader(ParquetFileColumns.REQUEST_BYTES);
    }
  }

  private SizedHeader peekHeader(int longest) {
    fetch(Math.min(longest, bytesLeft()));
    ThriftCompactReader thrift = new ThriftCompactReader(buffer.slice());
    return new SizedHeader(PageHeaderReader.read(thrift), thrift.getBytesRead());
  }

  private long bytesLeft() {
    return buffer.remaining() + end - fetched;
  }

  /** Makes the buffer hold so many bytes. Pages that are being decoded keep the old one. */
  private void fetch(long bytes) {
    if (buffer.remaining() >= bytes) {
      return;
    }
    long size = Math.min(Math.max(bytes, ParquetFileColumns.REQUEST_BYTES), bytesLeft());
    ByteBuffer longer = ByteBuffer.allocate((int) size).put(buffer);
    while (longer.hasRemaining()) {
      int length = Math.min(longer.remaining(), ParquetFileColumns.REQUEST_BYTES);
      longer.put(file.read(fetched, length));
      fetched += length;
    }
    buffer = longer.flip();
  }

  private <T> T await(Future<T> decoding) {
    try {
      return decoding.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StowageException(SqlState.QUERY_CANCELED, "the read was interrupted", e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof OutOfMemoryError) {
        throw new StowageException(
            SqlState.OUT_OF_MEMORY,
            "there is no memory to decode a page of column \"%s\"".formatted(column.name()),
            e);
      }
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  private void require(boolean holds, String problem) {
    if (!holds) {
      throw new IllegalStateException("column \"%s\" %s".formatted(column.name(), problem));
    }
  }
}
