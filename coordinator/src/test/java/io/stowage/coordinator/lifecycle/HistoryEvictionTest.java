package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.reply.HistoryStatus;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.coordinator.repair.HistoryTrimmer;
import io.stowage.model.table.WorkerId;
import java.time.Instant;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** History is given up only where that frees the room that is lacking, and the largest first. */
class HistoryEvictionTest extends InMemoryClusterTestBase {
  private static final String ALL = "200000|20000100000";
  private static final long AMPLE = 1L << 30;

  @Test
  void evictionEndsAsSoonAsTheDiskHasRoomAgain() {
    makeLarge("t");
    client.run("CREATE TABLE a AS TABLE t");
    client.run("DROP TABLE a");
    long[] spareBytes = {0};
    HistoryTrimmer trimmer = trimmer(_ -> spareBytes[0]);
    trimmer.step(Instant.now());
    assertThat(client.run("SELECT evicted_versions FROM system.history_totals")).isEqualTo("1");

    spareBytes[0] = 1L << 30;
    String later = "t FOR VERSION AS OF " + version("t");
    client.run("CREATE OR REPLACE TABLE t AS TABLE t");
    trimmer.step(Instant.now());

    assertThat(totals(later)).isEqualTo(ALL);
  }

  @Test
  void fullDisksEvictTheOldestHistoryButNoneThatWasAskedFor() {
    makeLarge("t");
    String promised = "t FOR VERSION AS OF " + version("t");
    client.run("CREATE TABLE a AS TABLE t; ALTER TABLE t SET RETENTION '7 days'; TRUNCATE t");
    String evictable = "a FOR VERSION AS OF " + version("a");
    client.run("DROP TABLE a");

    trimmer(_ -> 1L << 30).step(Instant.now());
    assertThat(totals(evictable)).isEqualTo(ALL);
    trimmer(_ -> 0).step(Instant.now());
    trimmer(_ -> 0).step(Instant.now());

    assertThat(client.error("SELECT * FROM " + evictable)).contains("evicted");
    assertThat(totals(promised)).isEqualTo(ALL);
    assertThat(client.run("SELECT evicted_versions FROM system.history_totals")).isEqualTo("1");
    client.run("ALTER TABLE t SET RETENTION '0'");
    assertThat(liveFiles()).isZero();
  }

  @Test
  void aFullDiskEvictsNoHistoryThatIsTinyOrWhoseFilesStay() {
    client.run("CREATE TABLE tiny AS SELECT 1 AS k");
    client.run("DROP TABLE tiny");
    makeLarge("t");
    client.run("CREATE TABLE c CLONE t");
    client.run("DROP TABLE c");

    trimmer(_ -> 0).step(Instant.now());

    assertThat(evicted()).isZero();
  }

  @Test
  void nothingIsEvictedWhileWorkersMayDeleteNoFile() {
    makeLarge("t");
    client.run("DROP TABLE t");
    cluster.first().call(new ReplicaCatalogCommand.SuspendGarbageCollection(true));
    trimmer(_ -> 0).step(Instant.now());
    assertThat(evicted()).isZero();

    cluster.first().call(new ReplicaCatalogCommand.SuspendGarbageCollection(false));
    trimmer(_ -> 0).step(Instant.now());
    assertThat(evicted()).isOne();
  }

  @Test
  void aTableWhoseFilesABackupKeepsIsNotEvicted() {
    makeLarge("t");
    cluster.first().call(new ReplicaCatalogCommand.PinBackup(1));
    client.run("DROP TABLE t");
    trimmer(_ -> 0).step(Instant.now());
    assertThat(evicted()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"DEFAULT, 2", "'''7 days''', 0"})
  void versionsThatShareTheirFilesAreEvictedTogetherOrNotAtAll(String retention, int evictions) {
    makeLarge("t");
    client.run("CREATE TABLE c CLONE t; ALTER TABLE c SET RETENTION " + retention);
    client.run("DROP TABLE t");
    client.run("DROP TABLE c");
    long spare =
        Collections.max(cluster.first().call(new CatalogQuery.SumReplicaBytesByWorker()).values())
            / 5;

    trimmer(_ -> spare).step(Instant.now());

    assertThat(evicted()).isEqualTo(evictions);
  }

  @Test
  void aTrimmerThatStartsBesideACursorEvicts() {
    makeLarge("t");
    client.run("CREATE TABLE small AS SELECT 1 AS k; DROP TABLE t");
    CompletableFuture<String> query;
    try (InMemoryTestCluster.PausePoint hold = cluster.holdTasks()) {
      query = client.start("SELECT count(*) FROM small WHERE k > random()");
      hold.awaitArrival();
      trimmer(_ -> 0).step(Instant.now());
      assertThat(cluster.first().call(new CatalogQuery.ReadHistoryStatus()).evictedVersions())
          .isOne();
    }
    query.join();
  }

