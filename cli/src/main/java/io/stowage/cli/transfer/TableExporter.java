package io.stowage.cli.transfer;

import io.stowage.cli.client.SqlQuoting;
import io.stowage.columns.codec.BlockCodec;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.ScaleRange;
import io.stowage.storage.external.ParquetExportWriter;
import io.stowage.storage.objectstore.DurableFolders;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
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
    List<Field> written = narrowed(connection, table, fields);
    DurableFolders.create(file.toAbsolutePath().resolveSibling(""));
    CopyOut copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut(
                "COPY (SELECT %s FROM %s) TO STDOUT (FORMAT blocks)"
                    .formatted(unpaddedColumns(connection, query), table));
    try (ParquetExportWriter parquet = new ParquetExportWriter(file, written)) {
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

  /** A client gets a CHAR(n) padded with spaces, which are no part of its value. */
  private static String unpaddedColumns(Connection connection, String query) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(query)) {
      ResultSetMetaData columns = statement.getMetaData();
      List<String> values = new ArrayList<>();
      for (int column = 1; column <= columns.getColumnCount(); column++) {
        values.add(
            SqlQuoting.name(columns.getColumnLabel(column))
                + switch (columns.getColumnTypeName(column)) {
                  case "bpchar" -> "::text";
                  case "_bpchar" -> "::text[]";
                  default -> "";
                });
      }
      return String.join(", ", values);
    }
  }

  /** A NUMERIC that is no DECIMAL of Parquet gets the most places that any of its values has. */
  private static List<Field> narrowed(Connection connection, String table, List<Field> fields)
      throws SQLException {
    List<Field> narrowed = new ArrayList<>();
    for (Field field : fields) {
      DataType type = field.type();
      if (ScaleRange.isMeasuredFor(type)) {
        String places =
            "SELECT coalesce(max(scale(%s)), 0) FROM %s"
                .formatted(SqlQuoting.name(field.name()), table);
        try (Statement statement = connection.createStatement();
            ResultSet result = statement.executeQuery(places)) {
          result.next();
          type = new ScaleRange(0, result.getInt(1)).decimal();
        }
      }
      narrowed.add(new Field(field.name(), type));
    }
    return narrowed;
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
    String name = columns.getColumnTypeName(column);
    DataType scalar =
        switch (name.replace("_", "")) {
          case "bool" -> DataType.BOOLEAN;
          case "int2" -> DataType.SMALLINT;
          case "int4" -> DataType.INTEGER;
          case "int8" -> DataType.BIGINT;
          case "float4" -> DataType.REAL;
          case "float8" -> DataType.DOUBLE;
          case "numeric" ->
              // The driver reads the eleven bits of a scale as unsigned.
              DataType.of(
                  DataType.Kind.DECIMAL,
                  columns.getPrecision(column),
                  (columns.getScale(column) << 21) >> 21);
          case "date" -> DataType.DATE;
          case "time" -> DataType.TIME;
          case "timestamp" -> DataType.TIMESTAMP;
          case "timestamptz" -> DataType.TIMESTAMPTZ;
          case "interval" -> DataType.INTERVAL;
          case "bytea" -> DataType.BYTEA;
          case "uuid" -> DataType.UUID;
          case "json" -> DataType.JSON;
          case "jsonb" -> DataType.JSONB;
          default -> DataType.TEXT;
        };
    return name.startsWith("_") ? new ArrayType(scalar) : scalar;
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
