package io.stowage.storage.external;

import static io.stowage.storage.fixture.FileStoreFixture.assertSameRows;
import static io.stowage.storage.fixture.RandomRowGenerator.TYPES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.storage.fixture.FileStoreFixture;
import io.stowage.storage.fixture.RandomRowGenerator;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** DuckDB reads our files, and we read DuckDB's. */
class ParquetInteropWithDuckDbTest {
  @TempDir Path folder;

  private final Connection duck = DriverManager.getConnection("jdbc:duckdb:");

  ParquetInteropWithDuckDbTest() throws SQLException {}

  @AfterEach
  void disconnect() throws SQLException {
    duck.close();
  }

  /** DuckDB copies our file both as text and as its own Parquet, and either copy has our rows. */
  @ParameterizedTest
  @CsvSource({
    "1, snappy, V1",
    "7, gzip, V2",
    "130, zstd, V1",
    "600, lz4, V2",
    "5000, uncompressed, V2",
    "30000, zstd, V2",
    "140000, snappy, V1"
  })
  void rowsSurviveAPassThroughDuckDb(int rows, String codec, String version) throws Exception {
    Random random = new Random(rows);
    Batch all = RandomRowGenerator.batch(random, TYPES, rows);
    List<List<Value>> expected = all.toRows(TYPES);
    Path csv = folder.resolve("copy.csv");
    Path parquet = folder.resolve("copy.parquet");
    Path ours = folder.resolve("ours.parquet");
    try (var export = new ParquetExportWriter(ours, RandomRowGenerator.fields(TYPES))) {
      RandomRowGenerator.cut(random, all).forEach(export::write);
      export.finish();
      run("COPY (FROM '%s') TO '%s'".formatted(ours, csv));
      run(
          "COPY (FROM '%s') TO '%s' (COMPRESSION %s, PARQUET_VERSION %s)"
              .formatted(ours, parquet, codec, version));
      assertSameRows(read(ExternalParquetReader.open(ours)), expected);
    }
    assertSameRows(
        read(
            DelimitedTextReader.of(
                "csv",
                Files.newInputStream(csv),
                TextFileDialect.Csv.standard(true),
                RandomRowGenerator.fields(TYPES))),
        expected);
    assertSameRows(read(ExternalParquetReader.open(parquet)), expected);
  }

  @Test
  void ourStatisticsDoNotMisleadDuckDb() throws SQLException {
    Path path = folder.resolve("export.parquet");
    try (ParquetExportWriter export =
        new ParquetExportWriter(
            path, RandomRowGenerator.fields(List.of(DataType.DOUBLE, DataType.DOUBLE)))) {
      export.write(Batch.of(3, DoubleVector.of(1, Double.NaN, 2), DoubleVector.of(0.0, -0.0, 1)));
      assertThat(path).doesNotExist();
      export.finish();
    }
    assertThat(ask("SELECT count(*) FROM '%s' WHERE f0 > 5".formatted(path))).isEqualTo("1");
    assertThat(ask("SELECT count(*) FROM '%s' WHERE f1 <= 0".formatted(path))).isEqualTo("2");
    assertThat(
            ask(
                "SELECT stats_max_value FROM parquet_metadata('%s') WHERE column_id = 1"
                    .formatted(path)))
        .isEqualTo("1.0");
  }