  @Test
  void andSoDoesOneBesideAWriteIfStoredFilesFillTheWholeDisk() {
    makeLarge("t");
    client.run("DROP TABLE t");
    Map<WorkerId, Long> stored = cluster.first().call(new CatalogQuery.SumReplicaBytesByWorker());
    CompletableFuture<String> job;
    try (InMemoryTestCluster.PausePoint hold = cluster.holdTasks()) {
      job = client.start("CREATE TABLE u AS SELECT g FROM generate_series(1, 9) g");
      hold.awaitArrival();
      new HistoryTrimmer(cluster.first(), _ -> 0, it -> stored.getOrDefault(it, 0L), _ -> false)
          .step(Instant.now());
      assertThat(cluster.first().call(new CatalogQuery.ReadHistoryStatus()).evictedVersions())
          .isOne();
    }
    job.join();
  }

  @Test
  void aDiskThatSomethingElseFillsEvictsNothing() {
    makeLarge("t");
    client.run("DROP TABLE t");
    long[] spareBytes = {AMPLE};
    var trimmer = trimmer(_ -> spareBytes[0]);
    for (int step = 0; step < 100; step++) {
      trimmer.step(Instant.now());
      spareBytes[0] = 0;
    }
    assertThat(evicted()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theFilesOfARunningJobEvictNothingHoweverLongItRuns(boolean hasEarlierReading) {
    makeLarge("t");
    client.run("DROP TABLE t");
    long[] spareBytes = {AMPLE};
    var trimmer = trimmer(_ -> spareBytes[0]);
    if (hasEarlierReading) {
      trimmer.step(Instant.now());
    }
    LongSupplier evictedInHalfAnHour =
        () -> {
          for (int step = 0; step < 900; step++) {
            trimmer.step(Instant.now());
          }
          return cluster.first().call(new CatalogQuery.ReadHistoryStatus()).evictedVersions();
        };
    CompletableFuture<String> job;
    try (InMemoryTestCluster.PausePoint hold = cluster.holdTasks()) {
      job = client.start("CREATE TABLE u AS SELECT g FROM generate_series(1, 9) g");
      hold.awaitArrival();
      spareBytes[0] = 0;
      assertThat(evictedInHalfAnHour.getAsLong()).isZero();
    }
    job.join();

    assertThat(evictedInHalfAnHour.getAsLong()).isOne();
  }

  @Test
  void fullDisksEvictFromTheOwnerWhoHasTheMost() {
    makeLarge("t");
    SessionTestClient admin = cluster.first().connect("admin");
    admin.run("CREATE TABLE churn REPLICATED AS TABLE t");
    client.run("DROP TABLE t");
    for (int round = 0; round < 4; round++) {
      admin.run("CREATE OR REPLACE TABLE churn REPLICATED AS SELECT k + 1 AS k, v FROM churn");
    }

    trimmer(_ -> 0).step(Instant.now());

    assertThat(evicted()).isPositive();
    client.run("UNDROP TABLE t");
    assertThat(totals("t")).isEqualTo(ALL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DEFAULT", "'3650 days'"})
  void oneOwnersRecordsEvictNoOthers(String retention) {
    client.run("CREATE TABLE t AS SELECT 1 AS k");
    client.run("DROP TABLE t");
    SessionTestClient admin = cluster.first().connect("admin");
    admin.run("CREATE TABLE churn (k int); ALTER TABLE churn SET RETENTION " + retention);
    for (int round = 0; round < 100; round++) {
      admin.run("TRUNCATE churn");
    }
    long room = cluster.first().call(new CatalogQuery.ReadHistoryStatus()).catalogBytes() / 2;
    cluster.first().interceptor =
        (_, call) -> {
          Object reply = call.get();
          return reply instanceof HistoryStatus it
              ? new HistoryStatus(
                  it.keptVersions(),
                  it.heldBytes(),
                  it.catalogBytes(),
                  room,
                  it.nextExpiry(),
                  it.evictable(),
                  it.evictedVersions(),
                  it.lastEvictedAt(),
                  it.guaranteedRecordBytes())
              : reply;
        };

    var trimmer = trimmer(_ -> AMPLE);
    for (int step = 0; step < 200; step++) {
      trimmer.step(Instant.now());
    }

    assertThat(evicted())
        .isBetween(retention.equals("DEFAULT") ? 45 : 0, retention.equals("DEFAULT") ? 60 : 0);
    assertThat(client.run("UNDROP TABLE t; TABLE t")).isEqualTo("1");
  }

  private HistoryTrimmer trimmer(ToLongFunction<WorkerId> spareBytes) {
    return new HistoryTrimmer(cluster.first(), spareBytes, _ -> 2 * AMPLE, _ -> false);
  }

  private void makeLarge(String table) {
    client.run(
        "CREATE TABLE "
            + table
            + " REPLICATED AS SELECT g AS k, md5(g::text) AS v FROM generate_series(1, 200000) g");
  }

  private int evicted() {
    return Integer.parseInt(client.run("SELECT evicted_versions FROM system.history_totals"));
  }

  private String version(String table) {
    return client.run("SELECT max(version) FROM system.table_history WHERE name = '" + table + "'");
  }

  private String totals(String source) {
    return client.run("SELECT count(*), sum(k) FROM " + source);
  }

  private long liveFiles() {
    return cluster.first().call(new CatalogQuery.ListLiveFiles(Optional.empty())).size();
  }
}
