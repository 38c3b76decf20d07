package io.stowage.acceptance.sqlfuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import io.stowage.gateway.server.PostgresProtocolServer;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.PGResultSetMetaData;
import org.postgresql.copy.CopyManager;

/**
 * Runs scripts through the JDBC driver on Stowage and on PostgreSQL, and compares each statement's
 * outcome: the names and types of its columns and the text of its rows, or else its SQLSTATE.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ScriptsAgreeWithPostgresTest {
  private static final String PASSWORD = "secret";
  private static final String TEXT = "preferQueryMode=simple";
  private static final String BINARY = "prepareThreshold=1&preparedStatementCacheQueries=0";

  /** In the scripts, a layout stands in a comment such as this, which only Stowage reads. */
  private static final Pattern LAYOUT = Pattern.compile("/\\*\\+(.*?)\\*/");

  @AutoClose private final InProcessCluster cluster = new InProcessCluster(3);
  @AutoClose private final PostgresProtocolServer gateway = cluster.listen(PASSWORD);
  @AutoClose private PostgresServer postgres;

  @BeforeAll
  void startPostgres() throws Exception {
    postgres = new PostgresServer(PostgresServer.requirePrograms());
  }

  private Connection connect(String options) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/stowage?%s".formatted(gateway.port(), options),
        "admin",
        PASSWORD);
  }

  /** Statements after {@code -- for each zone} are run in every zone that the line lists. */
  @ParameterizedTest
  @CsvSource({
    "timestamptz.sql, true",
    "real-uuid-bytea.sql, true",
    "aggregates.sql, false",
    "json.sql, false",
    "arrays.sql, false",
    "stored-arrays.sql, true",
    "jsonb.sql, false",
    "row-functions.sql, false",
    "recursion.sql, false",
    "names.sql, false",
    "untyped.sql, false",
    "rare-forms.sql, false",
    "odd-texts.sql, false",
    "prepared.sql, false",
    "numeric.sql, false",
    "numeric-digits.sql, true",
    "char.sql, false",
    "intervals.sql, false",
    "stored-intervals.sql, false",
    "stored-texts.sql, false",
    "times.sql, false",
    "warehouse-queries.sql, false",
    "warehouse-statements.sql, false",
    "keys.sql, false",
    "indexes.sql, false",
    "materialized-views.sql, false",
    "functions.sql, false",
    "patterns.sql, false",
    "subquery-order.sql, false",
    "row-order.sql, false",
    "upserts.sql, false",
    "stored-sql.sql, false",
    "retyped-checks.sql, false",
    "guards.sql, false",
    "catalog-queries.sql, false",
    "whole-rows.sql, false",
    "column-types.sql, false",
    "columns.sql, false"
  })
  void everyStatementHasTheSameOutcome(String script, boolean alsoInBinary) throws Exception {
    List<String> differences = new ArrayList<>();
    for (String options : alsoInBinary ? List.of(TEXT, BINARY) : List.of(TEXT)) {
      try (Connection ours = connect(options);
          Connection theirs = postgres.connect(options)) {
        for (String sql : statementsOf(script)) {
          String expected = outcome(theirs, sql.replace("CREATE TABLE", "CREATE TEMPORARY TABLE"));
          String actual =
              outcome(
                  ours,
                  LAYOUT
                      .matcher(sql)
                      .replaceAll("$1")
                      .replace("CREATE TABLE", "CREATE OR REPLACE TABLE"));
          if (!actual.equals(expected)) {
            differences.add(
                "%n%s%n  with %s%n  PostgreSQL: %s%n  Stowage:    %s"
                    .formatted(sql, options, expected, actual));
          }
        }
        assertThat(
                outcome(
                    ours, "SELECT sql_text, fallback FROM system.jobs WHERE fallback IS NOT NULL"))
            .endsWith("[]");
      }
    }
    assertThat(String.join("", differences)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {TEXT, BINARY})
  void parametersAndCopyCarryTheTypesBothWays(String options) throws Exception {
    try (Connection ours = connect(options);
        Connection theirs = postgres.connect(options)) {
      List<String> results = roundTrip(ours);
      assertThat(results).isEqualTo(roundTrip(theirs));
      assertThat(
              results
                  .getLast()
                  .contains("t binary timestamptz, r binary float4, u binary uuid, b binary bytea"))
          .isEqualTo(options.equals(BINARY));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"?", "coalesce(?, 'x'::char(4))"})
  void parameterThatIsComparedWithCharIsDescribedAsOne(String operand) throws Exception {
    try (Connection ours = connect(BINARY);
        PreparedStatement query = ours.prepareStatement("SELECT 'ab'::char(4) = " + operand)) {
      assertThat(query.getParameterMetaData().getParameterTypeName(1)).isEqualTo("bpchar");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {TEXT, BINARY})
  void parametersAndCopyFitTheirColumns(String options) throws Exception {
    try (Connection ours = connect(options);
        Connection theirs = postgres.connect(options)) {
      assertThat(fitted(ours)).isEqualTo(fitted(theirs));
    }
  }

  private static String fitted(Connection connection) throws Exception {
    outcome(
        connection,
        "CREATE TEMPORARY TABLE fitted (v varchar(2), c char(3), t time(1), s timestamp(0), i interval, j json, b jsonb)");
    String line = "ab  |a    |10:00:00.25|2024-01-01 00:00:00.5|1 mon -90 min|[ 1]|[ 1]";
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO fitted VALUES (?, ?, ?, ?, ?, ?, ?)")) {
      List<String> values = Splitter.on('|').splitToList(line);
      for (int i = 0; i < values.size(); i++) {
        insert.setObject(i + 1, values.get(i), Types.OTHER);
      }
      insert.executeUpdate();
    }
    CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
    String copyIn = "COPY fitted FROM STDIN (DELIMITER '|')";
    copy.copyIn(copyIn, new StringReader(line));
    StringWriter out = new StringWriter();
    for (String bad :
        List.of(line.replace("ab ", "abc"), line.replace("mon", "moon"), line + "]")) {
      out.write(
          assertThrows(SQLException.class, () -> copy.copyIn(copyIn, new StringReader(bad)))
              .getSQLState());
    }
    copy.copyOut("COPY fitted TO STDOUT", out);
    return out + outcome(connection, "SELECT *, c = 'a' FROM fitted");
  }

  /** The driver keeps the description of a statement that it has run five times. */
  @Test
  void typeOfAPowerDoesNotDependOnItsParameter() throws Exception {
    try (Connection ours = connect("");
        PreparedStatement power = ours.prepareStatement("SELECT power(1.50::numeric(5, 2), ?)")) {
      ours.setAutoCommit(false);
      String last = "";
      for (int exponent : new int[] {2, 2, 2, 2, 2, 2, 30}) {
        power.setBigDecimal(1, BigDecimal.valueOf(exponent));
        last = rowsOf(power.executeQuery());
      }
      assertThat(last).endsWith("numeric [191751.0592328840866685]");
    }
  }

  /** PostgreSQL finds no type for this parameter. */
  @Test
  void isNullLeavesAParameterToItsLaterUses() throws Exception {
    try (Connection ours = connect(TEXT)) {
      outcome(ours, "PREPARE optional AS SELECT $1 IS NULL OR 'ab'::char(4) = $1");
      assertThat(outcome(ours, "EXECUTE optional('ab  ')")).endsWith("[t]");
    }
  }

  /** PostgreSQL keeps these keys apart, while a plan would have only one. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GROUPING SETS ((code), (code::text))         | [1, 1]
          GROUPING SETS ((n), (n::numeric))            | [1, 1]
          ROLLUP (k, coalesce(k))                      | error 0A000
          CUBE (length(code), char_length(code))       | error 0A000
          k, ROLLUP (n), +k                            | [1, 1]
          ROLLUP ((code, code::text))                  | [1, 1]
          GROUPING SETS ((k), (t.k), (k::int))         | [1, 1, 1]
          GROUPING SETS ((abs(k) + 1), (ABS(t.k) + 1)) | [1, 1]
          """)
  void groupingSetsRefuseTwoKeysWithOneValue(String keys, String expected) throws Exception {
    try (Connection ours = connect(TEXT)) {
      String table = "(VALUES (1, 'ab'::char(4), 1.5::numeric(4, 2))) t(k, code, n)";
      assertThat(outcome(ours, "SELECT count(*) FROM %s GROUP BY %s".formatted(table, keys)))
          .endsWith(expected);
    }
  }

  private static List<String> roundTrip(Connection connection) throws Exception {
    outcome(connection, "SET TIME ZONE 'Asia/Kolkata'");
    outcome(connection, "CREATE TEMPORARY TABLE typed (t timestamptz, r real, u uuid, b bytea)");
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO typed VALUES (?, ?, ?, ?)")) {
      insert.setObject(1, OffsetDateTime.parse("2024-03-31T01:30:00.25-07:00"));
      insert.setFloat(2, 0.1f);
      insert.setObject(3, new UUID(-2, 3));
      insert.setBytes(4, new byte[] {0, -1, '\\', '\n'});
      insert.executeUpdate();
    }
    CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
    copy.copyIn(
        "COPY typed FROM STDIN (FORMAT csv)",
        new StringReader(
            """
        2024-01-01 00:00:00,1e10,{A0EEBC999C0B4EF8BB6D6BB9BD380A11},\\x00fF
        2024-01-01 00:00:00-08,-Infinity,,a\\\\\\001
        ,,a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11,""
        """));
    List<String> results = new ArrayList<>();
    for (String format : List.of("text", "csv")) {
      StringWriter out = new StringWriter();
      copy.copyOut(
          "COPY (SELECT * FROM typed ORDER BY t, u) TO STDOUT (FORMAT %s)".formatted(format), out);
      results.add(out.toString());
      copy.copyIn(
          "COPY typed FROM STDIN (FORMAT %s)".formatted(format), new StringReader(out.toString()));
    }
    results.add(
        outcome(connection, "SELECT *, count(*) FROM typed GROUP BY 1, 2, 3, 4 ORDER BY t, u"));
    assertThat(results.getLast()).contains("|4");
    return results;
  }

  private static List<String> statementsOf(String script) throws IOException {
    String text =
        Resources.toString(
            Resources.getResource(ScriptsAgreeWithPostgresTest.class, script),
            StandardCharsets.UTF_8);
    String[] parts = text.split("-- for each zone ", 2);
    List<String> statements = new ArrayList<>(split(parts[0]));
    if (parts.length > 1) {
      String[] zonesAndRest = parts[1].split("\n", 2);
      for (String zone : Splitter.on(' ').split(zonesAndRest[0])) {
        statements.add("SET TIME ZONE " + zone);
        statements.addAll(split(zonesAndRest[1]));
      }
    }
    return statements;
  }

  private static List<String> split(String text) {
    return Splitter.on(";\n").trimResults().omitEmptyStrings().splitToList(text);
  }

  private static String outcome(Connection connection, String sql) {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      if (sql.startsWith("SELECT")) {
        // The driver asks for the binary format only once it knows the types.
        statement.execute();
      }
      return statement.execute() ? rowsOf(statement.getResultSet()) : "done";
    } catch (SQLException e) {
      return "error " + e.getSQLState();
    }
  }

  private static String rowsOf(ResultSet result) throws SQLException {
    ResultSetMetaData columns = result.getMetaData();
    StringJoiner header = new StringJoiner(", ");
    for (int c = 1; c <= columns.getColumnCount(); c++) {
      header.add(
          columns.getColumnLabel(c)
              + (columns.unwrap(PGResultSetMetaData.class).getFormat(c) == 1 ? " binary " : " ")
              + columns.getColumnTypeName(c));
    }
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int c = 1; c <= columns.getColumnCount(); c++) {
        row.add(
            result.getObject(c) instanceof byte[] bytes
                ? HexFormat.of().formatHex(bytes)
                : result.getString(c));
      }
      rows.add(row.toString());
    }
    return header + " " + rows;
  }
}
