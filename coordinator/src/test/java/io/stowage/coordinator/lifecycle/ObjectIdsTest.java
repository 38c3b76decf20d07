package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.table.Table;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An object stays itself whatever it is called, and a name is nothing but a way to find it. */
class ObjectIdsTest extends InMemoryClusterTestBase {
  private SessionTestClient other;

  @BeforeEach
  void createTables() {
    client.run("CREATE TABLE t AS SELECT 1 AS a, 2 AS b; CREATE TABLE u AS SELECT 3 AS a, 4 AS b");
    other = elsewhere();
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void anOidLastsThroughRenamesAndReplacements(String form) {
    client.run("CREATE SCHEMA s; CREATE VIEW v AS TABLE t");
    String oids =
        client.run("SELECT 't'::regclass::oid, 'v'::regclass::oid, 's'::regnamespace::oid");

    client.run(
        form.formatted(
            """
        ALTER TABLE t RENAME TO x; ALTER TABLE x SET SCHEMA s; ALTER VIEW v RENAME TO w; ALTER SCHEMA s RENAME TO r;
        CREATE OR REPLACE TABLE r.x AS SELECT 5 AS a, 6 AS b; CREATE OR REPLACE VIEW w AS TABLE r.x"""));

    assertThat(other.run("SELECT 'r.x'::regclass::oid, 'w'::regclass::oid, 'r'::regnamespace::oid"))
        .isEqualTo(oids);
  }

  @Test
  void aNewTableOfAnOldNameHasAnotherOid() {
    String oid = client.run("SELECT 't'::regclass::oid");
    client.run("DROP TABLE t; CREATE TABLE t (a int)");

    assertThat(client.run("SELECT count(*) FROM pg_class WHERE oid = " + oid)).isEqualTo("0");
    assertThat(client.run("SELECT count(*) - count(DISTINCT oid) FROM pg_class")).isEqualTo("0");
  }

  @Test
  void aRenameMakesNoNewVersionOfATableOrOfItsViews() {
    client.run("CREATE VIEW v AS SELECT a FROM t");
    List<Long> versions = versionsOf("t");

    client.run("ALTER TABLE t RENAME TO x");

    assertThat(versionsOf("x")).isEqualTo(versions);
    assertThat(client.run("TABLE system.view_inputs")).isEqualTo("v|x");
  }

  @Test
  void viewsThatAreMadeDuringATransactionFollowItsRenames() {
    client.run(
        "BEGIN; ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t");
    other.run("CREATE VIEW v AS SELECT a FROM t; CREATE TEMPORARY VIEW w AS SELECT a FROM u");
    assertThat(client.run("TABLE v")).isEqualTo("1");

    client.run("COMMIT");

    assertThat(other.run("SELECT * FROM v, w")).isEqualTo("1|3");
  }

  @Test
  void aViewKnowsAColumnThroughReplacementsButNotThroughADrop() {
    client.run("CREATE VIEW v AS SELECT a FROM t; ALTER TABLE t RENAME a TO c");
    client.run("CREATE OR REPLACE TABLE t AS SELECT 7 AS a, 8 AS b; ALTER TABLE t DROP b");
    client.run("CREATE OR REPLACE TABLE t AS SELECT 7 AS a, 9 AS c");
    assertThat(client.run("TABLE v")).isEqualTo("9");

    client.run("CREATE OR REPLACE TABLE t AS SELECT 7 AS a, 5 AS d; ALTER TABLE t RENAME d TO c");
    assertThat(client.run("TABLE v")).isEqualTo("5");

    other.run("CREATE TEMPORARY VIEW w AS SELECT a FROM t");
    client.run("ALTER TABLE t DROP a CASCADE; ALTER TABLE t ADD a int DEFAULT 0");
    assertThat(other.error("TABLE w")).startsWith("42");
  }

  @Test
  void aRunningJobKeepsTheTableThatItPinnedUnderAnyName() {
    CompletableFuture<String> job;
    try (InMemoryTestCluster.PausePoint hold = cluster.holdTasks()) {
      job = client.start("CREATE TABLE copied AS SELECT a FROM t");
      hold.awaitArrival();
      other.run("ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; DROP TABLE x PURGE");
      assertThat(cluster.deleteUnpinnedFiles()).isZero();
    }
    job.join();

    assertThat(client.run("TABLE copied")).isEqualTo("1");
    assertThat(cluster.catalog().call(new CatalogQuery.ListLiveFiles(Optional.empty()))).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (0, 0)",
        "UPDATE t SET a = 0",
        "ALTER TABLE t SET REPLICATED",
        "ALTER TABLE t COMPACT"
      })
  void aWriteGoesToWhatItsNameMeansWhenItIsCommitted(String write) {
    cluster
        .first()
        .before(
            JobCatalogCommand.Commit.class,
            () -> other.run("ALTER TABLE t RENAME TO archived; ALTER TABLE u RENAME TO t"));

    client.run(write);

    assertThat(client.run("SELECT sum(retries) FROM system.jobs")).isEqualTo("1");
    assertThat(client.run("TABLE archived")).isEqualTo("1|2");
  }

  @Test
  void aTransactionNeverHasTwoCopiesOfOneTable() {
    client.run("BEGIN; INSERT INTO t VALUES (5, 5)");
    other.run("ALTER TABLE t RENAME TO x");

    assertThat(client.error("INSERT INTO x VALUES (6, 6)")).startsWith("40001");
    client.run("ROLLBACK");
    assertThat(client.run("TABLE x")).isEqualTo("1|2");
  }

  private List<Long> versionsOf(String table) {
    Table own = cluster.manifest(table).table();
    var read =
        new CatalogQuery.ReadTables(
            UserIdentity.ADMIN, List.of(RequiredPrivilege.of("v", Privilege.SELECT)));
    return List.of(
        own.layoutVersion(),
        own.dataVersion(),
        cluster.catalog().call(read).views().getFirst().version());
  }
}
