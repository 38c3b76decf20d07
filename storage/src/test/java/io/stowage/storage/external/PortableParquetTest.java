package io.stowage.storage.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** DuckDB looks at a file that leaves the cluster. */
class PortableParquetTest {
  private static final String ROWS =
      """
      SELECT i AS id, md5(i::text) AS code, CASE WHEN i < 9000 THEN 'a' || i % 3 WHEN i > 20000 THEN 'b' || i END AS mixed,
        nullif(i % 1000 - 500, 7)::decimal(9, 2) AS small, (i - 500)::decimal(18, 2) AS medium,
        (i - 100000)::decimal(19, 12) AS wide, (i - 100000)::decimal(38, 32) AS widest
      FROM range(200000) g(i)""";

  @Test
  void itHasOnlyWhatEveryReaderKnows(@TempDir Path folder) throws SQLException {
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = duck.createStatement()) {
      Path theirs = folder.resolve("theirs.parquet");
      Path ours = folder.resolve("ours.parquet");
      sql.execute("COPY (%s) TO '%s'".formatted(ROWS, theirs));
      try (var rows = ExternalParquetReader.open(theirs);
          var writer = new ParquetExportWriter(ours, rows.fields())) {
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
          writer.write(batch);
        }
        writer.finish();
      }
      String same =
          "SELECT count(*) FROM (FROM '%s' INTERSECT ALL FROM '%s')".formatted(ours, theirs);
      assertThat(valueOf(sql, same)).isEqualTo("200000");
      String ofChunks = "SELECT %s FROM parquet_metadata('" + ours + "')";
      assertThat(
              valueOf(sql, ofChunks.formatted("string_agg(encodings || ', ' || compression, ', ')"))
                  .split(", ", -1))
          .containsOnly("PLAIN", "RLE", "RLE_DICTIONARY", "ZSTD");
      assertThat(valueOf(sql, ofChunks.formatted("max(row_group_num_rows)"))).isEqualTo("200000");
      assertThat(
              valueOf(
                  sql,
                  ofChunks.formatted(
                          "string_agg(stats_min_value::double || ' ' || stats_max_value::double, '|' ORDER BY column_id)")
                      + " WHERE column_id > 2"))
          .isEqualTo("-500.0 499.0|-500.0 199499.0|-100000.0 99999.0|-100000.0 99999.0");
      assertThat(
              valueOf(
                  sql,
                  "SELECT string_agg(concat(type, type_length), ' ') FROM parquet_schema('%s') WHERE precision > 0"
                      .formatted(ours)))
          .isEqualTo("INT32 INT64 FIXED_LEN_BYTE_ARRAY9 FIXED_LEN_BYTE_ARRAY16");
    }
  }

  private static String valueOf(Statement sql, String query) throws SQLException {
    try (ResultSet rows = sql.executeQuery(query)) {
      return rows.next() ? rows.getString(1) : "";
    }
  }
}
