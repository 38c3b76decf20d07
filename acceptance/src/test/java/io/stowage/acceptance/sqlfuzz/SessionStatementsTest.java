package io.stowage.acceptance.sqlfuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.gateway.server.PostgresProtocolServer;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/**
 * Statements whose meaning depends on the session, or that PostgreSQL cannot run in the same words.
 */
class SessionStatementsTest {
  @AutoClose private final InProcessCluster cluster = new InProcessCluster(2);
  @AutoClose private final PostgresProtocolServer gateway = cluster.listen("secret");

  @AutoClose
  private final Connection connection =
      DriverManager.getConnection(
          "jdbc:postgresql://127.0.0.1:%d/stowage?preferQueryMode=simple".formatted(gateway.port()),
          "admin",
          "secret");

  SessionStatementsTest() throws SQLException {}

  @Test
  void aDefaultIsReadInTheZoneThatItsMessageSets() {
    run("SET TIME ZONE 'UTC'");
    run(
        "SET TIME ZONE 'Europe/Berlin'; CREATE TABLE t (k int, a timestamptz DEFAULT '2024-03-01 12:00'); ALTER TABLE t ADD COLUMN b timestamptz DEFAULT '2024-03-01 12:00'");
    run("INSERT INTO t (k) VALUES (1)");
    assertThat(outcome("SELECT a, b FROM t"))
        .isEqualTo("2024-03-01 12:00:00+01|2024-03-01 12:00:00+01");
  }

  @Test
  void theArgumentsOfExecuteAreReadInTheSessionsZone() {
    run("SET TIME ZONE 'Europe/Berlin'; CREATE TABLE t (at timestamptz)");
    run("PREPARE add(timestamptz) AS INSERT INTO t VALUES ($1)");
    for (String midnight :
        List.of("'2024-01-01 00:00'", "TIMESTAMP '2024-01-01 00:00'", "DATE '2024-01-01'")) {
      run("EXECUTE add(%s)".formatted(midnight));
    }
    assertThat(outcome("SELECT at, count(*) FROM t GROUP BY 1"))
        .isEqualTo("2024-01-01 00:00:00+01|3");
  }

  @Test
  void aMonthOfDatesIsTheSameSubpartitionInEveryZone() {
    run("SET TIME ZONE 'Europe/Berlin'");
    run("CREATE TABLE t (day date) SUBPARTITIONED BY (date_trunc('month', day))");
    run("INSERT INTO t VALUES ('2024-02-05'), ('2024-03-01'), ('2024-04-30')");
    run("SET TIME ZONE 'America/New_York'");
    run("ALTER TABLE t DROP SUBPARTITION ('2024-03-01')");
    run("ALTER TABLE t REPLACE SUBPARTITION ('2024-02-01') AS SELECT DATE '2024-02-06'");
    assertThat(outcome("SELECT day, date_trunc('month', day) FROM t ORDER BY 1"))
        .isEqualTo("2024-02-06|2024-02-01 00:00:00-05, 2024-04-30|2024-04-01 00:00:00-04");
  }

  @Test
  void aSubpartitionIsNamedByAnyValueThatEqualsIt() {
    for (String type : List.of("char(3)", "bpchar")) {
      run("CREATE OR REPLACE TABLE t (\"C\" %s, n int) SUBPARTITIONED BY (\"C\")".formatted(type));
      run("INSERT INTO t VALUES ('DE', 1), ('DE ', 2), ('FR ', 3), ('NL', 4), (NULL, 5)");
      run("ALTER TABLE t DROP SUBPARTITION ('DE')");
      run("ALTER TABLE t REPLACE SUBPARTITION ('FR') AS SELECT 'FR', 6");
      assertThat(outcome("SELECT n FROM t ORDER BY 1")).isEqualTo("4, 5, 6");
      run("ALTER TABLE t DROP SUBPARTITION (NULL)");
      assertThat(outcome("SELECT n FROM t ORDER BY 1")).isEqualTo("4, 6");
    }
    run("CREATE OR REPLACE TABLE t (j text) SUBPARTITIONED BY (j::jsonb -> 0)");
    run("INSERT INTO t VALUES ('[[1,2]]'), ('[[1.0,2]]'), ('[3]'), ('[]')");
    run("ALTER TABLE t DROP SUBPARTITION ('[1,2]')");
    assertThat(outcome("SELECT j FROM t ORDER BY 1")).isEqualTo("[3], []");
    run("CREATE OR REPLACE TABLE t (v varchar(3)) SUBPARTITIONED BY (v)");
    run("INSERT INTO t VALUES ('DE'), ('DE ')");
    run("ALTER TABLE t DROP SUBPARTITION ('DE')");
    assertThat(outcome("SELECT length(v) FROM t")).isEqualTo("3");
  }

