package io.stowage.acceptance.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import io.stowage.gateway.console.WebConsoleServer;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each kind of statement has the same reply and effect through the job API as through SQL. */
final class JobApiAgreesWithSqlTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  private static final List<String> STATEMENTS =
      """
    CREATE TABLE a (k int, v int) PARTITIONED BY HASH (k)
    CREATE TABLE b PARTITIONED BY RANGE (k) PARTITIONS 2 AS SELECT i AS k FROM generate_series(1, 99) g(i)
    CREATE TABLE days (k int) SUBPARTITIONED BY (k)
    INSERT INTO a VALUES (1, 1), (2, 2), (3, 3)
    ALTER TABLE days REPLACE SUBPARTITION (1) AS SELECT 1
    UPDATE a SET v = 7 WHERE k = 1
    DELETE FROM a WHERE k = 2
    MERGE INTO a USING b ON a.k = b.k WHEN NOT MATCHED AND b.k < 6 THEN INSERT VALUES (b.k, 0)
    EXPLAIN ANALYZE INSERT INTO a VALUES (8, 8)
    SELECT count(*) FROM a
    CREATE UNIQUE INDEX i ON a (k)
    CREATE UNIQUE INDEX h ON b (k)
    ALTER INDEX h RENAME TO j
    INSERT INTO a VALUES (1, 9) ON CONFLICT (k) DO UPDATE SET v = excluded.v
    DROP INDEX i, j
    ALTER TABLE a ADD COLUMN w text DEFAULT 'w'
    ALTER TABLE a ADD LAYOUT by_v PARTITIONED BY HASH (v)
    ALTER TABLE a REFRESH LAYOUT by_v
    ALTER TABLE a DROP LAYOUT by_v
    ALTER TABLE a SET PARTITIONED BY HASH (v)
    ALTER TABLE a REGROUP
    ALTER TABLE b SPLIT PARTITION 0
    ALTER TABLE b SPLIT LARGE PARTITIONS TARGET 10 ROWS
    ALTER TABLE a COMPACT
    CREATE VIEW v AS SELECT k FROM a
    CREATE MATERIALIZED VIEW m AS TABLE v
    CREATE SCHEMA s
    CREATE FUNCTION s.f() RETURNS bigint RETURN (SELECT count(*) FROM b)
    CREATE TABLE s.d AS SELECT s.f() AS n
    ALTER TABLE s.d ALTER n TYPE text
    ALTER TABLE s.d ADD CONSTRAINT one UNIQUE (n)
    ALTER TABLE s.d RENAME TO e
    DROP SCHEMA s CASCADE
    ALTER TABLE days DROP SUBPARTITION (1)
    CREATE TABLE c CLONE a
    CREATE LOCATION lake '@' WITH (catalog 'jdbc', catalog_uri 'jdbc:sqlite:@/lake.db')
    COPY a TO '@/a.parquet'
    COPY c FROM '@/a.parquet' (FORMAT parquet)
    CREATE TABLE lake.n.t AS SELECT * FROM read_parquet('@/a.parquet')
    INSERT INTO lake.n.t TABLE a
    CREATE TABLE from_lake AS SELECT * FROM lake.n.t
    TRUNCATE a, missing
    TRUNCATE a, b
    REFRESH MATERIALIZED VIEW m
    CREATE USER eve
    GRANT SELECT ON a, b TO eve
    REVOKE SELECT ON ALL TABLES IN SCHEMA public FROM eve
    DROP USER eve
    DROP TABLE c
    UNDROP TABLE c
    TRUNCATE c
    DROP TABLE b, c
    """
          .lines()
          .toList();

  /** These need a session. */
  private static final String OTHER_KINDS =
      "Begin Commit Rollback Savepoint SetSetting ResetSetting ShowSetting OnConnection Empty CopyIn CopyOut CreateTableFrom CallNight";

  @AutoClose private final CommandTestbed bySql = new CommandTestbed();
  @AutoClose private final CommandTestbed byApi = new CommandTestbed();
  @AutoClose private final WebConsoleServer server = byApi.serveHttp();
  @AutoClose private final HttpClient http = HttpClient.newHttpClient();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachStatementHasTheSameEffect(boolean isKeyed, @TempDir Path sqlLake, @TempDir Path apiLake)
      throws Exception {
    Set<String> kinds = new HashSet<>(Splitter.on(' ').splitToList(OTHER_KINDS));
    for (String sql : STATEMENTS) {
      String key = isKeyed ? "k" + STATEMENTS.indexOf(sql) : "";
      String expected = sql.contains("missing") ? "42P01" : "";
      assertThat(errorBySql(sql.replace("@", sqlLake.toRealPath().toString()), key))
          .as(sql)
          .isEqualTo(expected);
      assertThat(errorByApi(sql.replace("@", apiLake.toRealPath().toString()), key))
          .as(sql)
          .isEqualTo(expected);
      assertThat(contentsOf(byApi)).as(sql).isEqualTo(contentsOf(bySql));
      kinds.add(StatementParser.parseOne(sql.replace("@", "/lake")).getClass().getSimpleName());
    }
    assertThat(kinds).containsAll(kindsOf(SqlStatement.class).toList());
  }

  private static Stream<String> kindsOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(JobApiAgreesWithSqlTest::kindsOf)
        : Stream.of(type.getSimpleName());
  }

  private String errorBySql(String sql, String key) {
    try {
      bySql.execute("SET job_key = '%s'; %s".formatted(key, sql));
      return "";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private String errorByApi(String sql, String key) throws Exception {
    var job = JSON.createObjectNode().put("sql", sql);
    if (!key.isEmpty()) {
      job.putObject("settings").put("job_key", key);
    }
    String login =
        Base64.getEncoder().encodeToString(("admin:" + CommandTestbed.PASSWORD).getBytes(UTF_8));
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:%d/api/jobs?wait=30".formatted(server.port())))
            .header("Authorization", "Basic " + login)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(job.toString()))
            .build();
    var answer = JSON.readTree(http.send(request, HttpResponse.BodyHandlers.ofString()).body());
    assertThat(answer.at("/state").asText()).as("%s", answer).isIn("done", "ready", "failed");
    return answer.at("/error/code").asText();
  }

  private static List<String> contentsOf(CommandTestbed cluster) throws SQLException {
    List<String> queries =
        new ArrayList<>(
            List.of(
                "SELECT indexname FROM pg_indexes",
                "SELECT usename FROM pg_user",
                "SELECT to_json(g) FROM system.grants g",
                "SELECT name || layout FROM system.tables"));
    List<String> contents = new ArrayList<>();
    try (Connection connection = cluster.connect()) {
      CommandTestbed.column(
              connection, "SELECT name FROM system.tables UNION SELECT name FROM system.views")
          .forEach(name -> queries.add("SELECT to_json(r) FROM %s r".formatted(name)));
      for (String query : queries) {
        contents.add(query + CommandTestbed.column(connection, query));
      }
    }
    return contents;
  }
}
