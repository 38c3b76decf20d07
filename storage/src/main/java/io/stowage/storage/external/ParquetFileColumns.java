package io.stowage.storage.external;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.storage.objectstore.ObjectReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;

/** The top-level columns of an external Parquet file, and the library's reader of that file. */
final class ParquetFileColumns implements AutoCloseable {
  /** The most that the library fetches of a column at once. Its own default is 128 MB. */
  static final int REQUEST_BYTES = 4 << 20;

  static {
    System.setProperty("hardwood.internal.sequentialChunkSize", Integer.toString(REQUEST_BYTES));
    System.setProperty(
        "hardwood.internal.maxOutstanding", Integer.toString(ParquetDecodingMemory.PAGES_AHEAD));
    System.setProperty("hardwood.internal.maxCoalescedBytes", Integer.toString(REQUEST_BYTES));
  }

  /** The threads that decode pages, for all files that this process reads. */
  private static final dev.hardwood.HardwoodContext DECODERS =
      dev.hardwood.HardwoodContext.create(ParquetDecodingMemory.DECODER_THREADS);

  /**
   * A top-level column.
   *
   * @param leaf its only leaf, or the first of a list, map or struct
   */
  record TopLevelColumn(String name, OptionalInt fieldId, ColumnSchema leaf) {
    /** Whether the writer knew no type for it, because it has only NULLs. */
    boolean isUntyped() {
      return leaf.logicalType() instanceof LogicalType.NullType && isFlat();
    }

    private boolean isFlat() {
      return leaf.maxRepetitionLevel() == 0 && leaf.fieldPath().elements().size() == 1;
    }

    /** Throws if we have no type for it. */
    ParquetColumnMapping mapping() {
      if (!isFlat()) {
        throw ParquetColumnMapping.unsupportedType(name, "a list, map or struct");
      }
      return ParquetColumnMapping.of(leaf);
    }
  }

  private final String url;
  private final ParquetFileReader reader;

  /**
   * A small file is fetched in one request if {@code readsRows}, and not in one for each column.
   */
  ParquetFileColumns(ObjectReader object, boolean readsRows) {
    this.url = object.object().url();
    long size = object.object().size();
    try {
      this.reader =
          ParquetFileReader.open(
              readsRows && size <= REQUEST_BYTES
                  ? InputFile.of(ByteBuffer.wrap(object.read(0, (int) size)))
                  : new ObjectInputFile(object),
              DECODERS);
    } catch (IOException | RuntimeException e) {
      throw failure(e);
    }
  }

  ParquetFileReader reader() {
    return reader;
  }

  /** The schema is a tree in preorder, whose leaves are the file's columns in their order. */
  List<TopLevelColumn> columns() {
    List<SchemaElement> elements = reader.getFileMetaData().schema();
    List<TopLevelColumn> columns = new ArrayList<>();
    int leaves = 0;
    int descendantsLeft = 0;
    for (SchemaElement element : elements.subList(1, elements.size())) {
      if (descendantsLeft > 0) {
        descendantsLeft--;
      } else {
        Integer id = element.fieldId();
        columns.add(
            new TopLevelColumn(
                element.name(),
                id == null ? OptionalInt.empty() : OptionalInt.of(id),
                reader.getFileSchema().getColumn(leaves)));
      }
      descendantsLeft += Objects.requireNonNullElse(element.numChildren(), 0);
      leaves += element.isPrimitive() ? 1 : 0;
    }
    return columns;
  }

  /** The library reports damage with exceptions of many kinds, and wraps the store's own. */
  StowageException failure(Exception failure) {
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

  private record ObjectInputFile(ObjectReader object) implements InputFile {
    @Override
    public void open() {}

    @Override
    public ByteBuffer readRange(long offset, int length) {
      Objects.checkFromIndexSize(offset, length, length());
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
