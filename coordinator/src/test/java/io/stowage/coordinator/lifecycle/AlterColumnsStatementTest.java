package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.TablePart;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AlterColumnsStatementTest extends InMemoryClusterTestBase {
  private static final String HASHED = "PARTITIONED BY HASH (k) SORTED BY (k)";

  @Test
  void addsDropsAndRenamesWithoutWritingAFile() {
    makeT(HASHED);
    List<FileId> files = fileIds(TablePart.WHOLE);
    assertThat(
            client.run(
                "ALTER TABLE t ADD COLUMN note varchar(9) NOT NULL DEFAULT 'none', ADD n numeric(20,2), DROP COLUMN v CASCADE"))
        .isEqualTo("ALTER TABLE");
    client.run("ALTER TABLE t RENAME COLUMN k TO id; ALTER TABLE t RENAME id TO k");
    assertThat(fileIds(TablePart.WHOLE)).isEqualTo(files);
    client.run("INSERT INTO t VALUES (1001, 'new', 1.5); INSERT INTO t (k) VALUES (1002)");
    assertThat(client.run("SELECT * FROM t WHERE k >= 1000 ORDER BY k"))
        .isEqualTo("1000|none|NULL\n1001|new|1.50\n1002|none|NULL");
    assertThat(client.run("SELECT count(*) FROM t WHERE note = 'none' AND n IS NULL"))
        .isEqualTo("1001");
    assertThat(rowsInPlace("t")).isEqualTo("1002");
  }

  @Test
  void aNameThatIsDroppedAndAddedAgainHasNoneOfItsOldValues() {
    makeT(HASHED);
    client.run("ALTER TABLE t DROP COLUMN v; ALTER TABLE t ADD COLUMN v integer");
    assertThat(client.run("SELECT count(v) FROM t")).isEqualTo("0");
    client.run("INSERT INTO t VALUES (0, 5); ALTER TABLE t ADD v integer DEFAULT 1, DROP v");
    assertThat(client.run("SELECT count(*), sum(v) FROM t")).isEqualTo("1001|1001");
    client.run("INSERT INTO t VALUES (0, 5); ALTER TABLE t COMPACT");
    assertThat(client.run("SELECT count(*), sum(v) FROM t")).isEqualTo("1002|1006");
  }

  @Test
  void olderRowsKeepTheDefaultThatTheColumnWasAddedWith() {
    makeT(HASHED);
    client.run("ALTER TABLE t ADD w int DEFAULT 1 NOT NULL; ALTER TABLE t ALTER w SET DEFAULT 50");
    client.run(
        "INSERT INTO t VALUES (0, 0); ALTER TABLE t ALTER COLUMN w DROP DEFAULT, ALTER w DROP NOT NULL");
    client.run("INSERT INTO t VALUES (0, 0)");
    assertThat(client.run("SELECT count(w), sum(w) FROM t")).isEqualTo("1001|1050");
  }

  @Test
  void keysKeepTheirColumnsWhenAnEarlierOneIsDropped() {
    client.run(
        "CREATE TABLE t "
            + HASHED
            + " AS SELECT -i AS gone, i AS k FROM generate_series(1, 1000) g(i)");
    client.run(
        "ALTER TABLE t DROP gone; INSERT INTO t VALUES (1001); ALTER TABLE t SPLIT PARTITION 0");
    assertThat(rowsInPlace("t")).isEqualTo("1001");
    assertThat(layout()).isEqualTo("PARTITIONED BY HASH (k) PARTITIONS 5 SORTED BY (k)");
  }

  @Test
  void droppingAKeyGivesUpWhatDependedOnIt() {
    makeT("PARTITIONED BY HASH (k) SUBPARTITIONED BY (k % 2) SORTED BY (v, k)");
    client.run("ALTER TABLE t DROP k; INSERT INTO t VALUES (3); ALTER TABLE t COMPACT");
    assertThat(layout()).isEqualTo("UNPARTITIONED PARTITIONS 4 SORTED BY (v)");
    assertThat(client.run("SELECT v, count(*) FROM t GROUP BY v ORDER BY 2 DESC LIMIT 1"))
        .isEqualTo("3|101");
    assertThat(client.run("SELECT min(row_count) > 200 FROM system.partitions")).isEqualTo("t");
  }

  @Test
  void aSecondLayoutKeepsItsFilesUnlessItLosesAKey() {
    client.run(
        "CREATE TABLE t AS SELECT i AS a, i * 2 AS b, i % 100 AS c, -i AS d FROM generate_series(1, 1000) g(i)");
    client.run("ALTER TABLE t ADD LAYOUT by_c (d, b, c) PARTITIONED BY HASH (c) SORTED BY (c)");
    client.run("ALTER TABLE t ADD LAYOUT by_d PARTITIONED BY HASH (d)");
    List<FileId> files = fileIds(new TablePart.InLayout("by_c"));
    client.run("ALTER TABLE t DROP a, DROP d, ADD e int");
    assertThat(cluster.manifest("t").layouts()).containsOnlyKeys("by_c");
    assertThat(fileIds(new TablePart.InLayout("by_c"))).isEqualTo(files);
    client.run(
        "INSERT INTO t VALUES (7, 1, 0); ALTER TABLE t REFRESH LAYOUT by_c; ALTER TABLE t COMPACT LAYOUT by_c");
    assertThat(
            client.run(
                "SET broadcast = off; SELECT count(*), sum(x.b) FROM t x JOIN t y USING (c) WHERE x.c + y.c = 2"))
        .isEqualTo("121|99297");
    assertThat(Long.parseLong(client.lastJob("shuffled_bytes"))).isLessThan(500);
  }

  @Test
  void anInsertThatLosesToItIsPlannedAgain() {
    makeT(HASHED);
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(
            JobCatalogCommand.Commit.class,
            () -> other.run("ALTER TABLE t DROP v, ADD v int DEFAULT 1"));
    client.run("INSERT INTO t (k, v) VALUES (0, 7)");
    assertThat(client.run("SELECT count(*), sum(v) FROM t")).isEqualTo("1001|1007");
  }

  @Test
  void itCountsTheRowsThatWereInsertedWhileItWasPlanned() {
    client.run("CREATE TABLE t (k bigint)");
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(JobCatalogCommand.Commit.class, () -> other.run("INSERT INTO t VALUES (1)"));
    assertThat(client.error("ALTER TABLE t ADD w int NOT NULL")).startsWith("23502");
    assertThat(client.run("SELECT * FROM t")).isEqualTo("1");
  }

  @Test
  void aRunningQueryKeepsTheColumnsThatItPinned() {
    makeT(HASHED);
    CompletableFuture<String> sum;
    try (InMemoryTestCluster.PausePoint held = cluster.holdTasks()) {
      sum = client.start("SELECT sum(v) FROM t");
      held.awaitArrival();
      elsewhere().run("ALTER TABLE t DROP k, DROP v, ADD v text");
    }
    assertThat(sum.join()).isEqualTo("4500");
  }

  @Test
  void failsAsPostgresDoesAndThenChangesNothing() {
    makeT(HASHED);
    Table before = cluster.manifest("t").table();
    assertThat(client.error("ALTER TABLE t ADD w int, ADD v int")).startsWith("42701");
    assertThat(client.error("ALTER TABLE t RENAME k TO v")).startsWith("42701");
    assertThat(client.error("ALTER TABLE t DROP v, DROP w")).startsWith("42703");
    assertThat(client.error("ALTER TABLE t ADD w int DEFAULT 'x'")).startsWith("22P02");
    assertThat(client.error("ALTER TABLE t ADD w varchar(1) DEFAULT 'xy'")).startsWith("22001");
    assertThat(client.error("ALTER TABLE t DROP k, DROP v")).startsWith("0A000");
    assertThat(client.error("ALTER TABLE nowhere ADD w int")).startsWith("42P01");
    client.run("ALTER TABLE IF EXISTS nowhere ADD w int");
    client.run("ALTER TABLE t ADD IF NOT EXISTS v text, DROP COLUMN IF EXISTS w");
    cluster.first().connect("bob").run("CREATE USER eve; GRANT SELECT, INSERT ON t TO eve");
    assertThat(cluster.first().connect("eve").error("ALTER TABLE t DROP v")).startsWith("42501");
    assertThat(cluster.manifest("t").table()).isEqualTo(before);
  }

  private List<FileId> fileIds(TablePart part) {
    return cluster.manifest("t").part(part).files().stream().map(DataFile::id).toList();
  }

  private String layout() {
    return client.run("SELECT layout FROM system.tables WHERE name = 't'");
  }
}
