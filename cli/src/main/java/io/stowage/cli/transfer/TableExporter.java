package io.stowage.cli.transfer;

import io.stowage.cli.client.SqlQuoting;
import io.stowage.columns.codec.BlockCodec;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.storage.external.ParquetExportWriter;
import io.stowage.storage.objectstore.DurableFolders;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Writes a table as one Parquet file, in the table's order. The file appears whole or not at all.
 */
public final class TableExporter {
  private TableExporter() {}

  /** Returns the number of rows. */
  public static long export(Connection connection, String table, Path file)
      throws SQLException, IOException {
    String query = "SELECT * FROM " + table;
    List<Field> fields = fieldsOf(connection, query);
    DurableFolders.create(file.toAbsolutePath().resolveSibling(""));
    CopyOut copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (" + query + ") TO STDOUT (FORMAT blocks)");
    try (ParquetExportWriter parquet = new ParquetExportWriter(file, fields)) {
      BlockCodec codec = new BlockCodec(fields.stream().map(Field::type).toList());
      for (byte[] block = copy.readFromCopy(); block != null; block = copy.readFromCopy()) {
        parquet.write(codec.decode(block));
      }
      if (!fieldsOf(connection, query).equals(fields)) {
        throw new StowageException(
            SqlState.SERIALIZATION_FAILURE,
            "the columns of %s changed during the export; run it again".formatted(table));
      }
      parquet.finish();
    }
    return copy.getHandledRowCount();
  }

  static List<Field> fieldsOf(Connection connection, String query) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(query)) {
      ResultSetMetaData columns = statement.getMetaData();
      List<Field> fields = new ArrayList<>();
      for (int column = 1; column <= columns.getColumnCount(); column++) {
        fields.add(new Field(columns.getColumnLabel(column), typeOf(columns, column)));
      }
      return fields;
    }
  }

  private static DataType typeOf(ResultSetMetaData columns, int column) throws SQLException {
    return switch (columns.getColumnType(column)) {
      case Types.BIT, Types.BOOLEAN -> DataType.BOOLEAN;
      case Types.SMALLINT -> DataType.SMALLINT;
      case Types.INTEGER -> DataType.INTEGER;
      case Types.BIGINT -> DataType.BIGINT;
      case Types.DOUBLE -> DataType.DOUBLE;
      case Types.NUMERIC ->
          DataType.decimal(columns.getPrecision(column), columns.getScale(column));
      case Types.DATE -> DataType.DATE;
      case Types.TIMESTAMP ->
          columns.getColumnTypeName(column).equals("timestamptz")
              ? DataType.TIMESTAMPTZ
              : DataType.TIMESTAMP;
      case Types.REAL -> DataType.REAL;
      case Types.BINARY -> DataType.BYTEA;
      case Types.OTHER -> DataType.UUID;
      default -> DataType.TEXT;
    };
  }

  /** Has the workers write the table as a folder of files. Returns the number of rows. */
  public static long exportOnWorkers(
      Connection connection, String table, String url, boolean overwrite) throws SQLException {
    try (java.sql.Statement statement = connection.createStatement()) {
      return statement.executeLargeUpdate(
          "COPY %s TO %s (FORMAT parquet, OVERWRITE %s)"
              .formatted(table, SqlQuoting.literal(url), overwrite));
    }
  }
}
