package io.stowage.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.cli.client.SqlText;
import io.stowage.model.table.Field;
import io.stowage.storage.foreign.Dialect;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Loads files into a new table with one statement, so that it appears whole or not at all. The
 * files are checked here, where an error can name the file and its line.
 */
public abstract sealed class Importer permits ParquetImporter, TextImporter {
  private static final byte[] PARQUET_MAGIC = "PAR1".getBytes(UTF_8);

  /**
   * The first file decides between Parquet and text. The types of text are inferred from all of it.
   */
  public static Importer of(List<Path> files, Dialect.Csv dialect) throws IOException {
    return isParquet(files.getFirst())
        ? new ParquetImporter(files)
        : new TextImporter(files, dialect);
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

  private static boolean isParquet(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return file.toString().endsWith(".parquet")
          || Arrays.equals(in.readNBytes(PARQUET_MAGIC.length), PARQUET_MAGIC);
    }
  }
}
