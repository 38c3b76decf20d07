package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.stowage.catalog.reply.HistoryPage;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.model.type.DataType;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.pgtype.PgType;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mistakes are undone with one statement, by those who could read the table anyway. */
class TableHistoryTest extends InMemoryClusterTestBase {
  private static final String HASHED = "PARTITIONED BY HASH (k) SORTED BY (k)";
  private static final String ALL = "1000|500500";

  private String version(String table) {
    return client.run("SELECT max(version) FROM system.table_history WHERE name = '" + table + "'");
  }

  private String totals(String source) {
    return client.run("SELECT count(*), sum(k) FROM " + source);
  }

  private String kept() {
    return client.run("SELECT kept_versions FROM system.history_totals");
  }

  private long liveFiles() {
    return cluster.first().call(new CatalogQuery.ListLiveFiles(Optional.empty())).size();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (5000, 1)",
        "DELETE FROM t WHERE v = 3",
        "UPDATE t SET k = k + 1",
        "TRUNCATE t",
        "CREATE OR REPLACE TABLE t AS SELECT 'x' AS other",
        "ALTER TABLE t DROP COLUMN k",
        "ALTER TABLE t ALTER COLUMN k TYPE TEXT",
        "ALTER TABLE t SET PARTITIONED BY HASH (v)",
        "ALTER TABLE t SPLIT PARTITION 0",
        "BEGIN; DELETE FROM t WHERE k < 9; INSERT INTO t VALUES (1, 1); COMMIT",
        "INSERT INTO t SELECT * FROM t; ALTER TABLE t COMPACT",
        "DELETE FROM t WHERE v < 6; DELETE FROM t WHERE v < 8; ALTER TABLE t COMPACT MINOR"
      })
  void anyChangeIsUndoneWithItsLayout(String change) {
    makeT(HASHED);
    String past = " FOR VERSION AS OF " + version("t");
    client.run(change);

    assertThat(totals("t" + past)).isEqualTo(ALL);
    assertThat(rowsInPlace("t" + past)).isEqualTo("1000");
    long files = liveFiles();
    client.run("CREATE TABLE c CLONE t" + past + "; ALTER TABLE t RESTORE" + past);
    assertThat(liveFiles()).isEqualTo(files);
    assertThat(totals("t")).isEqualTo(ALL);
    client.run("DROP TABLE t PURGE");
    assertThat(rowsInPlace("c")).isEqualTo("1000");
    client.run("DROP TABLE c, probe PURGE");
    assertThat(liveFiles()).isZero();
    assertThat(cluster.first().call(new CatalogQuery.CountReplicasByWorker())).isEmpty();
    assertThat(client.run("SELECT kept_versions, kept_bytes FROM system.history_totals"))
        .isEqualTo("0|0");
  }

  @Test
  void oneJobReadsAndWritesSeveralVersions() {
    client.run("CREATE SCHEMA s; SET search_path = s");
    makeT(HASHED);
    String past = "t FOR VERSION AS OF " + version("s.t");
    client.run("DELETE FROM t WHERE v = 3");
    assertThat(
            client.run(
                "INSERT INTO t SELECT old.* FROM %s old LEFT JOIN t USING (k) WHERE t.v IS NULL"
                    .formatted(past)))
        .isEqualTo("INSERT 0 100");
    assertThat(client.run("UPDATE t SET v = o.v FROM %s AS o WHERE o.k = t.k".formatted(past)))
        .isEqualTo("UPDATE 1000");
    assertThat(
            client.run(
                "SELECT row_count, kept_until IS NULL FROM system.table_history ORDER BY version"))
        .isEqualTo("1000|f\n900|f\n1000|f\n1000|t");
    assertThat(client.error("CREATE VIEW w AS SELECT * FROM " + past)).startsWith("0A000");
  }

  @Test
  void aTimeMeansTheTableThatHadTheNameInTheSessionsZone() {
    makeT(HASHED);
    String zone = "SET timezone = 'America/New_York'; ";
    String then = client.run(zone + "SELECT published_at::timestamp FROM system.table_history");
    client.run("RESET timezone; CREATE TABLE fresh AS SELECT 1 AS k");
    client.run(
        "BEGIN; ALTER TABLE t RENAME TO old; ALTER TABLE fresh RENAME TO t; DROP TABLE old; COMMIT");

    String query = "SELECT count(t.k) FROM t FOR TIMESTAMP AS OF '%s'".formatted(then);
    assertThat(client.error(query)).startsWith("42P01").contains("system.table_history");
    assertThat(client.run(zone + query)).isEqualTo("1000");
    client.run("ALTER TABLE t RESTORE FOR TIMESTAMP AS OF '%s'::timestamp".formatted(then));
    assertThat(totals("t")).isEqualTo(ALL);
  }

  @Test
  void aPointMayBeComputed() {
    makeT(HASHED);
    var version = new ParameterValue.Untyped(Optional.of(version("t")));
    var time =
        new ParameterValue.Untyped(
            Optional.of(
                client.run("SELECT published_at + interval '1 hour' FROM system.table_history")));
    client.run("DELETE FROM t WHERE k > 2");

    assertThat(totals("t FOR TIMESTAMP AS OF now() + interval '100 years'")).isEqualTo("2|3");
    assertThat(client.error("SELECT * FROM t FOR TIMESTAMP AS OF now() - interval '100 years'"))
        .startsWith("42P01");
    String join =
        "SELECT count(*) FROM t FOR VERSION AS OF $1 a JOIN t FOR TIMESTAMP AS OF $2::timestamptz - interval '1 hour' b USING (k)";
    assertThat(client.run(join, version, time)).isEqualTo("1000");
    assertThat(
            client
                .session()
                .describe(client.session().parse(join).getFirst(), List.of())
                .parameters())
        .containsExactly(PgType.of(DataType.BIGINT), PgType.of(DataType.TIMESTAMPTZ));
    assertThat(client.error("SELECT * FROM t FOR VERSION AS OF NULL")).startsWith("22023");
    assertThat(client.error("SELECT * FROM t FOR VERSION AS OF 9223372036854775807"))
        .startsWith("22023");
    assertThat(client.error("SELECT * FROM t FOR VERSION AS OF k")).startsWith("42703");
    assertThat(client.error("SELECT * FROM t FOR VERSION AS OF (SELECT min(k) FROM t)"))
        .startsWith("0A000");
    assertThat(client.error("ALTER TABLE t RESTORE FOR VERSION AS OF 1 2")).startsWith("42601");

    assertThat(client.error("SELECT * FROM t FOR VERSION AS OF generate_series(1, 0)"))
        .startsWith("22023");
    assertThat(
            client.error(
                "CREATE FUNCTION f() RETURNS bigint RETURN (SELECT max(k) FROM t FOR TIMESTAMP AS OF now())"))
        .startsWith("0A000");

    client.run("ALTER TABLE t RESTORE FOR VERSION AS OF $1", version);
    assertThat(totals("t")).isEqualTo(ALL);
  }

  @Test
  void aKeyStandsForTheWordsOfAPointAndTheJobKeepsItsValue() {
    makeT(HASHED);
    String insert =
        "SET job_key = 'k'; INSERT INTO t SELECT * FROM t FOR TIMESTAMP AS OF now() + interval '100 years'";
    CompletableFuture<String> job;
    try (InMemoryTestCluster.PausePoint hold = cluster.holdTasks()) {
      job = client.start(insert);
      hold.awaitArrival();
      var stored =
          cluster
              .catalog()
              .call(new CatalogQuery.ReadJob(client.session().latestJobId().orElseThrow()))
              .orElseThrow()
              .submission();
      assertThat(JobSubmissionCodec.requestOf(stored).statement().reads())
          .singleElement()
          .asString()
          .matches("public.t.as of 2.*Z");
    }
    assertThat(job.join()).isEqualTo(client.run(insert));
    assertThat(totals("t")).isEqualTo("2000|1001000");
  }

  @Test
  void aRepeatedJobDoesNotReuseTheRowsOfAnotherPoint() {
    makeT(HASHED);
    String job = "CREATE OR REPLACE TABLE o AS SELECT * FROM t FOR VERSION AS OF $1";
    var whole = new ParameterValue.Untyped(Optional.of(version("t")));
    client.run("SET incremental = always; DELETE FROM t WHERE k > 2");
    client.run(job, whole);
    client.run(job, whole);
    client.run(job, new ParameterValue.Untyped(Optional.of(version("t"))));
    assertThat(totals("o")).isEqualTo("2|3");

    String latest = job.replace("VERSION AS OF $1", "TIMESTAMP AS OF DATE '2200-01-01' + 1");
    client.run("%1$s; %1$s; DELETE FROM t WHERE k = 2; %1$s".formatted(latest));
    assertThat(totals("o")).isEqualTo("1|1");
  }

  @Test
  void aCloneAndItsSourceChangeApart() {
    makeT(HASHED);
    client.run("DELETE FROM t WHERE k > 900; CREATE TABLE c CLONE t");
    client.run("DELETE FROM t WHERE k > 2; DELETE FROM c WHERE k < 900; ALTER TABLE t COMPACT");
    assertThat(totals("t")).isEqualTo("2|3");
    assertThat(totals("c")).isEqualTo("1|900");
    assertThat(client.error("CREATE TABLE c CLONE t")).startsWith("42P07");
    client.run("BEGIN; INSERT INTO t VALUES (3, 3); CREATE OR REPLACE TABLE c CLONE t; COMMIT");
    assertThat(totals("c")).isEqualTo("3|6");
  }

  @Test
  void undropBringsBackGrantsAndOnlyForTheOwner() {

    SessionTestClient admin = cluster.first().connect("admin");
    admin.run(
        "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM PUBLIC; CREATE USER eve PASSWORD 'a long secret'");
    SessionTestClient eve = cluster.first().connect("eve");
    eve.run("SET search_path = public");
    client.run(MAKE_T.formatted(HASHED));
    String past = "t FOR VERSION AS OF " + client.run("SELECT version FROM system.table_history");
    assertThat(eve.error("SELECT * FROM " + past)).startsWith("42501");
    assertThat(eve.error("CREATE TABLE mine CLONE t")).startsWith("42501");
    client.run("GRANT SELECT ON t TO eve; DROP TABLE t");

    assertThat(eve.error("UNDROP TABLE t")).startsWith("42P01");
    assertThat(eve.error("DROP TABLE t PURGE")).startsWith("42P01");
    eve.run("CREATE TABLE t (k BIGINT)");
    assertThat(eve.run("SELECT count(*) FROM system.table_history")).isEqualTo("1");
    assertThat(eve.error("SELECT * FROM " + past)).startsWith("42501");
    assertThat(eve.error("CREATE TABLE mine CLONE " + past)).startsWith("42501");
    assertThat(client.error("UNDROP TABLE t")).startsWith("42P07");
    eve.run("DROP TABLE t");
    client.run("UNDROP TABLE t");
    assertThat(eve.run("SELECT count(*) FROM t JOIN %s o USING (k)".formatted(past)))
        .isEqualTo("1000");
  }

  @Test
  void erasureEndsTheVersionsWithTheRowsAndNamesWhatElseHasThem() {
    makeT(HASHED);
    String past = "t FOR VERSION AS OF " + version("t");
    client.run("CREATE TABLE early CLONE t; CREATE TABLE gone CLONE early; DROP TABLE gone");
    cluster.catalog().call(new ReplicaCatalogCommand.PinBackup(1));
    client.run("DELETE FROM t WHERE k = 7");

    var erased = (StatementReply.Done) client.reply("ALTER TABLE t COMPACT");

    client.run("CREATE TABLE late CLONE t");
    assertThat(client.error("SELECT * FROM " + past)).startsWith("42P01");
    assertThat(erased.tag().notice().orElseThrow()).contains("early (clone)");
    assertThat(client.run("SELECT * FROM system.unerased_copies ORDER BY kind"))
        .isEqualTo("t|backup|the latest\nt|clone|early\nt|dropped table|gone");
  }

  @Test
  void transactionsPurgeAndUndropOnlyWhenTheyCommit() {
    makeT(HASHED);
    client.run("INSERT INTO t VALUES (0, 0); BEGIN; DROP TABLE t PURGE; ROLLBACK; DROP TABLE t");
    assertThat(kept()).isEqualTo("2");
    client.run("BEGIN; UNDROP TABLE t");
    elsewhere().run("UNDROP TABLE t; ALTER TABLE t RENAME TO u");
    assertThat(client.error("COMMIT")).startsWith("40001");
    client.run("DROP TABLE u; BEGIN; UNDROP TABLE u; COMMIT");
    assertThat(totals("u")).isEqualTo("1001|500500");
    client.run("DROP TABLE u; BEGIN; PURGE TABLE u; COMMIT");
    assertThat(liveFiles()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t RENAME name TO full_name",
        "ALTER TABLE t RENAME name TO x; ALTER TABLE t RENAME secret TO name; ALTER TABLE t RENAME x TO secret"
      })
  void viewsFollowTheirColumnsThroughARestoreAndBack(String renames) {
    client.run(
        "CREATE TABLE t AS SELECT 'Ann' AS name, 'hidden' AS secret; CREATE VIEW names AS SELECT name FROM t");
    String before = version("t");
    client.run("UPDATE t SET name = 'Bob'");
    client.run(renames);
    String after = version("t");

    client.run("ALTER TABLE t RESTORE FOR VERSION AS OF " + before);
    assertThat(client.run("TABLE names")).isEqualTo("Ann");
    client.run("ALTER TABLE t RESTORE FOR VERSION AS OF " + after);
    assertThat(client.run("TABLE names")).isEqualTo("Bob");
  }

  @Test
  void theListedHistoryIsOfTheSameMomentAsTheRowsBesideIt() {
    makeT(HASHED);
    SessionTestClient other = elsewhere();
    cluster.first().interceptor =
        (request, call) -> {
          Object reply = call.get();
          if (reply instanceof HistoryPage) {
            other.run("INSERT INTO t SELECT max(k) + 1, 0 FROM t");
          }
          return reply;
        };

    assertThat(
            client.run(
                "SELECT (SELECT count(DISTINCT k) FROM t), row_count FROM system.table_history WHERE name = 't' AND ended_at IS NULL"))
        .matches("(\\d+)\\|\\1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t PURGE",
        "DROP TABLE t / PURGE TABLE s.t",
        "ALTER TABLE t SET RETENTION '0' / ALTER TABLE t RENAME TO u"
      })
  void aPointMeansNoNamesakeOfATableWhoseHistoryHasEnded(String messages) {
    client.run("CREATE TABLE t AS SELECT 'public' AS a; CREATE SCHEMA s");
    client.run("CREATE TABLE s.t AS SELECT 'hers' AS a; SET search_path = s, public");
    String then = client.run("SELECT max(published_at) FROM system.table_history");
    cluster.advanceClock(Duration.ofSeconds(1));
    Splitter.on(" / ").split(messages).forEach(client::run);

    assertThat(client.error("SELECT * FROM t FOR TIMESTAMP AS OF '" + then + "'"))
        .startsWith("42P01");
    assertThat(client.run("SELECT * FROM t FOR TIMESTAMP AS OF '2200-01-01'")).isEqualTo("public");
  }

  @Test
  void aViewOfALaterColumnDoesNotShowItsRestoredNamesake() {
    client.run("CREATE TABLE t AS SELECT 1 AS k, 'hidden' AS b");
    String restore = "ALTER TABLE t RESTORE FOR VERSION AS OF " + version("t");
    client.run("ALTER TABLE t DROP b; ALTER TABLE t ADD b TEXT; CREATE VIEW v AS SELECT b FROM t");

    client.run(restore);
    assertThat(client.error("TABLE v")).startsWith("42703");

    client.run("CREATE OR REPLACE VIEW v AS SELECT b FROM t");
    client.run(restore);
    assertThat(client.run("TABLE v")).isEqualTo("hidden");
  }

  @Test
  void aPointMeansNoNamesakeOfAPurgedTableWhosePredecessorIsKept() {
    client.run(
        "CREATE TABLE t AS SELECT 'public' AS a; CREATE SCHEMA s; SET search_path = s, public");
    client.run("CREATE TABLE s.t AS SELECT 'first' AS a");
    client.run("DROP TABLE s.t");
    client.run("CREATE TABLE s.t AS SELECT 'second' AS a");
    String then = client.run("SELECT max(published_at) FROM system.table_history");
    cluster.advanceClock(Duration.ofSeconds(1));
    client.run("DROP TABLE s.t PURGE");

    assertThat(client.error("SELECT * FROM t FOR TIMESTAMP AS OF '" + then + "'"))
        .startsWith("42P01");
  }

  @Test
  void aPointBeforeAMoveUpThePathTakesTheFormerSchemasName() {
    client.run("CREATE TABLE t AS SELECT 1 AS k; CREATE SCHEMA s; SET search_path = s, public");
    String then =
        "t FOR TIMESTAMP AS OF '%s'"
            .formatted(client.run("SELECT max(published_at) FROM system.table_history"));
    cluster.advanceClock(Duration.ofSeconds(1));
    client.run("ALTER TABLE t SET SCHEMA s");

    assertThat(client.error("SELECT * FROM " + then))
        .startsWith("42P01")
        .contains("write that schema");
    assertThat(client.run("SELECT * FROM public." + then)).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"k, b", "k"})
  void aReplacementDoesNotMakeALaterColumnItsDroppedNamesake(String columns) {
    client.run("CREATE TABLE t AS SELECT 1 AS k, 'hidden' AS b");
    String first = version("t");
    client.run(
        "ALTER TABLE t DROP b; ALTER TABLE t ADD b TEXT DEFAULT 'open'; CREATE VIEW v AS SELECT b FROM t");
    String second = version("t");
    client.run("CREATE OR REPLACE TABLE t AS SELECT " + columns + " FROM t");

    client.run("ALTER TABLE t RESTORE FOR VERSION AS OF " + first);
    assertThat(client.error("TABLE v")).startsWith("42703");
    client.run("ALTER TABLE t RESTORE FOR VERSION AS OF " + second);
    assertThat(client.run("TABLE v")).isEqualTo("open");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RESTORE FOR VERSION AS OF %s", "RENAME pay TO b", "ADD b TEXT"})
  void aColumnThatARestoreRemovesEndsUntilItIsRestored(String namesake) {
    client.run("CREATE TABLE t AS SELECT 1 AS k, 'hidden' AS pay");
    String without = "ALTER TABLE t RESTORE FOR VERSION AS OF " + version("t");
    client.run("ALTER TABLE t ADD b TEXT DEFAULT 'hidden'");
    String hidden = version("t");
    client.run(without);
    client.run("ALTER TABLE t ADD b TEXT DEFAULT 'open'; CREATE VIEW v AS SELECT b FROM t");
    client.run("CREATE VIEW keys AS SELECT k FROM t");
    String open = version("t");

    client.run(without);
    client.run("ALTER TABLE t " + namesake.replace("%s", hidden));

    assertThat(client.error("TABLE v")).startsWith("42703");
    assertThat(client.run("TABLE keys")).isEqualTo("1");
    client.run("ALTER TABLE t RESTORE FOR VERSION AS OF " + open);
    assertThat(client.run("TABLE v")).isEqualTo("open");
  }

  @Test
  void anEarlierVersionWithoutDataDiffersFromAnEmptyOne() {
    client.run("CREATE MATERIALIZED VIEW m AS SELECT 1 AS k WHERE false WITH NO DATA");
    String unpopulated = "m FOR VERSION AS OF " + version("m");
    client.run("REFRESH MATERIALIZED VIEW m");
    String empty = "m FOR VERSION AS OF " + version("m");

    for (String next :
        List.of("REFRESH MATERIALIZED VIEW m WITH NO DATA", "DROP MATERIALIZED VIEW m")) {
      client.run(next);
      assertThat(client.error("SELECT * FROM " + unpopulated)).startsWith("55000");
      assertThat(client.error("CREATE TABLE c CLONE " + unpopulated)).startsWith("55000");
      assertThat(client.run("SELECT count(*) FROM " + empty)).isEqualTo("0");
    }
  }

  @Test
  void aMaterializedViewWithoutDataIsNotTakenForEmpty() {
    client.run("CREATE MATERIALIZED VIEW m AS SELECT 1 AS k WITH NO DATA");
    assertThat(client.error("CREATE TABLE c CLONE m")).startsWith("55000");
    assertThat(client.error("SELECT * FROM m FOR VERSION AS OF " + version("m")))
        .startsWith("55000");
  }

  @Test
  void aPointMeansTheTableThatWasFirstOnThePathThen() {
    client.run("CREATE TABLE t AS SELECT 'public' AS a; CREATE SCHEMA s");
    client.run("CREATE TABLE s.t AS SELECT 'hers' AS a; SET search_path = s, public");
    String then =
        "t FOR TIMESTAMP AS OF '%s'"
            .formatted(client.run("SELECT max(published_at) FROM system.table_history"));
    client.run("DROP TABLE t");

    assertThat(client.run("SELECT * FROM %s old, public.%1$s other, t".formatted(then)))
        .isEqualTo("hers|public|public");
    assertThat(client.run("CREATE TABLE c CLONE " + then + "; TABLE c")).isEqualTo("hers");
    assertThat(client.run("SELECT * FROM t FOR TIMESTAMP AS OF '2200-01-01'")).isEqualTo("public");
  }
}
