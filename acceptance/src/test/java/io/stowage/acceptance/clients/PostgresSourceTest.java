package io.stowage.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.stowage.acceptance.cluster.MultiProcessTestCluster;
import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Stowage reads PostgreSQL with {@code read_postgres}, and PostgreSQL reads Stowage with
 * postgres_fdw.
 */
final class PostgresSourceTest {
  @AutoClose
  private static final MultiProcessTestCluster CLUSTER =
      new MultiProcessTestCluster("--catalogs", "1", "--workers", "2");

  @AutoClose private static @Nullable PostgresServer postgres;

  private static final int ACCOUNTS = 120_000;

  @BeforeAll
  static void createSource() throws Exception {
    postgres = new PostgresServer(PostgresServer.requirePrograms());
    URI url = postgres.url();
    List<String> login = Splitter.on(':').splitToList(url.getUserInfo());
    CLUSTER.execute(
        "CREATE LOCATION ops 'postgresql://127.0.0.1:%d/postgres' WITH (user '%s', password '%s')"
            .formatted(url.getPort(), login.getFirst(), login.getLast()));
    there(
        """
        CREATE TABLE accounts AS SELECT i AS id, 100::bigint AS balance, repeat('x', 100) AS note FROM generate_series(1, %d) i;
        CREATE INDEX ON accounts (id);
        CREATE TABLE bank AS SELECT 0::bigint AS balance;
        CREATE TYPE mood AS ENUM ('sad', 'ok');
        CREATE DOMAIN amount AS numeric(6, 2);
        CREATE DOMAIN weight AS amount;
        CREATE TABLE "Odd One" (
          i int, "a ""b" text COLLATE "und-x-icu", c char(3), v varchar(5), n numeric, w weight, f float8, d date, t timestamptz, b bool,
          u uuid, y bytea, j jsonb, s interval, a int[], m mood, ip inet, z timetz, bits bit(2), o oid, q "char") PARTITION BY LIST (b);
        CREATE TABLE yes PARTITION OF "Odd One" FOR VALUES IN (true);
        CREATE TABLE other PARTITION OF "Odd One" DEFAULT;
        INSERT INTO "Odd One"
        SELECT nullif(i, 3), (ARRAY['a', 'B', E'\\\\.', E'it''s\\t\\n', 'é', NULL])[1 + i %% 6], 'a', 'a' || repeat(' ', i %% 2), i / 8.0, i / 3.0, i / 7.0,
               date '2020-01-01' + i, timestamptz '2020-01-01 00:00+00' + i * interval '1 hour', nullif(i %% 3, 2) = 1,
               md5(i::text)::uuid, '\\x00ff', '{"k": [1]}', '1 mon -2 hours', ARRAY[i, NULL],
               (ARRAY['sad', 'ok'])[1 + i %% 2]::mood, '10.0.0.1', '10:00+02', '10', 7, 'r'
        FROM generate_series(0, 23) i"""
            .formatted(ACCOUNTS));
  }

  private static Connection source() throws SQLException {
    return Objects.requireNonNull(postgres).connect("prepareThreshold=0");
  }

