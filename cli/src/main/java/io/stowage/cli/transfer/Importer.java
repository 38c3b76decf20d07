package io.stowage.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.cli.client.SqlText;
import io.stowage.columns.vector.Batch;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueText;
import io.stowage.storage.foreign.Dialect;
import io.stowage.storage.foreign.ForeignRows;
import io.stowage.storage.foreign.ParquetRows;
import io.stowage.storage.foreign.TextRows;
import io.stowage.storage.foreign.TypeInference;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Loads files into a new table with one statement, so that it appears whole or not at all. The
 * files are parsed here, where an error can name the file and its line.
 */
public final class Importer {
  private static final byte[] PARQUET_MAGIC = "PAR1".getBytes(UTF_8);

  private final List<Path> files;
  private final List<Field> fields;
  private final Function<Path, ForeignRows> opener;

  private Importer(List<Path> files, List<Field> fields, Function<Path, ForeignRows> opener) {
    this.files = files;
    this.fields = fields;
    this.opener = opener;
  }

  /**
   * The first file decides between Parquet and text. The types of text are inferred from all of it.
   */
  public static Importer of(List<Path> files, Dialect dialect) throws IOException {
    if (isParquet(files.getFirst())) {
      try (ForeignRows first = ParquetRows.open(files.getFirst())) {
        return new Importer(files, first.fields(), ParquetRows::open);
      }
    }
    List<Field> fields = TypeInference.fieldsOf(files, dialect);
    return new Importer(files, fields, file -> TextRows.open(file, dialect, fields));
  }

  /**
   * Returns the number of rows. On a failure the caller closes the connection, which ends the load.
   */
  public long into(Connection connection, String table, String layout, Consumer<Path> progress)
      throws SQLException {
    String create =
        "CREATE TABLE %s (%s) %s FROM STDIN (FORMAT csv)"
            .formatted(table, declared(fields), layout);
    CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn(create);
    for (Path file : files) {
      progress.accept(file);
      try (ForeignRows rows = opener.apply(file)) {
        if (!rows.fields().equals(fields)) {
          throw new StowageException(
              SqlState.DATATYPE_MISMATCH,
              "%s has the columns (%s), but %s has (%s); import them separately"
                  .formatted(file, declared(rows.fields()), files.getFirst(), declared(fields)));
        }
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
          byte[] csv = csv(batch);
          copy.writeToCopy(csv, 0, csv.length);
        }
      }
    }
    return copy.endCopy();
  }

  private byte[] csv(Batch batch) {
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < batch.rows(); row++) {
      for (int column = 0; column < fields.size(); column++) {
        DataType type = fields.get(column).type();
        Value value = batch.column(column).value(row, type);
        if (value instanceof Value.Text(String text)) {
          csv.append('"').append(text.replace("\"", "\"\"")).append('"');
        } else if (!(value instanceof Value.Null)) {
          csv.append(ValueText.format(type, value));
        }
        csv.append(column == fields.size() - 1 ? '\n' : ',');
      }
    }
    return csv.toString().getBytes(UTF_8);
  }

  private static String declared(List<Field> fields) {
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
