package io.stowage.storage.external;

import io.stowage.columns.vector.Batch;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.external.StoredObject;
import io.stowage.model.table.Field;
import io.stowage.storage.objectstore.ObjectReader;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads all rows and columns of a Parquet file of this machine, from any writer. */
public final class ExternalParquetReader implements ExternalRowReader {
  private final List<Field> fields;
  private final ExternalSplitReader rows;

  private ExternalParquetReader(List<Field> fields, ExternalSplitReader rows) {
    this.fields = fields;
    this.rows = rows;
  }

  /** Reads only the footer, and refuses a file that has a column of a type that we lack. */
  public static ExternalParquetReader open(Path path) {
    StoredObject file = LocalFiles.find(path);
    List<ExternalColumn> columns = columnsOf(file);
    return new ExternalParquetReader(
        columns.stream().map(ExternalColumn::field).toList(),
        ExternalSplitReader.open(
            new ExternalSource(LocalFiles.LOCATION, ExternalFileFormat.PARQUET, columns),
            ExternalSplit.whole(ExternalFile.of(file)),
            IntStream.range(0, columns.size()).boxed().toList()));
  }

  private static List<ExternalColumn> columnsOf(StoredObject stored) {
    try (ObjectReader object = LocalFiles.STORE.open(stored);
        ParquetFileColumns file = new ParquetFileColumns(object, false)) {
      try {
        return file.columns().stream()
            .map(column -> new ExternalColumn(column.name(), column.type(file::mappingOf)))
            .toList();
      } catch (RuntimeException e) {
        throw file.failure(e);
      }
    }
  }

  @Override
  public List<Field> fields() {
    return fields;
  }

  @Override
  public @Nullable Batch next() {
    return rows.next();
  }

  @Override
  public void close() {
    rows.close();
  }
}