  @Test
  void anExportOfNoRowsStillHasItsFields() throws SQLException {
    Path path = folder.resolve("empty.parquet");
    try (ParquetExportWriter export =
        new ParquetExportWriter(path, RandomRowGenerator.fields(TYPES))) {
      export.finish();
    }
    assertThat(ask("SELECT count(f10) FROM '%s'".formatted(path))).isEqualTo("0");
    try (ExternalParquetReader rows = ExternalParquetReader.open(path)) {
      assertThat(rows.fields()).isEqualTo(RandomRowGenerator.fields(TYPES));
      assertThat(rows.next()).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      (-5)::TINYINT                                | SMALLINT      | -5
      255::UTINYINT                                | SMALLINT      | 255
      65535::USMALLINT                             | INTEGER       | 65535
      4294967295::UINTEGER                         | BIGINT        | 4294967295
      18446744073709551615::UBIGINT                | DECIMAL(20,0) | 18446744073709551615
      1.5::FLOAT                                   | REAL          | 1.5
      (-1.5)::DECIMAL(4,1)                         | DECIMAL(4,1)  | -1.5
      '2024-01-02 03:04:05.678'::TIMESTAMP_MS      | TIMESTAMP     | 2024-01-02 03:04:05.678
      '2024-01-02 03:04:05.123456789'::TIMESTAMP_NS | TIMESTAMP    | 2024-01-02 03:04:05.123456
      '2024-01-02 03:04:05+01'::TIMESTAMPTZ        | TIMESTAMPTZ   | 2024-01-02 02:04:05+00
      '00000000-0000-0001-0000-0000000000ff'::UUID | UUID          | 00000000-0000-0001-0000-0000000000ff
      unhex('ff')                                  | BYTEA         | \\xff
      'b'::ENUM('a', 'b')                          | TEXT          | b
      TIME '01:02:03.5'                            | TIME          | 01:02:03.5
      INTERVAL '14 months 3 days 04:05:06.7'       | INTERVAL      | 1 year 2 mons 3 days 04:05:06.7
      '[ 1]'::JSON                                 | JSON          | [ 1]
      """)
  void otherTypesBecomeOurs(String expression, String typeName, String text) throws SQLException {
    try (ExternalParquetReader rows = ExternalParquetReader.open(fileOf(expression))) {
      DataType type = rows.fields().getFirst().type();
      assertThat(type).hasToString(typeName);
      assertThat(FileStoreFixture.drain(rows::next, List.of(type)))
          .containsExactly(List.of(ValueTextFormat.parse(type, text)), List.of(Value.NULL));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      1::VARIANT      | FEATURE_NOT_SUPPORTED
      """)
  void whatWeCannotHoldIsRefusedByName(String expression, SqlState state) throws SQLException {
    Path path = fileOf(expression);
    assertThatThrownBy(() -> read(ExternalParquetReader.open(path)))
        .hasMessageContainingAll(path.toString(), "\"cargo\"")
        .hasFieldOrPropertyWithValue("state", state);
  }

  @Test
  void aTruncatedFileIsRefusedByName() throws Exception {
    Path path = fileOf("1");
    byte[] bytes = Files.readAllBytes(path);
    Files.write(path, Arrays.copyOf(bytes, bytes.length - 3));
    assertThatThrownBy(() -> read(ExternalParquetReader.open(path)))
        .isInstanceOf(StowageException.class)
        .hasMessageContaining(path.toString());
  }

  private Path fileOf(String expression) throws SQLException {
    Path path = folder.resolve("theirs.parquet");
    run("COPY (SELECT %s AS cargo UNION ALL SELECT NULL) TO '%s'".formatted(expression, path));
    return path;
  }

  private static List<List<Value>> read(ExternalRowReader source) {
    try (source) {
      return FileStoreFixture.drain(
          source::next, source.fields().stream().map(Field::type).toList());
    }
  }

  private void run(String sql) throws SQLException {
    try (Statement statement = duck.createStatement()) {
      statement.execute(sql);
    }
  }

  private String ask(String sql) throws SQLException {
    try (Statement statement = duck.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      assertThat(result.next()).isTrue();
      return result.getString(1);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "TIME, 01:02:03.000004, TIME",
    "INTERVAL, 40 days 25:00:00.5, INTERVAL",
    "JSONB, [1.0], JSON"
  })
  void duckDbReadsOurOtherTypes(DataType.Kind kind, String text, String itsType)
      throws SQLException {
    Path path = exported(DataType.of(kind), text);
    assertThat(
            ask(
                "SELECT any_value(typeof(v)) || ' ' || max(v::text) || ' ' || count(v) FROM '%s'"
                    .formatted(path)))
        .isEqualTo(itsType + " " + text + " 300");
  }

  @ParameterizedTest
  @CsvSource({"-1 mon", "-1 day", "-1 hour", "1 microsecond", "1200 hours"})
  void anIntervalThatParquetCannotHoldIsRefused(String text) {
    assertThatThrownBy(() -> exported(DataType.INTERVAL, text))
        .hasMessageContaining("cast the column to TEXT");
  }

  private Path exported(DataType type, String text) {
    Path path = folder.resolve("exported.parquet");
    try (var writer = new ParquetExportWriter(path, List.of(new Field("v", type)))) {
      writer.write(Batch.of(300, Vector.constant(type, ValueTextFormat.parse(type, text), 300)));
      writer.write(Batch.of(1, Vector.allNull(type, 1)));
      writer.finish();
    }
    return path;
  }
}
