package io.stowage.storage.external;

import dev.hardwood.InputFile;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.storage.store.DiskErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a Parquet file with flat columns from any writer, using the Hardwood library. */
public final class ExternalParquetReader implements ExternalRowReader {
  private final Path path;
  private final ParquetFileReader file;
  private final List<ParquetColumnMapping> columns = new ArrayList<>();
  private final List<Field> fields = new ArrayList<>();
  private @Nullable ColumnReaders readers;

  private ExternalParquetReader(Path path, ParquetFileReader file) {
    this.path = path;
    this.file = file;
  }

  /** Reads only the footer, and refuses a file that has a column of a type that we lack. */
  public static ExternalParquetReader open(Path path) {
    ExternalParquetReader rows;
    try {
      rows = new ExternalParquetReader(path, ParquetFileReader.open(InputFile.of(path)));
    } catch (IOException | RuntimeException e) {
      throw withFileName(path, e);
    }
    try {
      rows.mapColumns();
      return rows;
    } catch (RuntimeException e) {
      rows.close();
      throw withFileName(path, e);
    }
  }

  private void mapColumns() {
    FileSchema schema = file.getFileSchema();
    for (ColumnSchema column : schema.getColumns()) {
      if (column.maxRepetitionLevel() > 0 || column.fieldPath().elements().size() > 1) {
        throw ParquetColumnMapping.unsupportedType(
            column.fieldPath().elements().getFirst(), "a list, map or struct");
      }
      columns.add(ParquetColumnMapping.of(column));
      fields.add(new Field(column.name(), columns.getLast().type()));
    }
  }

  @Override
  public List<Field> fields() {
    return List.copyOf(fields);
  }

  @Override
  public @Nullable Batch next() {
    try {
      if (readers == null) {
        readers =
            file.buildColumnReaders(ColumnProjection.all()).batchSize(Batch.TARGET_ROWS).build();
      }
      return readers.nextBatch() ? convert(readers) : null;
    } catch (IOException | RuntimeException e) {
      throw withFileName(path, e);
    }
  }

  private Batch convert(ColumnReaders batch) {
    List<Vector> vectors = new ArrayList<>();
    for (int c = 0; c < columns.size(); c++) {
      try {
        vectors.add(columns.get(c).conversion().apply(batch.getColumnReader(c)));
      } catch (StowageException e) {
        throw new StowageException(
            e.state(), "column \"%s\": %s".formatted(fields.get(c).name(), e.getMessage()), e);
      }
    }
    return Batch.of(batch.getRecordCount(), vectors);
  }

  /** Hardwood reports a damaged file with exceptions of many kinds. */
  private static StowageException withFileName(Path path, Exception cause) {
    if (cause instanceof StowageException ours) {
      return new StowageException(ours.state(), path + ": " + ours.getMessage(), ours);
    }
    return Files.exists(path)
        ? new StowageException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "%s cannot be read as Parquet: %s".formatted(path, cause.getMessage()),
            cause)
        : new StowageException(SqlState.UNDEFINED_FILE, path + " does not exist", cause);
  }

  @Override
  public void close() {
    try (file) {
      if (readers != null) {
        readers.close();
      }
    } catch (IOException e) {
      throw DiskErrors.of("close " + path, e);
    }
  }
}
