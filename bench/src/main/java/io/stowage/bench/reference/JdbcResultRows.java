package io.stowage.bench.reference;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A result that fits in memory. A value is null, a Boolean, a Number of any class, a String, a
 * LocalDate or a LocalDateTime. An array is the String that lists its elements.
 */
public record JdbcResultRows(List<List<@Nullable Object>> values) {
  /** Reads the rest of a result, from DuckDB's driver or PostgreSQL's. */
  public static JdbcResultRows read(ResultSet result) throws SQLException {
    int[] types = new int[result.getMetaData().getColumnCount()];
    for (int column = 0; column < types.length; column++) {
      types[column] = result.getMetaData().getColumnType(column + 1);
    }
    List<List<@Nullable Object>> rows = new ArrayList<>();
    while (result.next()) {
      List<@Nullable Object> row = new ArrayList<>(types.length);
      for (int column = 0; column < types.length; column++) {
        row.add(value(result, column + 1, types[column]));
      }
      rows.add(row);
    }
    return new JdbcResultRows(rows);
  }

  /** The JDBC date classes are avoided: they pass through the machine's time zone. */
  private static @Nullable Object value(ResultSet result, int column, int type)
      throws SQLException {
    return switch (type) {
      case Types.DATE -> result.getObject(column, LocalDate.class);
      case Types.TIMESTAMP -> result.getObject(column, LocalDateTime.class);
      case Types.ARRAY ->
          result.getArray(column) == null
              ? null
              : Arrays.toString((Object[]) result.getArray(column).getArray());
      default -> result.getObject(column);
    };
  }
}