  private static void there(String sql) throws SQLException {
    try (Connection connection = source();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static List<String> rowsThere(String query) throws SQLException {
    try (Connection connection = source()) {
      return MultiProcessTestCluster.rows(connection, query);
    }
  }

  @Test
  void everyValueIsThatOfTheSource() throws SQLException {
    assertThat(CLUSTER.rows("SELECT * FROM read_postgres('ops', '\"Odd One\"')"))
        .containsExactlyInAnyOrderElementsOf(rowsThere("TABLE \"Odd One\""));
  }

  /** {@code -Dconditions=N} tries more, from {@code -Dseed}. */
  @Test
  void randomConditionsKeepTheRowsThatTheyKeepInATable() throws SQLException {
    CLUSTER.execute(
        "CREATE TABLE whole AS SELECT * FROM read_postgres('ops', 'public.\"Odd One\"')");
    List<List<String>> columns =
        List.of(
            List.of("i", "5", "-1", "5000000000", "2.5"),
            List.of("\"a \"\"b\"", "'a'", "'B'", "'\\.'", "'é'", "'it''s'"),
            List.of("c", "'a'", "'a  '"),
            List.of("v", "'a'", "'a '", "'a'::char(2)"),
            List.of("n", "0.5", "'NaN'", "1"),
            List.of("w", "0.333", "1"),
            List.of("f", "1", "0.2"),
            List.of("d", "'2020-01-05'", "timestamp '2020-01-05 10:00'"),
            List.of("t", "'2020-01-01 05:00+02'"),
            List.of("b", "true", "false"),
            List.of("u", "'c4ca4238-a0b9-2382-0dcc-509a6f75849b'"),
            List.of("m", "'ok'", "'none'"));
    List<String> tests =
        List.of(
            "%s = %s",
            "%s <> %s",
            "%s < %s",
            "%s >= %s",
            "%s IN (%s, %s)",
            "%s IN (%s, NULL)",
            "%s IS NULL",
            "%s IS NOT NULL");
    Random dice = new Random(Long.getLong("seed", 0));
    Supplier<String> condition =
        () -> {
          List<String> column = columns.get(dice.nextInt(columns.size()));
          Supplier<String> value = () -> column.get(dice.nextInt(1, column.size()));
          return tests
              .get(dice.nextInt(tests.size()))
              .formatted(column.getFirst(), value.get(), value.get());
        };
    for (int round = 0; round < Integer.getInteger("conditions", 25); round++) {
      String query =
          "SELECT u FROM %s WHERE "
              + condition.get()
              + (dice.nextBoolean() ? "" : " AND " + condition.get())
              + " ORDER BY u";
      assertThat(CLUSTER.rows(query.formatted("read_postgres('ops', '\"Odd One\"')")))
          .as(query)
          .isEqualTo(CLUSTER.rows(query.formatted("whole")));
    }
  }

  @Test
  void tablesThatAreBeingChangedAreReadAsOfOneMoment() throws Exception {
    AtomicBoolean isOver = new AtomicBoolean();
    try (ExecutorService threads = Executors.newSingleThreadExecutor();
        Connection writer = source();
        Statement statement = writer.createStatement()) {
      Future<Integer> transfers =
          threads.submit(
              () -> {
                int done = 0;
                for (; !isOver.get(); done++) {
                  statement.execute(
                      "UPDATE accounts SET balance = balance - 1 WHERE id = %d; UPDATE bank SET balance = balance + 1"
                          .formatted(1 + done * 7919L % ACCOUNTS));
                }
                return done;
              });
      try {
        for (int round = 0; round < 3; round++) {
          assertThat(
                  CLUSTER.rows(
                      "SELECT count(*), count(DISTINCT id), sum(balance) + (SELECT balance FROM read_postgres('ops', 'bank')) FROM read_postgres('ops', 'accounts')"))
              .containsExactly("%d|%d|%d".formatted(ACCOUNTS, ACCOUNTS, 100L * ACCOUNTS));
        }
      } finally {
        isOver.set(true);
      }
      assertThat(transfers.get()).isPositive();
    }
  }

  @Test
  void aCompositeIsReadOnlyAsTheTextThatIsAskedFor() throws SQLException {
    there(
        """
        CREATE TYPE pair AS (a int, b int);
        CREATE DOMAIN couple AS pair;
        CREATE TABLE pairs AS SELECT 1 AS id, ROW(NULL, NULL)::pair AS p, ROW(1, 2)::couple AS c""");
    for (String column : List.of("p", "c")) {
      assertThatThrownBy(
              () ->
                  CLUSTER.rows(
                      "SELECT id FROM read_postgres('ops', 'pairs') WHERE %s IS NULL"
                          .formatted(column)))
          .hasMessageContaining("types => '\"%s\" TEXT'", column);
    }
    assertThat(
            CLUSTER.rows("SELECT id, p FROM read_postgres('ops', 'pairs', types => '\"p\" TEXT')"))
        .containsExactly("1|(,)");
  }

  @Test
  void aSourceThatFailsPublishesNothing() throws SQLException {
    there(
        """
        CREATE VIEW dying AS SELECT id, CASE WHEN id = 100000 THEN pg_terminate_backend(pg_backend_pid()) END AS ended FROM accounts;
        CREATE VIEW failing AS SELECT id, 1 / (id - 100000) AS n FROM accounts;
        CREATE TABLE endless AS SELECT date 'infinity' AS d""");
    for (String source : List.of("dying", "failing", "endless", "missing")) {
      assertThatThrownBy(
              () ->
                  CLUSTER.execute(
                      "CREATE TABLE half AS SELECT * FROM read_postgres('ops', '%s')"
                          .formatted(source)))
          .isInstanceOf(SQLException.class)
          .hasMessageNotContaining("internal");
    }
    assertThat(CLUSTER.rows("SELECT name FROM system.tables WHERE name = 'half'")).isEmpty();
    assertThat(CLUSTER.rows("SELECT * FROM read_postgres('ops', 'endless', types => 'd TEXT')"))
        .containsExactly("infinity");
    // The source never computes the failing row, or the failing column.
    assertThat(CLUSTER.rows("SELECT n FROM read_postgres('ops', 'failing') WHERE id = 99999"))
        .containsExactly("-1");
    assertThat(CLUSTER.rows("SELECT count(*) FROM read_postgres('ops', 'failing')"))
        .containsExactly(Integer.toString(ACCOUNTS));
    // No job has left its lock behind.
    there("SET lock_timeout = '20s'; DROP VIEW dying, failing; DROP TABLE endless");
  }

  @Test
  void aViewThatCallsFunctionsIsReadToItsEndEvenBelowALimit() throws SQLException {
    there(
        """
        CREATE FUNCTION inverse(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1 / $1; END';
        CREATE VIEW late AS SELECT i, inverse(i - 200000) FROM generate_series(1, 200000) i""");
    assertThatThrownBy(() -> CLUSTER.rows("SELECT * FROM read_postgres('ops', 'late') LIMIT 1"))
        .hasMessageContaining("division by zero");
    assertThat(CLUSTER.rows("SELECT i FROM read_postgres('ops', 'late') LIMIT 1"))
        .containsExactly("1");
  }

  @Test
  void aCallIsReadOnceHoweverOftenItsRowsAreUsed() throws SQLException {
    there(
        "CREATE VIEW readers AS SELECT i AS id, pg_backend_pid() AS pid FROM generate_series(1, 3) i");
    assertThat(
            CLUSTER.rows(
                """
                WITH s AS (SELECT * FROM read_postgres('ops', 'readers', connections => 1))
                SELECT count(*), count(DISTINCT pid)
                FROM (SELECT pid FROM s WHERE id = 1 UNION ALL SELECT pid FROM s WHERE id = 2 UNION ALL SELECT pid FROM s WHERE id = 3) u"""))
        .containsExactly("3|1");
    assertThat(
            CLUSTER.rows(
                "SELECT bool_and(pid = top) FROM (SELECT pid, max(pid) OVER () AS top FROM read_postgres('ops', 'readers')) w"))
        .containsExactly("t");
  }

  @Test
  void thePasswordIsNotShownAndTheLocationNeedsAGrant() throws SQLException {
    assertThatThrownBy(
            () -> CLUSTER.execute("CREATE LOCATION bad 'postgresql://u:TOPSECRET@127.0.0.1/d'"))
        .hasMessageNotContaining("TOPSECRET");
    CLUSTER.execute(
        "CREATE LOCATION wrong 'postgresql://127.0.0.1:%d/postgres' WITH (user 'fuzzer', password 'TOPSECRET')"
            .formatted(Objects.requireNonNull(postgres).url().getPort()));
    assertThatThrownBy(() -> CLUSTER.rows("SELECT * FROM read_postgres('wrong', 'bank')"))
        .hasMessageContaining("password authentication failed")
        .hasMessageNotContaining("TOPSECRET");
    assertThat(
            CLUSTER.rows("SELECT * FROM system.jobs").toString()
                + CLUSTER.rows("SELECT * FROM system.locations"))
        .doesNotContain("TOPSECRET");
    CLUSTER.execute("CREATE USER ann PASSWORD 'secret'");
    try (Connection ann =
        MultiProcessTestCluster.connect(CLUSTER.urls().getFirst(), "ann", "secret")) {
      String query = "SELECT count(*) FROM read_postgres('ops', 'bank')";
      assertThatThrownBy(() -> MultiProcessTestCluster.rows(ann, query))
          .hasMessageContaining("out of reach");
      CLUSTER.execute("GRANT SELECT ON LOCATION ops TO ann");
      assertThat(MultiProcessTestCluster.rows(ann, query)).containsExactly("1");
    }
  }

  @Test
  void postgresFdwReadsOneSnapshotOfOurs() throws SQLException {
    URI url = CLUSTER.urls().getFirst();
    CLUSTER.execute(
        "CREATE TABLE parcels AS SELECT i AS id, 'p' || i AS name FROM generate_series(1, 250) i");
    there(
        """
        CREATE EXTENSION postgres_fdw;
        CREATE SERVER stowage FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '%s', port '%d', dbname 'stowage');
        CREATE USER MAPPING FOR CURRENT_USER SERVER stowage OPTIONS (user 'admin', password '%s');
        IMPORT FOREIGN SCHEMA public LIMIT TO (parcels) FROM SERVER stowage INTO public"""
            .formatted(
                url.getHost(), url.getPort(), url.getUserInfo().substring("admin:".length())));
    try (Connection reader = source()) {
      reader.setAutoCommit(false);
      assertThat(MultiProcessTestCluster.rows(reader, "SELECT * FROM parcels")).hasSize(250);
      CLUSTER.execute("DELETE FROM parcels WHERE id > 100");
      assertThat(MultiProcessTestCluster.rows(reader, "SELECT count(*) FROM parcels WHERE id > 50"))
          .containsExactly("200");
      reader.commit();
      assertThat(MultiProcessTestCluster.rows(reader, "SELECT count(*) FROM parcels"))
          .containsExactly("100");
    }
  }
}
