package io.stowage.coordinator.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.stowage.acceptance.cluster.MultiProcessTestCluster;
import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import io.stowage.columns.vector.Batch;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.external.Location;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Scan;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.storage.external.ExternalSplitReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Changes a real PostgreSQL between an attempt's snapshot and its tasks. It is in this module for
 * the server, and in this package to take those two steps apart.
 */
final class PostgresMomentTest {
  @AutoClose private static @Nullable PostgresServer postgres;

  private final List<PostgresSnapshot> snapshots = new ArrayList<>();
  private PostgresSnapshot snapshot = newSnapshot();

  /** The first column of a table whose snapshot has been taken. */
  private record Load(PostgresExternalTable table, ExternalSource source) {
    Load(PostgresExternalTable table) {
      this(table, table.source());
    }

    List<String> rows() {
      DataType type = table.table().fields().getFirst().type();
      List<String> rows = new ArrayList<>();
      for (ExternalFile part :
          table.files(new Scan("t", List.of(new Column(0, "c", type)), List.of(0), Literal.TRUE))) {
        try (var reader = ExternalSplitReader.open(source, ExternalSplit.whole(part), List.of(0))) {
          for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
            batch
                .toRows(List.of(type))
                .forEach(row -> rows.add(ValueTextFormat.format(type, row.getFirst())));
          }
        }
      }
      return rows;
    }