  @Test
  void aValueIsNotRoundedToAnotherSubpartition() {
    run("CREATE TABLE t (n numeric(4,1), day date) SUBPARTITIONED BY (n)");
    run("INSERT INTO t VALUES (1.5, '2024-01-01'), (2, '2024-01-02'), (3, '2024-01-03')");
    assertThat(outcome("ALTER TABLE t DROP SUBPARTITION (1.52)")).isEqualTo("22023");
    run("ALTER TABLE t DROP SUBPARTITION (2.00)");
    run("ALTER TABLE t SET UNPARTITIONED SUBPARTITIONED BY (day)");
    assertThat(outcome("ALTER TABLE t DROP SUBPARTITION (TIMESTAMP '2024-01-01 10:00')"))
        .isEqualTo("22023");
    run("ALTER TABLE t DROP SUBPARTITION (TIMESTAMP '2024-01-03 00:00')");
    assertThat(outcome("SELECT n FROM t")).isEqualTo("1.5");
  }

  @Test
  void aUsersTableHidesOneOfPgCatalogOnlyIfThePathPutsItFirst() {
    run("CREATE SCHEMA s; CREATE TABLE s.pg_namespace AS SELECT 'mine' AS nspname");
    String query = "SELECT nspname FROM pg_namespace WHERE nspname IN ('mine', 'public')";
    for (String path : List.of("s", "pg_catalog, s")) {
      run("SET search_path = " + path);
      assertThat(outcome(query)).isEqualTo("public");
      assertThat(outcome("DELETE FROM pg_namespace")).isEqualTo("42939");
    }
    run("SET search_path = s, pg_catalog");
    assertThat(outcome(query)).isEqualTo("mine");
  }

  /** PostgreSQL refuses these. */
  @Test
  void aParameterThatIsWrittenTwiceIsNotCutToOneOfItsColumns() {
    run("CREATE TABLE t (day date, at timestamp, id int, code text)");
    for (String write :
        List.of(
            "INSERT INTO t (day, at, id, code) VALUES ($1, $1, $2, $2)",
            "INSERT INTO t (day, at, id, code) VALUES ($1, $1::timestamp, $2, $2 || '')",
            "INSERT INTO t (day, at, id, code) SELECT $1, $1, $2, $2",
            "INSERT INTO t (at, code) SELECT $1, $2 WHERE DATE '2024-03-10' = $1 AND 7 = $2",
            "UPDATE t SET day = $1, at = $1, (id, code) = ($2, $2)",
            "MERGE INTO t USING (SELECT 1) s ON false WHEN NOT MATCHED THEN INSERT VALUES ($1, $1, $2, $2)")) {
      run("DEALLOCATE ALL; DELETE FROM t; INSERT INTO t (id) VALUES (0)");
      run("PREPARE p AS " + write);
      run("EXECUTE p('2024-03-10 17:45', '007')");
      assertThat(outcome("SELECT max(at), max(code) FROM t"))
          .as(write)
          .isEqualTo("2024-03-10 17:45:00|007");
    }
  }

  @Test
  void aNumericParameterIsNotRounded() {
    run("PREPARE positive(numeric) AS SELECT $1 > 0");
    assertThat(outcome("EXECUTE positive('1e-2000')")).isEqualTo("t");
    assertThat(outcome("EXECUTE positive('1e-2001')")).isEqualTo("22003");
  }

