package io.stowage.cli.transfer;

import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.engine.TextRows;
import java.io.UncheckedIOException;
import java.io.IOException;
import io.stowage.columns.vector.Batch;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.sql.statement.CopyOptions;
import io.stowage.storage.foreign.Dialect;
import io.stowage.storage.foreign.ForeignRows;
import io.stowage.storage.foreign.ParquetRows;
import io.stowage.worker.text.RowText;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.postgresql.copy.CopyIn;

/** Sends the rows of Parquet files as CSV, which is written on all cores and sent in order. */
final class ParquetImporter extends Importer {
  private static final int BATCHES_UNDER_WAY = 16;
  private static final RowForm CSV = new RowForm.Lines(true, ',', '"', '"', "", List.of());

private final List<Path> files;
  private final List<Field> fields;

  ParquetImporter(List<Path> files) {
    this.files = files;
    try (ForeignRows first = ParquetRows.open(files.getFirst())) {
      this.fields = first.fields();
    }
  }

  @Override
  List<Field> fields() {
    return fields;
  }

  @Override
  Dialect.Csv dialect() {
    return Dialect.Csv.standard(false);
  }

  @Override
  void send(CopyIn copy, Consumer<Path> progress) throws SQLException {
    for (Path file : files) {
      progress.accept(file);
      try (ForeignRows rows = ParquetRows.open(file)) {
        if (!rows.fields().equals(fields)) {
          throw new StowageException(
              SqlState.DATATYPE_MISMATCH,
              "%s has the columns (%s), but %s has (%s); import them separately"
                  .formatted(file, declared(rows.fields()), files.getFirst(), declared(fields)));
        }
        Iterator<ByteSink> texts =
            rows.batches().gather(Gatherers.mapConcurrent(BATCHES_UNDER_WAY, this::csv)).iterator();
        while (texts.hasNext()) {
          ByteSink text = texts.next();
          copy.writeToCopy(text.array(), 0, text.size());
        }
      }
    }
  }

  private ByteSink csv(Batch batch) {
    TextRows page = RowText.of(fields.stream().map(Field::type).toList(), List.of(batch), CSV);
    ByteSink csv = new ByteSink(page.values().size());
    page.forEach(csv::put);
return csv;
  }
}
