package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kept versions follow a table's final owner, grants, retention and erasure, by any route. */
class HistoryFollowsTableTest extends InMemoryClusterTestBase {
  private static final String DAYS_KEPT =
      "SELECT DISTINCT extract(day FROM kept_until - ended_at) FROM system.table_history WHERE ended_at IS NOT NULL";
  private static final String LARGE =
      "SELECT g AS k, md5(g::text) AS v FROM generate_series(1, 5000) g";
  private static final String RETAIN = "ALTER TABLE t SET RETENTION '30 days'";

  private SessionTestClient admin;
  private SessionTestClient eve;
  private String first;

  @BeforeEach
  void makeTable() {
    admin = cluster.first().connect("admin");
    admin.run("REVOKE ALL ON ALL TABLES FROM PUBLIC; CREATE USER eve");
    eve = cluster.first().connect("eve");
    eve.run("SET search_path = public");
    makeT("");
    client.run("GRANT SELECT ON t TO eve");
    first = asOfNow();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s; DROP TABLE t",
        "ALTER TABLE t SET RETENTION '0' / %s; DROP TABLE IF EXISTS t, other",
        "DROP TABLE t / UNDROP TABLE t; %s",
        "DROP TABLE t / UNDROP TABLE t; %s; DROP TABLE t"
      })
  void aRetentionHoldsBesideADropOrAnUndrop(String messages) {
    send(client, messages.formatted(RETAIN));
    assertThat(client.run(DAYS_KEPT)).isEqualTo("30");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s; DROP TABLE t / UNDROP TABLE t",
        "DROP TABLE t / UNDROP TABLE t; %s",
        "DROP TABLE t / UNDROP TABLE t; %s; DROP TABLE t / UNDROP TABLE t"
      })
  void anErasureBesideADropOrAnUndropTakesOnlyItsOwnRows(String messages) {
    send(client, messages.formatted("DELETE FROM t WHERE k = 1; ALTER TABLE t COMPACT"));
    assertThat(client.run("SELECT count(*), min(k) FROM t")).isEqualTo("999|2");
    assertThat(client.error("SELECT * FROM t" + first)).startsWith("42P01");
    send(
        client,
        "BEGIN; DELETE FROM t WHERE k = 2; ALTER TABLE t COMPACT; DROP TABLE t; ROLLBACK / DROP TABLE t PURGE");
    InMemoryTestCluster.eventually(
        () -> cluster.first().call(new CatalogQuery.ListLiveFiles(Optional.empty())).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t / UNDROP TABLE t",
        "DELETE FROM t WHERE k > 0 / ALTER TABLE t RESTORE%s"
      })
  void aMistakeDuringAnErasureCanBeUndoneAndItsVersionIsNamed(String messages) {
    SessionTestClient other = elsewhere();
    client.run("DELETE FROM t WHERE k = 1");
    other.run("BEGIN; DELETE FROM t WHERE k = 2");
    client.run("ALTER TABLE t COMPACT");
    other.run("COMMIT");

    send(client, messages.formatted(asOfNow()));

    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("998");
    assertThat(client.error("SELECT * FROM t" + first)).startsWith("42P01");
    assertThat(client.run("SELECT DISTINCT kind FROM system.unerased_copies"))
        .isEqualTo("kept version");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE SELECT ON t FROM eve; DROP TABLE t",
        "DROP TABLE t / REVOKE ALL ON ALL TABLES FROM eve",
        "DROP TABLE t; REVOKE ALL ON ALL TABLES FROM eve",
        "REVOKE SELECT ON t FROM eve / GRANT SELECT ON t TO eve; DELETE FROM t WHERE k = 1; DROP TABLE t",
        "DELETE FROM t WHERE k = 1; REVOKE ALL ON ALL TABLES FROM eve / DROP TABLE t",
        RETAIN + "; DROP TABLE t; REVOKE ALL ON ALL TABLES FROM eve",
        "DROP TABLE t / UNDROP TABLE t; REVOKE ALL ON ALL TABLES FROM eve / DROP TABLE t",
        "DROP TABLE t / UNDROP TABLE t; DROP TABLE t; REVOKE ALL ON ALL TABLES FROM eve",
        "DROP TABLE t / UNDROP TABLE t; REVOKE SELECT ON t FROM eve; DROP TABLE t"
      })
  void undropUndoesNoRevoke(String messages) {
    send(admin, messages + " / UNDROP TABLE t");
    assertThat(eve.error("TABLE t")).startsWith("42501");
  }

  @Test
  void aRevokeOnASchemasTablesReachesDroppedOnesWhenItCommits() {
    String revoke =
        "DROP TABLE s.t / BEGIN; REVOKE ALL ON ALL TABLES IN SCHEMA s FROM eve; %s / UNDROP TABLE s.t";
    send(admin, "CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO eve; ALTER TABLE t SET SCHEMA s");
    send(admin, revoke.formatted("ROLLBACK"));
    assertThat(eve.run("SELECT count(*) FROM s.t")).isEqualTo("1000");
    send(admin, revoke.formatted("COMMIT"));
    assertThat(eve.error("TABLE s.t")).startsWith("42501");
  }

  @Test
  void aDroppedTableIsOpenToItsVeryLastOwner() {
    send(admin, "ALTER TABLE t OWNER TO eve; DROP TABLE t");
    assertThat(client.error("SELECT * FROM t" + first)).startsWith("42501");
    assertThat(eve.run("SELECT count(*) FROM t" + first)).isEqualTo("1000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UNDROP", "PURGE"})
  void aTransactionFailsIfItsDroppedTableHasChanged(String verb) {
    send(client, "DROP TABLE t / BEGIN; " + verb + " TABLE t");
    send(admin, "UNDROP TABLE t / INSERT INTO t VALUES (0, 0) / DROP TABLE t");
    assertThat(client.error("COMMIT")).startsWith("40001");
    assertThat(client.run("UNDROP TABLE t; SELECT count(*) FROM t")).isEqualTo("1001");
  }

  @Test
  void anOpenPurgeSparesATableThatHasAnotherOwnerAndNameByNow() {
    send(client, "DROP TABLE t / BEGIN; PURGE TABLE t");
    send(
        admin,
        "CREATE SCHEMA s / UNDROP TABLE t / ALTER TABLE t OWNER TO admin / ALTER TABLE t SET SCHEMA s / DROP TABLE s.t");

    assertThat(client.error("COMMIT")).startsWith("40001");
    assertThat(admin.run("UNDROP TABLE s.t; SELECT count(*) FROM s.t")).isEqualTo("1000");
  }

  @Test
  void dropWithPurgeLeavesEarlierTablesOfThatName() {
    send(client, "DROP TABLE t / DROP TABLE IF EXISTS t PURGE");
    assertThat(client.error("DROP TABLE t PURGE")).startsWith("42P01");
    assertThat(client.run("UNDROP TABLE t; SELECT count(*) FROM t")).isEqualTo("1000");
  }

  @Test
  void aFormerOwnerPaysForNoKeptFile() {
    fillQuota();
    send(client, RETAIN + " / TRUNCATE t");
    assertThat(client.error("CREATE TABLE u AS " + LARGE)).startsWith("53400");
    admin.run("ALTER TABLE t OWNER TO admin");
    assertThat(client.run("CREATE TABLE u AS " + LARGE)).isEqualTo("SELECT 5000");
  }

  @Test
  void aRetentionKeepsNoMoreThanTheLimit() {
    fillQuota();
    client.run(RETAIN);
    assertThat(client.error("ALTER TABLE t SET PARTITIONED BY HASH (v)")).startsWith("53400");
    send(client, "ALTER TABLE t SET RETENTION DEFAULT / ALTER TABLE t SET PARTITIONED BY HASH (v)");
    assertThat(client.error(RETAIN)).startsWith("53400");
  }

  @Test
  void aRetentionCountsTheReplacementsBeforeIt() {
    fillQuota();
    client.run("CREATE OR REPLACE TABLE t AS SELECT k + 1 AS k, v FROM t");

    assertThat(client.error(RETAIN)).startsWith("53400");
  }

  @Test
  void commitChecksARetentionAgain() {
    fillQuota();
    client.run("BEGIN; " + RETAIN);
    send(
        elsewhere(),
        "DELETE FROM t WHERE k > 0 / ALTER TABLE t COMPACT MINOR / INSERT INTO t " + LARGE);
    assertThat(client.error("COMMIT")).startsWith("53400");
  }

  @Test
  void anErasureNamesTheBackupOfAPurgedSource() {
    cluster.catalog().call(new ReplicaCatalogCommand.PinNamedBackup(1, "weekly", false));
    send(
        client,
        "CREATE TABLE c CLONE t / DROP TABLE t PURGE / DELETE FROM c WHERE k = 1 / ALTER TABLE c COMPACT");
    assertThat(client.run("TABLE system.unerased_copies")).isEqualTo("c|backup|weekly");
  }

  @ParameterizedTest
  @ValueSource(strings = {" / ", "; "})
  void aRevokeOnARenamedSchemaReachesItsDroppedTables(String separator) {
    admin.run("CREATE SCHEMA s; ALTER TABLE t SET SCHEMA s");
    send(
        admin,
        String.join(
            separator,
            "DROP TABLE s.t",
            "ALTER SCHEMA s RENAME TO r",
            "REVOKE ALL ON ALL TABLES IN SCHEMA r FROM eve"));
    send(admin, "ALTER SCHEMA r RENAME TO s / UNDROP TABLE s.t");
    assertThat(admin.run("SELECT count(*) FROM system.grants WHERE table_name = 's.t'"))
        .isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource({"COMMIT, 0", "ROLLBACK, 1"})
  void aRevokeOnASchemaReachesWhatItsTransactionHasDropped(String end, String grants) {
    admin.run("CREATE SCHEMA s; ALTER TABLE t SET SCHEMA s");
    admin.run("BEGIN; DROP TABLE s.t; REVOKE ALL ON ALL TABLES IN SCHEMA s FROM eve; " + end);
    send(admin, "DROP TABLE IF EXISTS s.t / UNDROP TABLE s.t");
    assertThat(admin.run("SELECT count(*) FROM system.grants WHERE table_name = 's.t'"))
        .isEqualTo(grants);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t; PURGE TABLE t",
        "ALTER TABLE t RENAME TO old; CREATE TABLE t (k int); DROP TABLE old; PURGE TABLE old",
        RETAIN + "; DROP TABLE t; PURGE TABLE t",
        "DROP TABLE t; CREATE TABLE t (k int); PURGE TABLE t",
        "DELETE FROM t WHERE k = 1; ALTER TABLE t COMPACT; DROP TABLE t; PURGE TABLE t"
      })
  void aPurgeReachesWhatItsTransactionHasDropped(String statements) {
    String versions = "SELECT count(*) FROM system.table_history WHERE row_count > 0";
    client.run("BEGIN; " + statements + "; ROLLBACK");
    send(client, "COMMENT ON TABLE t IS 'kept'; PURGE TABLE t");
    assertThat(client.run(versions)).isEqualTo("1");
    send(client, statements);
    assertThat(client.run(versions)).isEqualTo("0");
  }

  @Test
  void aTableThatOneTransactionRenamesAndDropsIsFoundByItsLastName() {
    send(client, "CREATE TABLE old (k int) / DROP TABLE old");
    cluster.advanceClock(Duration.ofSeconds(1));
    send(client, "ALTER TABLE t RENAME TO old; DROP TABLE old / UNDROP TABLE old");
    assertThat(client.run("SELECT count(*) FROM old")).isEqualTo("1000");

    send(client, "ALTER TABLE old RENAME TO older; DROP TABLE older / PURGE TABLE older");
    assertThat(client.run("SELECT max(row_count) FROM system.table_history")).isEqualTo("0");
  }

  /** Leaves the owner of {@code t} room for half as much again. */
  private void fillQuota() {
    client.run("CREATE OR REPLACE TABLE t AS " + LARGE);
    admin.run(
        "ALTER USER ann SET max_stored_bytes = "
            + client.run("SELECT bytes * 3 / 2 FROM system.tables WHERE name = 't'"));
  }

  private String asOfNow() {
    return " FOR VERSION AS OF "
        + client.run("SELECT max(version) FROM system.table_history WHERE name = 't'");
  }

  /** A slash ends a message, and each message is one transaction. */
  private static void send(SessionTestClient session, String messages) {
    for (String message : Splitter.on(" / ").split(messages)) {
      session.run(
          message.contains(";") && !message.startsWith("BEGIN")
              ? "BEGIN; " + message + "; COMMIT"
              : message);
    }
  }
}