  @Test
  void aTableThatIsFilledAsItIsMadeKeepsWhatItDeclares() {
    assertThat(
            copy(
                "CREATE TABLE t (a int NOT NULL, b varchar(3) DEFAULT 'x', c char(3)) FROM STDIN (FORMAT csv)",
                "1,abc,A    \n"))
        .isEmpty();
    assertThat(outcome("INSERT INTO t VALUES (NULL, 'a')")).isEqualTo("23502");
    assertThat(outcome("INSERT INTO t VALUES (2, 'abcdef')")).isEqualTo("22001");
    run("INSERT INTO t (a, c) VALUES (3, 'A')");
    assertThat(outcome("SELECT b, c FROM t WHERE c = 'A' ORDER BY a")).isEqualTo("abc|A  , x|A  ");
  }

  @Test
  void copyDoesNotRoundToAScaleThatNobodyWrote() {
    run("CREATE TABLE declared (n numeric); CREATE TABLE computed AS SELECT 0.0 AS n LIMIT 0");
    for (String table : List.of("declared", "computed")) {
      assertThat(copy("COPY %s FROM STDIN".formatted(table), "0.12345678901234567\n1.50\nNaN\n"))
          .isEmpty();
      assertThat(copy("COPY %s FROM STDIN".formatted(table), "1e2000\n")).isEqualTo("22003");
      assertThat(outcome("SELECT n FROM %s ORDER BY n".formatted(table)))
          .isEqualTo("0.12345678901234567, 1.50, NaN");
    }
  }

  @Test
  void theSearchPathReachesIndexesSubpartitionsAndJobs() {
    run("CREATE SCHEMA staging");
    run("SET search_path = staging");
    run("CREATE TABLE t (k int, day date) SUBPARTITIONED BY (day)");
    run("CREATE INDEX ON t (k)");
    run("INSERT INTO t VALUES (1)");
    run("CREATE VIEW v AS SELECT current_schema() AS name");
    for (String query :
        List.of(
            "SELECT current_schema() FROM t",
            "SELECT current_schema() FROM staging.t",
            "SELECT name FROM staging.v")) {
      assertThat(outcome(query)).isEqualTo("staging");
    }
  }

  @Test
  void aSettingThatWouldHaveNoEffectIsRefused() {
    assertThat(outcome("SET IntervalStyle = iso_8601")).isEqualTo("22023");
    assertThat(outcome("SET extra_float_digits = 0")).isEqualTo("22023");
    run("SET IntervalStyle = postgres; SET extra_float_digits = 3");
  }

  @Test
  void tryCastGivesNullWhereverCastFails() throws Exception {
    run(
        "CREATE TEMPORARY TABLE staged AS SELECT '{1,NULL}'::text AS good, '{1,x}'::text AS bad, DATE '5000000-01-01' AS far");

    assertThat(
            outcome(
                "SELECT TRY_CAST(good AS int[])::text, TRY_CAST(bad AS int[]) IS NULL, TRY_CAST('{1,x}' AS int[]) IS NULL, TRY_CAST(ARRAY[1, 70000] AS smallint[]) IS NULL FROM staged"))
        .isEqualTo("{1,NULL}|t|t|t");
    assertThat(
            outcome(
                "SELECT TRY_CAST(far AS timestamp) IS NULL, TRY_CAST(far AS timestamptz) IS NULL FROM staged"))
        .isEqualTo("t|t");
  }

  @Test
  void aTextIsNormalizedWhereItStandsForJsonb() throws Exception {
    assertThat(outcome("SELECT jsonb_extract_path('{\"a\": {\"b\":1, \"b\":2}}'::text, 'a')"))
        .isEqualTo("{\"b\": 2}");
    run(
        "CREATE TEMPORARY TABLE bodies AS SELECT '{\"a\": {\"c\":1, \"b\":7, \"c\":2}}'::text AS body");
    assertThat(
            outcome(
                "SELECT jsonb_extract_path(body, 'a'), jsonb_extract_path(body, 'a') @> '{\"c\": 2}' FROM bodies"))
        .isEqualTo("{\"b\": 7, \"c\": 2}|t");
  }