    void failsFor(String reason) {
      assertThatThrownBy(this::rows)
          .hasMessageContaining(reason)
          .isInstanceOfSatisfying(
              StowageException.class,
              e -> assertThat(e.state()).isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE));
    }
  }

  @BeforeAll
  static void start() throws Exception {
    postgres = new PostgresServer(PostgresServer.requirePrograms());
    there("ALTER SYSTEM SET timezone = 'Asia/Tokyo'");
    there("SELECT pg_reload_conf(); CREATE USER reader PASSWORD 'secret'");
    there("ALTER USER fuzzer SET statement_timeout = '60s'");
  }

  @BeforeEach
  void createTables() throws SQLException {
    there(
        """
        DROP SCHEMA IF EXISTS live, next, former CASCADE; CREATE SCHEMA live; CREATE SCHEMA next;
        CREATE TABLE live.scans (day int) PARTITION BY LIST (day);
        CREATE TABLE live.day1 PARTITION OF live.scans FOR VALUES IN (1); INSERT INTO live.scans VALUES (1);
        CREATE TABLE live.day2 AS SELECT 2 AS day;
        CREATE TABLE next.scans AS SELECT 3 AS day;
        CREATE VIEW live.days AS TABLE live.scans;
        CREATE FUNCTION live.days_now() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM live.scans); END';
        CREATE VIEW live.counted AS SELECT live.days_now();
        GRANT USAGE ON SCHEMA live TO reader""");
  }

  @AfterEach
  void release() {
    snapshots.forEach(PostgresSnapshot::release);
  }

  private PostgresSnapshot newSnapshot() {
    return snapshotAs(
        "fuzzer", Splitter.on(':').splitToList(server().url().getUserInfo()).getLast());
  }

  private PostgresSnapshot snapshotAs(String user, String password) {
    String url = "postgresql://127.0.0.1:%d/postgres".formatted(server().url().getPort());
    snapshots.add(
        new PostgresSnapshot(new Location("ops", url, Map.of("user", user, "password", password))));
    return snapshots.getLast();
  }

  private static PostgresServer server() {
    return Objects.requireNonNull(postgres);
  }

  private static void there(String sql) throws SQLException {
    try (Connection connection = server().connect("");
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static boolean isTrue(String condition) {
    try (Connection connection = server().connect("")) {
      return MultiProcessTestCluster.rows(connection, "SELECT 1 WHERE " + condition).size() == 1;
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void awaitWaiting(int sessions) throws InterruptedException {
    while (!isTrue("(SELECT count(*) FROM pg_locks WHERE NOT granted) = " + sessions)) {
      Thread.sleep(10);
    }
  }

  private PostgresExternalTable plan(String table, Map<String, String> options) {
    return new PostgresExternalTable(
        new ExternalTableName(ExternalTableName.READ_POSTGRES, List.of("ops", table), options),
        snapshot);
  }

  private Load load(String table) {
    snapshot = newSnapshot();
    return new Load(plan(table, Map.of()));
  }

  @Test
  void aPartitionThatComesLaterIsLeftOutOfATableAndFailsAView() throws SQLException {
    Load table = load("live.scans");
    Load view = load("live.days");
    there("ALTER TABLE live.scans ATTACH PARTITION live.day2 FOR VALUES IN (2)");
    assertThat(table.rows()).containsExactly("1");
    view.failsFor("live.day2 has been");
    assertThat(load("live.days").rows()).containsExactly("1", "2");
  }

  @Test
  void soIsAChildThatInherits() throws SQLException {
    there("CREATE VIEW next.days AS TABLE next.scans");
    PostgresExternalTable parent = plan("next.scans", Map.of());
    Load view = new Load(plan("next.days", Map.of()));
    there("ALTER TABLE live.day2 INHERIT next.scans");
    assertThat(new Load(parent).rows()).containsExactly("3");
    view.failsFor("live.day2 has been");
  }

  @Test
  void aNameThatHasPassedToAnotherTableIsNotRead() throws SQLException {
    PostgresExternalTable next = plan("next.scans", Map.of());
    Load live = new Load(plan("live.scans", Map.of()));
    assertThat(new Load(next).rows()).containsExactly("3");
    there("ALTER SCHEMA live RENAME TO former; ALTER SCHEMA next RENAME TO live");
    live.failsFor("has passed to another table");
  }

  @Test
  void aTableThatTakesTheNameBeforeTheSnapshotIsRead() throws SQLException {
    PostgresExternalTable table = plan("live.scans", Map.of());
    there("ALTER SCHEMA live RENAME TO former; ALTER SCHEMA next RENAME TO live");
    Load load = new Load(table);
    assertThat(load.rows()).containsExactly("3");
    there("ALTER SCHEMA live RENAME TO next");
    load.failsFor("does not exist");
  }

  @Test
  void harmlessChangesFailNothing() throws SQLException {
    there("BEGIN; TRUNCATE live.scans; ROLLBACK");
    Load table = load("live.scans");
    Load view = load("live.days");
    there(
        "GRANT SELECT ON ALL TABLES IN SCHEMA live TO reader; GRANT CREATE ON SCHEMA live TO reader; CREATE INDEX ON live.scans (day)");
    Load counted = load("live.counted");
    there("INSERT INTO live.scans VALUES (1); ANALYZE");
    for (Load load : List.of(table, view, counted)) {
      assertThat(load.rows()).containsExactly("1");
    }
  }

  @Test
  void aTaskThatWaitedBehindATruncateFailsOnceTheHolderHasGone() throws Exception {
    Load load = load("next.scans");
    try (Connection writer = server().connect("");
        Statement statement = writer.createStatement()) {
      Thread truncating =
          Thread.ofPlatform()
              .start(
                  () -> {
                    try {
                      statement.execute("TRUNCATE next.scans");
                    } catch (SQLException e) {
                      throw new IllegalStateException(e);
                    }
                  });
      awaitWaiting(1);
      var reading = CompletableFuture.runAsync(() -> load.failsFor("held the snapshot has ended"));
      awaitWaiting(2);
      snapshot.release();
      reading.get();
      truncating.join();
    }
  }

  @Test
  void aTableThatOnlyAFunctionReadsMustNotHaveChanged() throws SQLException {
    for (String change :
        List.of(
            "SAVEPOINT s; TRUNCATE live.scans; RELEASE s; INSERT INTO live.scans VALUES (1)",
            "ALTER TABLE live.scans DETACH PARTITION live.day1",
            "ALTER TABLE live.scans ATTACH PARTITION live.day2 FOR VALUES IN (2)",
            "DROP TABLE live.scans CASCADE; CREATE TABLE live.scans AS SELECT 1 AS day")) {
      try (Connection writer = server().connect("");
          Statement statement = writer.createStatement()) {
        statement.execute("BEGIN; " + change);
        there("SELECT txid_current()");
        Load load = load("live.counted");
        assertThat(((ExternalFileFormat.PostgresRows) load.source().format()).callsFunctions())
            .isTrue();
        statement.execute("COMMIT");
        load.failsFor("since the snapshot");
      }
      snapshot.release();
    }
  }

  @Test
  void theSnapshotWaitsForAMaterializedViewThatIsBeingRefreshed() throws Exception {
    there(
        """
        CREATE MATERIALIZED VIEW live.total AS SELECT count(*) AS n FROM live.scans;
        CREATE VIEW live.unaccounted AS SELECT n - (SELECT count(*) FROM live.scans) FROM live.total""");
    try (Connection writer = server().connect("");
        Statement statement = writer.createStatement()) {
      statement.execute(
          "BEGIN; INSERT INTO live.scans VALUES (1); REFRESH MATERIALIZED VIEW live.total");
      var rows = CompletableFuture.supplyAsync(() -> load("live.unaccounted").rows());
      awaitWaiting(1);
      statement.execute("COMMIT");
      assertThat(rows.get()).containsExactly("0");
    }
  }

  @Test
  void aViewHasTheZoneAndTheOrderOfDatesThatItsUserHasThere() throws SQLException {
    there(
        """
        CREATE VIEW live.local AS SELECT timestamptz '2024-01-01 20:00+00'::timestamp || ' ' || '04/03/2026'::text::date;
        GRANT SELECT ON live.local TO reader""");
    snapshot = snapshotAs("reader", "secret");
    assertThat(new Load(plan("live.local", Map.of())).rows())
        .containsExactly("2024-01-02 05:00:00 2026-04-03");
    there(
        "ALTER USER reader SET timezone = 'Europe/Berlin'; ALTER USER reader SET DateStyle = German");
    snapshot = snapshotAs("reader", "secret");
    assertThat(new Load(plan("live.local", Map.of())).rows())
        .containsExactly("2024-01-01 21:00:00 2026-03-04");
  }

  @Test
  void otherTypesAreReadInTheSessionsZone() throws SQLException {
    for (List<String> cast :
        List.of(
            List.of("timestamp '2024-01-01 12:00'", "TIMESTAMPTZ", "2024-01-01 17:00:00+00"),
            List.of("text '2024-01-01 12:00'", "TIMESTAMPTZ", "2024-01-01 17:00:00+00"),
            List.of("timestamptz '2024-01-02 00:30+00'", "DATE", "2024-01-01"),
            List.of("timestamptz '2024-01-02 00:30+00'", "TIME", "19:30:00"),
            List.of("ARRAY[timestamptz '2024-01-02 00:30+00']", "DATE[]", "{2024-01-01}"),
            List.of(
                "timestamptz '1800-01-01 00:00+00'", "TIMESTAMPTZ", "1800-01-01 00:00:00+00"))) {
      there(
          "DROP TABLE IF EXISTS live.t; CREATE TABLE live.t AS SELECT %s AS c"
              .formatted(cast.getFirst()));
      snapshot = newSnapshot();
      PostgresExternalTable table =
          SqlTimeZone.ofSetting("America/New_York")
              .apply(() -> plan("live.t", Map.of("types", "c " + cast.get(1))));
      assertThat(new Load(table).rows()).as("%s", cast).containsExactly(cast.getLast());
      snapshot.release();
    }
  }

  @Test
  void everyKindOfRelationPassesTheCheck() throws SQLException {
    there(
        """
        CREATE EXTENSION file_fdw; CREATE SERVER files FOREIGN DATA WRAPPER file_fdw;
        CREATE FOREIGN TABLE live.far (day int) SERVER files OPTIONS (program 'echo 1');
        CREATE MATERIALIZED VIEW live."a.b ""?{d}'%s" AS TABLE live.scans;
        CREATE TABLE live.guarded AS VALUES (1), (2); ALTER TABLE live.guarded ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON live.guarded USING (column1 IN (TABLE live.days));
        GRANT SELECT ON ALL TABLES IN SCHEMA live TO reader""");
    snapshot = snapshotAs("reader", "secret");
    for (PostgresExternalTable table :
        List.of("live.far", "live.\"a.b \"\"?{d}'%s\"", "live.guarded").stream()
            .map(name -> plan(name, Map.of()))
            .toList()) {
      assertThat(new Load(table).rows()).containsExactly("1");
    }
    assertThat(load("pg_tables").rows()).contains("live");
    assertThat(load("pg_namespace").rows()).isNotEmpty();
  }

  @Test
  void grantsOnColumnsAreEnough() throws SQLException {
    there(
        "CREATE TABLE live.wide AS SELECT i, repeat('x', 1000) AS secret FROM generate_series(1, 10000) i; GRANT SELECT (i) ON live.wide TO reader");
    snapshot = snapshotAs("reader", "secret");
    assertThat(new Load(plan("live.wide", Map.of())).rows()).hasSize(10_000);
  }

  @Test
  void aCancelledTaskEndsItsQuery() throws SQLException {
    there("CREATE VIEW live.slow AS SELECT day FROM live.scans, pg_sleep(1000)");
    Load load = load("live.slow");
    var guard =
        new RowSizeAndCancellationGuard(
            RowSizeAndCancellationGuard.MAX_ROW_BYTES,
            () -> {
              if (isTrue("EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')")) {
                throw new StowageException(SqlState.QUERY_CANCELED, "no longer wanted");
              }
            });
    assertThatThrownBy(() -> guard.apply(load::rows)).hasMessageContaining("no longer wanted");
    snapshot.release();
    there("SET lock_timeout = '15s'; TRUNCATE live.scans");
  }

  @Test
  void anErrorShowsNoOptionOfTheLocation() {
    snapshot = snapshotAs("reader", "wrong");
    assertThatThrownBy(() -> plan("live.scans", Map.of()))
        .hasMessageContaining("password authentication failed")
        .hasMessageNotContaining("reader")
        .hasNoCause();
  }
}
