package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A prepared statement runs with the types that its parameters were described with. */
final class ParameterTypesTest {
  @AutoClose private final CommandTestbed cluster = new CommandTestbed();

  @ParameterizedTest
  @CsvSource({
    "boolean, text, true",
    "real, float8, 0.1",
    "float8, int, 1.75",
    "numeric, int, 1.75"
  })
  void aValueIsCastToTheNewTypeOfItsColumn(String first, String later, String value)
      throws SQLException {
    cluster.execute(
        "CREATE TABLE t (v %1$s); PREPARE p AS INSERT INTO t VALUES ($1); EXECUTE p (%3$s); ALTER TABLE t ALTER v TYPE %2$s; EXECUTE p (%3$s)"
            .formatted(first, later, value));

    assertThat(cluster.column("SELECT count(*) FROM t GROUP BY v")).containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "timestamp | date | 2024-03-10 | 2024-03-10 12:00 | 0",
        "numeric | int | 1 | 1.25 | 0",
        "date | timestamp | 2024-03-10 | 2024-03-10 12:00 | 1",
        "text | char(3) | a | 'a ' | 0"
      })
  void aParameterIsComparedAsItsFirstType(
      String first, String later, String stored, String value, String count) throws SQLException {
    try (Connection connection = cluster.connect();
        var statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE t (v %s); INSERT INTO t VALUES ('%s'); PREPARE p AS SELECT count(*) FROM t WHERE v >= $1"
              .formatted(first, stored));
      String query = "EXECUTE p ('%s')".formatted(value);
      assertThat(CommandTestbed.column(connection, query)).containsExactly(count);
      statement.execute("ALTER TABLE t ALTER v TYPE " + later);
      assertThat(CommandTestbed.column(connection, query)).containsExactly(count);
    }
  }

  @Test
  void soIsTheUntypedParameterOfADriversStatement() throws SQLException {
    cluster.execute("CREATE TABLE t (b boolean, r real)");
    String url =
        "jdbc:postgresql://127.0.0.1:%d/stowage?prepareThreshold=1"
            .formatted(URI.create(cluster.url()).getPort());
    try (Connection connection =
            DriverManager.getConnection(url, "admin", CommandTestbed.PASSWORD);
        var insert = connection.prepareStatement("INSERT INTO t VALUES (?, ?)")) {
      insert.setObject(1, "t", Types.OTHER);
      insert.setObject(2, "0.1", Types.OTHER);
      insert.execute();
      cluster.execute("ALTER TABLE t ALTER b TYPE text, ALTER r TYPE float8");
      insert.execute();
    }

    assertThat(cluster.column("SELECT count(*) FROM t GROUP BY b, r")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"code FROM ?", "code, ?, ?"})
  void theParametersOfSubstringAreDescribedAsThePatternThatTheyAre(String arguments)
      throws SQLException {
    cluster.execute("CREATE TABLE t (code text)");
    String url =
        "jdbc:postgresql://127.0.0.1:%d/stowage".formatted(URI.create(cluster.url()).getPort());
    try (Connection connection =
            DriverManager.getConnection(url, "admin", CommandTestbed.PASSWORD);
        var query =
            connection.prepareStatement("SELECT substring(%s) FROM t".formatted(arguments))) {
      assertThat(query.getParameterMetaData().getParameterTypeName(1)).isEqualTo("text");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "numeric | 0.1::float8 + 0.2",
        "jsonb | jsonb_build_object('stops', ARRAY['HAM', 'RTM'])"
      })
  void anExecuteStoresWhatItsInsertWould(String type, String value) throws SQLException {
    cluster.execute(
        "CREATE TABLE t (v %1$s); PREPARE p (%1$s) AS INSERT INTO t VALUES ($1); EXECUTE p (%2$s); INSERT INTO t VALUES (%2$s)"
            .formatted(type, value));

    assertThat(cluster.column("SELECT count(*) FROM t GROUP BY v")).containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource({"int[], ARRAY", "text, text"})
  void aNullKeepsItsDeclaredType(String type, String listed) throws SQLException {
    cluster.execute("PREPARE p (%s) AS SELECT $1 AS v INTO t; EXECUTE p (NULL)".formatted(type));

    assertThat(
            cluster.column(
                "SELECT data_type FROM information_schema.columns WHERE table_name = 't'"))
        .containsExactly(listed);
  }
}