  @Test
  void validSyntaxIsRefusedWithoutBeingCalledWrong() throws Exception {
    run("CREATE TEMPORARY TABLE calls AS SELECT 1 AS id, date '2025-03-01' AS day");

    for (String sql :
        List.of(
            "SELECT id IN (1, 2)::int FROM calls",
            "SELECT j.id FROM calls a JOIN calls b USING (id) AS j",
            "SELECT (day, day) OVERLAPS (day, day) FROM calls",
            "SELECT concat_ws('-', VARIADIC ARRAY[id, 2]) FROM calls",
            "SELECT 1 FROM calls a, calls b WHERE a.* IS NOT DISTINCT FROM b.*",
            "SELECT (jsonb_each_text('{}')).*",
            "SELECT b IS NULL FROM calls b",
            "SELECT * FROM calls FOR UPDATE",
            "ALTER VIEW v RENAME COLUMN a TO b",
            "ALTER VIEW v ALTER a SET DEFAULT 1",
            "SELECT * FROM calls TABLESAMPLE SYSTEM (1)",
            "SELECT * FROM ROWS FROM (generate_series(1, 2))",
            "SELECT * FROM calls ORDER BY id USING <")) {
      assertThat(outcome(sql)).as(sql).isEqualTo("0A000");
    }
    assertThat(outcome("SELECT a.* FORM calls a")).isEqualTo("42601");
  }

  @Test
  void anUpsertThatNeedsItsRowsOneByOneIsNotCalledADuplicate() throws Exception {
    run("CREATE TEMPORARY TABLE berths (no int UNIQUE, tons int)");
    run("CREATE UNIQUE INDEX ON berths (no) NULLS NOT DISTINCT WHERE tons > 0");
    run("INSERT INTO berths VALUES (1, 0), (2, 0), (NULL, 1)");
    run("INSERT INTO berths VALUES (1, 0) ON CONFLICT (no) DO UPDATE SET no = berths.no + 100");

    assertThat(
            outcome(
                "INSERT INTO berths VALUES (2, 0), (2, 0) ON CONFLICT (no) DO UPDATE SET no = berths.no + 100"))
        .isEqualTo("0A000");
    assertThat(
            outcome(
                "INSERT INTO berths VALUES (NULL, 2) ON CONFLICT (no) WHERE tons > 0 DO UPDATE SET tons = excluded.tons"))
        .isEqualTo("0A000");
    assertThat(outcome("SELECT sum(no), sum(tons) FROM berths")).isEqualTo("103|1");
  }

  @Test
  void aQueryOfTheCatalogsFollowsTheRulesOfAJob() {
    run("CREATE TABLE a (x int); CREATE TABLE b (y int, z int)");
    String columns = " FROM information_schema.columns WHERE table_name IN ('a', 'b')";
    assertThat(outcome("SELECT table_name, count(*)" + columns)).isEqualTo("42803");
    assertThat(outcome("SELECT table_name" + columns + " GROUP BY upper(table_name)"))
        .isEqualTo("42803");
    assertThat(
            outcome("SELECT count(*)" + columns + " GROUP BY table_schema HAVING table_name = 'a'"))
        .isEqualTo("42803");
    assertThat(outcome("SELECT upper(table_name), count(*)" + columns + " GROUP BY 1 ORDER BY 1"))
        .isEqualTo("A|1, B|2");
    assertThat(outcome("SELECT relname FROM pg_class WHERE relname = 'a' GROUP BY oid"))
        .isEqualTo("a");
    assertThat(outcome("SELECT 0.1::real = 0.1, 0.1::real IN (0.1, 0.2) FROM pg_class LIMIT 1"))
        .isEqualTo("f|t");
    assertThat(outcome("SELECT json_build_object('a', NULL)")).isEqualTo("{\"a\" : null}");
  }

  private void run(String sql) {
    assertThat(outcome(sql)).as(sql).isEmpty();
  }

  /** The rows, or the SQLSTATE. */
  private String outcome(String sql) {
    try (Statement statement = connection.createStatement()) {
      StringJoiner rows = new StringJoiner(", ");
      for (boolean hasRows = statement.execute(sql); hasRows && statement.getResultSet().next(); ) {
        ResultSet result = statement.getResultSet();
        StringJoiner row = new StringJoiner("|");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
      return rows.toString();
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private String copy(String sql, String lines) {
    try {
      connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(lines));
      return "";
    } catch (SQLException e) {
      return e.getSQLState();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
