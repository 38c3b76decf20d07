package io.stowage.cli.transfer;

import io.stowage.cli.client.SqlText;
import io.stowage.model.table.Field;
import io.stowage.storage.foreign.Dialect;
import io.stowage.storage.foreign.FolderColumns;
import io.stowage.storage.foreign.InputFiles;
import io.stowage.storage.foreign.ParquetRows;
import io.stowage.storage.foreign.TextSurvey;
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
public abstract sealed class Importer permits BlockImporter, TextImporter {
  /** The types of CSV columns are inferred from all their values, and so are those of folders. */
  public static Importer of(List<Path> filesAndFolders, Dialect.Csv dialect) {
    InputFiles input = InputFiles.under(filesAndFolders);
    List<Path> files = input.paths();
    FolderColumns folders = FolderColumns.of(files);
    return switch (input.format()) {
      case PARQUET -> new BlockImporter(files, file -> folders.addTo(ParquetRows.open(file), file));
      case CSV -> {
        TextSurvey survey = TextSurvey.of(files, dialect);
        yield folders.isEmpty()
            ? new TextImporter(survey, dialect)
            : new BlockImporter(files, file -> folders.addTo(survey.rowsOf(file, dialect), file));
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
    CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn(create);
    send(copy, progress);
    return copy.endCopy();
  }

  abstract List<Field> fields();

  /** COPY's options for the rows that are sent. */
  abstract String options();

  abstract void send(CopyIn copy, Consumer<Path> progress) throws SQLException, IOException;

  static String declared(List<Field> fields) {
    return fields.stream()
        .map(field -> SqlText.name(field.name()) + " " + field.type())
        .collect(Collectors.joining(", "));
  }
}
