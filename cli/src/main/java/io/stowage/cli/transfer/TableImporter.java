package io.stowage.cli.transfer;

import io.stowage.cli.client.SqlQuoting;
import io.stowage.model.table.Field;
import io.stowage.storage.external.CsvSchemaInference;
import io.stowage.storage.external.ExternalParquetReader;
import io.stowage.storage.external.HivePartitionColumns;
import io.stowage.storage.external.ImportFileList;
import io.stowage.storage.external.TextFileDialect;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Loads files into a new table with one statement, so that it appears whole or not at all. The
 * files are checked here, where an error can name the file and its line.
 */
public abstract sealed class TableImporter
    permits BinaryBlockImporter, CsvPassthroughImporter, SplitReadingImporter {
  /** The types of CSV columns are inferred from all their values, and so are those of folders. */
  public static TableImporter of(List<Path> filesAndFolders, TextFileDialect.Csv dialect) {
    ImportFileList input = ImportFileList.under(filesAndFolders);
    List<Path> files = input.paths();
    HivePartitionColumns folders = HivePartitionColumns.of(files);
    return switch (input.format()) {
      case PARQUET ->
          new BinaryBlockImporter(
              files, file -> folders.addTo(ExternalParquetReader.open(file), file));
      case CSV -> {
        CsvSchemaInference survey = CsvSchemaInference.of(files, dialect);
        yield folders.isEmpty()
                && survey.records().stream()
                    .noneMatch(CsvSchemaInference.DataByteRange::returnsAlone)
            ? new CsvPassthroughImporter(survey, dialect)
            : new BinaryBlockImporter(
                files, file -> folders.addTo(survey.rowsOf(file, dialect), file));
      }
    };
  }

  /**
   * Returns the number of rows. On a failure the caller closes the connection, which ends the load.
   */
  public final long into(
      Connection connection, String table, String layout, Consumer<Path> progress)
      throws SQLException, IOException {
    String create =
        "CREATE TABLE %s (%s) %s FROM STDIN (%s)"
            .formatted(table, declared(fields()), layout, options());
    return copy(connection, create, progress);
  }

  /** Adds the rows to a table that is given with a list of columns, which have the files' types. */
  final long append(Connection connection, String into, Consumer<Path> progress)
      throws SQLException, IOException {
    return copy(connection, "COPY %s FROM STDIN (%s)".formatted(into, options()), progress);
  }

  private long copy(Connection connection, String statement, Consumer<Path> progress)
      throws SQLException, IOException {
    CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn(statement);
    send(copy, progress);
    return copy.endCopy();
  }

  abstract List<Field> fields();

  /** COPY's options for the rows that are sent. */
  abstract String options();

  abstract void send(CopyIn copy, Consumer<Path> progress) throws SQLException, IOException;

  static String declared(List<Field> fields) {
    return fields.stream()
        .map(field -> SqlQuoting.name(field.name()) + " " + field.type())
        .collect(Collectors.joining(", "));
  }
}
