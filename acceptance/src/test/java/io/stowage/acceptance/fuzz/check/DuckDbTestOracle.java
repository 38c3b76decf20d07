package io.stowage.acceptance.fuzz.check;

import static java.util.stream.Collectors.joining;

import io.stowage.bench.reference.AnswerDifference;
import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.bench.reference.InMemoryRowComparison;
import io.stowage.bench.reference.JdbcResultRows;
import io.stowage.model.table.Field;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.ArrayValues;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Interval;
import io.stowage.model.type.Value;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Computes the expected answers with DuckDB, on copies of the same tables. Its optimizer is off, so
 * that it runs each query as written.
 */
public final class DuckDbTestOracle implements AutoCloseable {
  private final Path folder;
  private final Connection connection;

  /** Its tables are temporary, so the database can serve another oracle afterwards. */
  public DuckDbTestOracle(DuckDbDatabase database) throws SQLException {
    folder = database.folder();
    connection = database.connect();
    execute("PRAGMA disable_optimizer");
  }

  public void create(String table, List<Field> fields) {
    execute(
        "CREATE TEMPORARY TABLE %s (%s)"
            .formatted(
                table,
                fields.stream()
                    .map(field -> field.name() + " " + field.type())
                    .collect(joining(", "))));
  }

  public void alter(String table, String action) {
    execute("ALTER TABLE %s %s".formatted(table, withDuckDbLists(action)));
  }

  public void copy(String table, String columns, String csv) throws IOException {
    Path file = Files.writeString(folder.resolve(table + ".csv"), withDuckDbLists(csv));
    execute(
        """
        COPY %s (%s) FROM %s (FORMAT csv, HEADER false, AUTO_DETECT false, QUOTE '"', ESCAPE '"',
          ALLOW_QUOTED_NULLS false, MAX_LINE_SIZE 1000, BUFFER_SIZE 100000)"""
            .formatted(table, columns, DuckDbDatabase.literal(file)));
  }

  /**
   * Inserts in two steps, because in DuckDB a later branch of a UNION ALL can see the rows that an
   * earlier branch inserted.
   */
  public void insert(String table, String query) {
    execute("CREATE OR REPLACE TEMPORARY TABLE inserted AS " + query);
    execute("INSERT INTO %s FROM inserted".formatted(table));
  }

  /** Runs a DELETE, UPDATE, MERGE or TRUNCATE. */
  public void change(String statement) {
    execute(statement);
  }

  public void replace(String table, String query) {
    execute("CREATE OR REPLACE TEMPORARY TABLE %s AS %s".formatted(table, query));
  }

  public long count(String query) {
    return ((Number)
            Objects.requireNonNull(
                answer("SELECT count(*) FROM (%s)".formatted(query))
                    .values()
                    .getFirst()
                    .getFirst()))
        .longValue();
  }

  public JdbcResultRows answer(String query) {
    try (java.sql.Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(inDialect(query))) {
      return JdbcResultRows.read(result);
    } catch (SQLException e) {
      throw new IllegalStateException("DuckDB failed at " + query, e);
    }
  }

  public static void verify(
      JdbcResultRows expected, boolean ordered, List<Field> fields, List<List<Value>> rows) {
    JdbcResultRows actual =
        new JdbcResultRows(rows.stream().map(row -> objects(fields, row)).toList());
    Optional<AnswerDifference> difference =
        ordered
            ? InMemoryRowComparison.inOrder(expected, actual)
            : InMemoryRowComparison.asMultisets(expected, actual);
    if (difference.isPresent()) {
      throw new AssertionError("the answer differs from DuckDB's: " + difference.get());
    }
  }

  private static List<@Nullable Object> objects(List<Field> fields, List<Value> row) {
    List<@Nullable Object> objects = new ArrayList<>();
    for (Value value : row) {
      objects.add(
          switch (value) {
            case Value.Null _ -> null;
            case Value.Real(double real) -> real;
            case Value.Exact(BigDecimal exact) -> exact;
            case Value.Text(String text) -> text;
            case Value.Binary array
                when fields.get(objects.size()).type() instanceof ArrayType type ->
                ArrayValues.elements(type, array)
                    .map(
                        each ->
                            each instanceof Value.Whole(long whole) ? Long.toString(whole) : "null")
                    .toList()
                    .toString();
            case Value.Binary interval -> Interval.of(interval).toString();
            case Value.Whole(long whole) -> object(fields.get(objects.size()).type(), whole);
          });
    }
    return objects;
  }

  private static Object object(DataType type, long whole) {
    return switch (type.kind()) {
      case BOOLEAN -> whole != 0;
      case DATE -> LocalDate.ofEpochDay(whole);
      case TIMESTAMP -> LocalDate.EPOCH.atStartOfDay().plus(whole, ChronoUnit.MICROS);
      case TIME -> LocalTime.MIDNIGHT.plus(whole, ChronoUnit.MICROS);
      case INTERVAL,
          JSON,
          JSONB,
          ARRAY,
          SMALLINT,
          INTEGER,
          BIGINT,
          DOUBLE,
          DECIMAL,
          TEXT,
          TIMESTAMPTZ,
          REAL,
          UUID,
          BYTEA,
          BYTES ->
          whole;
    };
  }

  /**
   * DuckDB has no NUMERIC without a scale. This type holds the same numbers, without their zeros.
   */
  private static String inDialect(String sql) {
    return sql.replaceAll("\\bDECIMAL\\b(?!\\()", "DECIMAL(38,2)");
  }

  /** In the fuzzer's values, only arrays have braces. */
  private static String withDuckDbLists(String text) {
    return text.replace('{', '[').replace('}', ']');
  }

  private void execute(String sql) {
    try (java.sql.Statement statement = connection.createStatement()) {
      statement.execute(inDialect(sql));
    } catch (SQLException e) {
      throw new IllegalStateException("DuckDB failed at " + sql, e);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
