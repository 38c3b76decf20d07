package io.stowage.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.StoredObject;
import io.stowage.model.type.DataType;
import io.stowage.storage.disk.ByteRange;
import io.stowage.storage.objectstore.ObjectReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;

/** The top-level columns of an external Parquet file, and the library's reader of that file. */
final class ParquetFileColumns implements AutoCloseable {
  /** The most that is fetched of a column at once. */
  static final int REQUEST_BYTES = 4 << 20;

  /** So much of a file's end is fetched at first, in the hope that it holds the footer. */
  private static final int TAIL_BYTES = 64 << 10;

  /** A parsed footer takes several times its size. */
  private static final int MOST_FOOTER_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 32, TAIL_BYTES, 256 << 20);

  /** The bytes of all footers that this process is parsing. */
  private static final Semaphore FOOTER_BYTES = new Semaphore(MOST_FOOTER_BYTES, true);

  private final String url;
  private final ObjectReader object;
  private final ParquetFileReader reader;

  /**
   * A small file is fetched in one request if {@code readsRows}, and not in one for each column.
   */
  ParquetFileColumns(ObjectReader stored, boolean readsRows) {
    this.url = stored.object().url();
    long size = stored.object().size();
    try {
      int length = tailLength(size, readsRows);
      this.object = new WithFetchedTail(stored, stored.read(size - length, length));
      this.reader = parseFooter(new ObjectInputFile(object));
      requireConsistent(reader.getFileMetaData(), reader.getFileSchema());
    } catch (IOException | RuntimeException | StackOverflowError e) {
      throw failure(e);
    }
  }

  /** How much of a file's end is read first. */
  static int tailLength(long size, boolean readsRows) {
    return (int) Math.min(size, readsRows && size <= REQUEST_BYTES ? size : TAIL_BYTES);
  }

  private static ParquetFileReader parseFooter(InputFile file) throws IOException {
    int length = footerLengthOf(file);
    if (length > MOST_FOOTER_BYTES) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "its footer claims to have %d MB, and this node allows %d MB; if it is not damaged, write it with fewer row groups, or give the nodes more memory"
              .formatted(length >> 20, MOST_FOOTER_BYTES >> 20));
    }
    FOOTER_BYTES.acquireUninterruptibly(length);
    try {
      return ParquetFileReader.open(file, ParquetChunkReader.DECODERS);
    } finally {
      FOOTER_BYTES.release(length);
    }
  }

  /** Zero where the library will refuse the file without reading a footer. */
  private static int footerLengthOf(InputFile file) throws IOException {
    if (file.length() < Long.BYTES) {
      return 0;
    }
    ByteBuffer end = file.readRange(file.length() - Long.BYTES, Long.BYTES);
    int length = end.order(ByteOrder.LITTLE_ENDIAN).getInt();
    return end.equals(UTF_8.encode("PAR1")) && length > 0 && length < file.length() ? length : 0;
  }

  /** No checksum covers a footer, but it says each number of rows several times. */
  private static void requireConsistent(FileMetaData footer, FileSchema schema) {
    long rows = 0;
    for (RowGroup group : footer.rowGroups()) {
      rows = Math.addExact(rows, group.numRows());
      for (ColumnSchema column : schema.getColumns()) {
        long values = group.columns().get(column.columnIndex()).metaData().numValues();
        if (group.numRows() < 0
            || (column.maxRepetitionLevel() == 0 && values != group.numRows())) {
          throw new IllegalStateException("a column does not have its row group's number of rows");
        }
      }
    }
    // Some writers leave the total out.
    if (rows != footer.numRows() && footer.numRows() != 0) {
      throw new IllegalStateException("its row groups do not have its number of rows");
    }
  }

  /** The file's bytes, of which some have been fetched already. */
  ObjectReader object() {
    return object;
  }

  ParquetFileReader reader() {
    return reader;
  }

  List<ParquetSchemaNode> columns() {
    List<ParquetSchemaNode> columns =
        ParquetSchemaNode.topLevel(reader.getFileMetaData().schema(), reader.getFileSchema());
    if (columns.stream().map(ParquetSchemaNode::name).distinct().count() < columns.size()) {
      throw new StowageException(SqlState.DUPLICATE_COLUMN, "it has two columns of one name");
    }
    return columns;
  }

  /** An INT96 does not say whether it is an instant. Spark's always is, and Impala's never. */
  ParquetColumnMapping mappingOf(ColumnSchema leaf) {
    ParquetColumnMapping mapping = ParquetColumnMapping.of(leaf);
    boolean isInstant =
        leaf.type() == PhysicalType.INT96
            && mapping.type().equals(DataType.TIMESTAMP)
            && SparkLegacyCalendar.isOfSpark(reader.getFileMetaData());
    return isInstant
        ? new ParquetColumnMapping(DataType.TIMESTAMPTZ, mapping.conversion())
        : mapping;
  }

  /** The library reports damage with exceptions of many kinds, and wraps the store's own. */
  StowageException failure(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof StowageException ours) {
        return String.valueOf(ours.getMessage()).contains(url)
            ? ours
            : new StowageException(ours.state(), url + ": " + ours.getMessage(), ours);
      }
    }
    return new StowageException(
        Thread.currentThread().isInterrupted()
            ? SqlState.QUERY_CANCELED
            : SqlState.BAD_COPY_FILE_FORMAT,
        "%s cannot be read as Parquet: %s".formatted(url, failure.getMessage()),
        failure);
  }

  static StowageException inColumn(String url, String column, StowageException cause) {
    return new StowageException(
        cause.state(), "%s, column \"%s\": %s".formatted(url, column, cause.getMessage()), cause);
  }

  @Override
  public void close() {
    try {
      reader.close();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private static final class WithFetchedTail implements ObjectReader {
    private final ObjectReader stored;
    private final byte[] tail;

    WithFetchedTail(ObjectReader stored, byte[] tail) {
      this.stored = stored;
      this.tail = tail;
    }

    @Override
    public StoredObject object() {
      return stored.object();
    }

    @Override
    public void expect(List<List<ByteRange>> groups) {
      if (tail.length < object().size()) {
        stored.expect(groups);
      }
    }

    @Override
    public byte[] read(long offset, int length) {
      Objects.checkFromIndexSize(offset, length, object().size());
      long from = offset - (object().size() - tail.length);
      return from < 0
          ? stored.read(offset, length)
          : Arrays.copyOfRange(tail, (int) from, (int) from + length);
    }

    @Override
    public void close() {}
  }

  private record ObjectInputFile(ObjectReader object) implements InputFile {
    @Override
    public void open() {}

    @Override
    public ByteBuffer readRange(long offset, int length) {

      return ByteBuffer.wrap(object.read(offset, length));
    }

    @Override
    public long length() {
      return object.object().size();
    }

    @Override
    public String name() {
      return object.object().url();
    }

    @Override
    public void close() {}
  }
}
