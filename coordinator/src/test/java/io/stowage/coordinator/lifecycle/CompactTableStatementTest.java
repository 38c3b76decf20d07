package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.coordinator.maintenance.CompactionJobGenerator;
import io.stowage.coordinator.maintenance.MaintenanceJob;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactTableStatementTest extends InMemoryClusterTestBase {
  private static final String BY_HASH = "PARTITIONED BY HASH (k) PARTITIONS 6 SORTED BY (k)";
  private static final String TOTALS = "SELECT count(*), sum(k), sum(k * v) FROM t";
  private static final String PARTITIONS =
      "SELECT row_count FROM system.partitions WHERE table_name = 't' ORDER BY partition_index";

  /** The keys of {@link #makeT} go up to this, and each INSERT continues from there. */
  private int lastKey = 1000;

  @ParameterizedTest
  @ValueSource(
      strings = {
        BY_HASH,
        "PARTITIONED BY HASH (k) PARTITIONS 1",
        "PARTITIONED BY HASH (v) SORTED BY (k DESC, v)",
        "PARTITIONED BY RANGE (v) BOUNDS (3, 7) SORTED BY (v, k)",
        "PARTITIONED BY RANGE (v DESC) PARTITIONS 3",
        "UNPARTITIONED PARTITIONS 1 SORTED BY (v)",
        "REPLICATED SORTED BY (v)"
      })
  void eachPartitionAndSliceIsLeftWithOneFileAndNothingIsShuffled(String layout) {
    makeT(layout);
    insert(client, 6);
    TableManifest before = cluster.manifest("t");
    List<String> answers = List.of(client.run(TOTALS), client.run(PARTITIONS));

    assertThat(client.run("ALTER TABLE t COMPACT")).isEqualTo("ALTER TABLE");

    assertThat(client.lastJob("shuffled_bytes, wire_bytes, sorts, retries, replica_bytes > 0"))
        .isEqualTo("0|0|0|0|t");
    TableManifest after = cluster.manifest("t");
    assertThat(after.files()).extracting(DataFile::interval).doesNotHaveDuplicates();
    assertThat(after.files()).allMatch(file -> file.holders().size() >= Copyset.COPIES);
    assertThat(after.table().layoutVersion()).isEqualTo(before.table().layoutVersion());
    assertThat(after.table().dataVersion()).isEqualTo(before.table().dataVersion());
    assertThat(List.of(client.run(TOTALS), client.run(PARTITIONS))).isEqualTo(answers);
  }

  @Test
  void filesWhoseThirdCopiesAreReportedLateAreMergedToo() {
    makeT("UNPARTITIONED PARTITIONS 1");
    InMemoryTestCluster.eventually(
        () -> client.run("SELECT min_copies FROM system.tables").equals("3"));
    List<WorkerId> home = cluster.manifest("t").files().getFirst().holders();
    List<ReplicaReport> late = new CopyOnWriteArrayList<>();
    InMemoryTestCluster.TestCoordinator writer =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    writer.interceptor =
        (request, call) ->
            switch (request) {
              case ReplicaCatalogCommand.AddReplicas _ -> 0;
              case JobCatalogCommand.Commit commit ->
                  commitWithout(home.get(late.size()), home, commit, late);
              default -> call.get();
            };
    insert(writer.connect("ann"), 3);
    AtomicInteger questions = new AtomicInteger();
    cluster.first().interceptor =
        (request, call) -> {
          if (request instanceof CatalogQuery.FindHolders && questions.incrementAndGet() == 2) {
            cluster.catalog().call(new ReplicaCatalogCommand.AddReplicas(late));
          }
          return call.get();
        };

    client.run("ALTER TABLE t COMPACT");

    assertThat(client.run("SELECT files, min_copies FROM system.tables")).isEqualTo("1|3");
    assertHasAllRows();
  }

  /** Once all of their home has the files, publishes them with one copy left to be reported. */
  private Object commitWithout(
      WorkerId third,
      List<WorkerId> home,
      JobCatalogCommand.Commit commit,
      List<ReplicaReport> late) {
    List<DataFile> files = commit.change().files();
    List<FileId> ids = files.stream().map(DataFile::id).toList();
    for (WorkerId member : home) {
      InMemoryTestCluster.eventually(() -> cluster.storedOn(member).containsAll(ids));
    }
    long incarnation = cluster.catalog().topology().worker(third).orElseThrow().incarnation();
    late.add(new ReplicaReport(third, incarnation, commit.attempt(), ids));
    List<WorkerId> others = home.stream().filter(member -> !member.equals(third)).toList();
    return cluster
        .catalog()
        .call(
            new JobCatalogCommand.Commit(
                commit.job(),
                commit.attempt(),
                commit.change().withFiles(files.stream().map(it -> it.heldBy(others)).toList()),
                commit.newcomers(),
                commit.metrics(),
                commit.dependency()));
  }

  @Test
  void theTableStillJoinsInPlaceAfterASplitAndACompaction() {
    makeT(BY_HASH);
    insert(client, 3);
    client.run("ALTER TABLE t SPLIT PARTITION 2");
    insert(client, 3);
    client.run("ALTER TABLE t COMPACT");
    assertThat(rowsInPlace("t")).isEqualTo(Integer.toString(lastKey));
  }

  @Test
  void theFilesOfAnUnpartitionedTableAreMergedWhereTheyAreAndKeepTheirPartitions() {
    makeT("UNPARTITIONED PARTITIONS 3");
    insert(client, 20);
    // Third copies are reported after their jobs have ended.
    InMemoryTestCluster.eventually(
        () -> client.run("SELECT min_copies FROM system.tables").equals("3"));
    List<String> answers = List.of(client.run(TOTALS), client.run(PARTITIONS));
    client.run("ALTER TABLE t COMPACT");
    assertThat(client.lastJob("shuffled_bytes")).isEqualTo("0");
    // Any two of the four workers hold all files between them.
    assertThat(files()).isLessThanOrEqualTo(3 * 2);
    assertThat(List.of(client.run(TOTALS), client.run(PARTITIONS))).isEqualTo(answers);
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "v, k DESC", "k * 7919 % 1009, k", "v, k * 7919 % 1009, k"})
  void theRowsOfATableMadeWithOrderByStayInTheirOrder(String order) {
    String query =
        "SELECT k, v FROM (SELECT i AS k, i % 10 AS v FROM generate_series(1, 30000) g(i)) AS r ORDER BY "
            + order;
    client.run("CREATE TABLE t AS " + query);
    lastKey = 30_000;
    insert(client, 8);
    int before = files();
    client.run("ALTER TABLE t COMPACT");
    assertThat(files()).isLessThan(before);
    assertThat(client.run("SELECT * FROM t").lines().filter(row -> keyOf(row) <= 30_000))
        .containsExactlyElementsOf(client.run(query).lines().toList());
  }

  @Test
  void aMinorCompactionLeavesALargeRunAloneAndWaitsForFourSmallOnes() {
    client.run(
        "CREATE TABLE t UNPARTITIONED PARTITIONS 1 AS SELECT i * i % 999983 AS k, i AS v FROM generate_series(1, 40000) g(i)");
    DataFile large = cluster.manifest("t").files().getFirst();
    insert(client, 3);
    assertThat(plannedJobs()).isEmpty();
    client.run("ALTER TABLE t COMPACT MINOR");
    assertThat(files()).isEqualTo(4);

    insert(client, 1);
    // Until their third copies are reported, no worker may be known to hold all four.
    InMemoryTestCluster.eventually(
        () -> client.run("SELECT min_copies FROM system.tables").equals("3"));
    assertThat(plannedJobs()).containsExactly("ALTER TABLE \"t\" COMPACT MINOR");
    client.run("ALTER TABLE t COMPACT MINOR");
    assertThat(client.lastJob("output_rows")).isEqualTo("400");
    assertThat(cluster.manifest("t").files())
        .extracting(DataFile::id)
        .hasSize(2)
        .contains(large.id());
    assertThat(plannedJobs()).isEmpty();
  }

  @Test
  void anInsertThatIsPublishedMeanwhileIsKeptAndCostsNoRetry() {
    makeT(BY_HASH);
    insert(client, 4);
    SessionTestClient other = elsewhere();
    cluster.first().before(JobCatalogCommand.Commit.class, () -> insert(other, 2));
    client.run("ALTER TABLE t COMPACT");
    assertThat(client.run("SELECT sum(retries + replans) FROM system.jobs")).isEqualTo("0");
    assertThat(cluster.manifest("t").files().stream().map(file -> file.id().attempt()).distinct())
        .hasSize(3);
    assertHasAllRows();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t COMPACT",
        "ALTER TABLE t SPLIT PARTITION 1",
        "ALTER TABLE t SET PARTITIONED BY HASH (v)",
        "CREATE OR REPLACE TABLE t AS SELECT * FROM t"
      })
  void aCompactionThatLosesARaceStartsAgainAndDuplicatesNothing(String winner) {
    makeT(BY_HASH);
    insert(client, 4);
    SessionTestClient other = elsewhere();
    cluster.first().before(JobCatalogCommand.Commit.class, () -> other.run(winner));
    client.run("ALTER TABLE t COMPACT MINOR");
    assertThat(client.run("SELECT retries FROM system.jobs WHERE sql_text LIKE '%MINOR'"))
        .isEqualTo("1");
    assertHasAllRows();
  }

  @Test
  void aCompactionOfATableThatIsDroppedMeanwhileDoesNotBringItBack() {
    makeT(BY_HASH);
    insert(client, 4);
    SessionTestClient other = elsewhere();
    cluster.first().before(JobCatalogCommand.Commit.class, () -> other.run("DROP TABLE t"));
    assertThat(client.error("ALTER TABLE t COMPACT")).startsWith("42P01");
    assertThat(client.run("SELECT count(*) FROM system.tables")).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t SPLIT PARTITION 1",
        "ALTER TABLE t SET PARTITIONED BY HASH (v)",
        "ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v)",
        "CREATE OR REPLACE TABLE t AS SELECT * FROM t"
      })
  void aUsersRewriteDoesNotLoseARaceToACompaction(String rewrite) {
    makeT(BY_HASH);
    insert(client, 4);
    InMemoryTestCluster.TestCoordinator second =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    AtomicBoolean triedToCommit = new AtomicBoolean();
    second.interceptor =
        (request, call) -> {
          Object reply = call.get();
          triedToCommit.compareAndSet(false, request instanceof JobCatalogCommand.Commit);
          return reply;
        };
    List<CompletableFuture<String>> compaction = new ArrayList<>();
    cluster
        .first()
        .before(
            JobCatalogCommand.Commit.class,
            () -> {
              compaction.add(second.connect("ann").start("ALTER TABLE t COMPACT"));
              InMemoryTestCluster.eventually(triedToCommit::get);
            });
    client.run(rewrite);
    assertThat(compaction.getFirst().join()).isEqualTo("ALTER TABLE");
    assertThat(
            client.run(
                "SELECT sum(retries + replans) FROM system.jobs WHERE sql_text NOT LIKE '%COMPACT'"))
        .isEqualTo("0");
    assertHasAllRows();
  }

  @Test
  void aPlanThatReliesOnAUniqueKeyDoesNotGoStale() {
    makeT(BY_HASH);
    insert(client, 4);
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(JobCatalogCommand.Submit.class, () -> other.run("ALTER TABLE t COMPACT"));
    assertThat(client.run("SELECT count(*) FROM (SELECT DISTINCT k FROM t) AS d"))
        .isEqualTo(Integer.toString(lastKey));
    assertThat(client.lastJob("replans, retries")).isEqualTo("0|0");
  }

  @Test
  void replacedFilesStayUntilTheJobsThatPinnedThemHaveEnded() {
    makeT(BY_HASH);
    insert(client, 4);
    List<FileId> old = cluster.manifest("t").files().stream().map(DataFile::id).toList();
    Supplier<List<FileId>> dead =
        () ->
            cluster
                .catalogWithoutHistory()
                .call(new CatalogQuery.FindGarbage(new WorkerId("w0"), 0, old))
                .dead();
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(
            JobCatalogCommand.Commit.class,
            () -> {
              other.run("ALTER TABLE t COMPACT");
              assertThat(dead.get()).isEmpty();
            });
    client.run("CREATE TABLE reader AS SELECT * FROM t");
    assertThat(dead.get()).isEqualTo(old);
  }

  @Test
  void aWorkerThatDiesBeforeTheCommitDoesNotLeaveRowsOnFewerMachines() {
    makeT(BY_HASH);
    insert(client, 4);
    WorkerId victim = new WorkerId("w1");
    cluster
        .first()
        .before(JobCatalogCommand.Commit.class, () -> cluster.killAndDeclareDead(victim));
    client.run("ALTER TABLE t COMPACT");
    assertThat(client.run("SELECT min_copies FROM system.tables")).isEqualTo("3");
    assertHasAllRows();
  }

  @Test
  void filesOnThreeMachinesAreLeftAloneWhileOnlyTwoAreUp() {
    makeT("UNPARTITIONED PARTITIONS 1");
    insert(client, 4);
    InMemoryTestCluster.eventually(
        () -> client.run("SELECT min_copies FROM system.tables").equals("3"));
    cluster.killAndDeclareDead(new WorkerId("w1"));
    cluster.killAndDeclareDead(new WorkerId("w2"));
    cluster.first().tick();
    assertThat(plannedJobs()).isEmpty();
    client.run("ALTER TABLE t COMPACT");
    assertThat(files()).isEqualTo(5);
  }

  @Test
  void filesThatASecondLayoutCoversAreNeverMergedWithThoseThatItDoesNot() {
    makeT(BY_HASH);
    insert(client, 4);
    client.run("ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v) SORTED BY (v)");
    insert(client, 4);
    client.run("ALTER TABLE t COMPACT; ALTER TABLE t COMPACT");
    assertThat(cluster.manifest("t").files().stream().map(file -> file.id().attempt()).distinct())
        .hasSize(2);
    assertThat(cluster.manifest("t").table().secondLayout("by_v").remainderRows()).isEqualTo(400);
    client.run("ALTER TABLE t REFRESH LAYOUT by_v");
    assertLayoutHasAllRows();
  }

  @Test
  void deletedRowsAreErasedWhetherOrNotASecondLayoutCoversTheirFiles() {
    makeT(BY_HASH);
    insert(client, 2);
    client.run("DELETE FROM t WHERE k = 5");
    client.run("ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v) SORTED BY (v)");
    insert(client, 1);
    client.run("DELETE FROM t WHERE k = " + lastKey);
    client.run("ALTER TABLE t COMPACT");

    assertThat(cluster.manifest("t").files()).allMatch(file -> file.deletedRows() == 0);
    assertThat(layoutFiles()).isNotEmpty();
  }

  @Test
  void theRunsOfASecondLayoutAreCompactedToo() {
    makeT(BY_HASH);
    client.run("ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v) SORTED BY (v)");
    int fresh = layoutFiles().size();
    for (int day = 0; day < 3; day++) {
      insert(client, 1);
      client.run("ALTER TABLE t REFRESH LAYOUT by_v");
    }
    String compact = "ALTER TABLE \"t\" COMPACT LAYOUT \"by_v\" MINOR";
    assertThat(plannedJobs()).contains(compact);
    client.run(compact);
    assertThat(client.lastJob("shuffled_bytes")).isEqualTo("0");
    assertThat(layoutFiles()).hasSize(fresh).allMatch(file -> file.holders().size() == 2);
    assertLayoutHasAllRows();
    assertThat(client.error("ALTER TABLE t COMPACT LAYOUT other")).startsWith("42704");
  }

  @Test
  void onlyTheOwnerMayCompactATable() {
    cluster.first().connect("bob").run(MAKE_T.formatted("") + "; GRANT ALL ON t TO ann");
    assertThat(client.error("ALTER TABLE t COMPACT")).startsWith("42501");
  }

  private void insert(SessionTestClient through, int times) {
    for (int i = 0; i < times; i++, lastKey += 100) {
      through.run(
          "INSERT INTO t SELECT i, i %% 10 FROM generate_series(%d, %d) g(i)"
              .formatted(lastKey + 1, lastKey + 100));
    }
  }

  private void assertHasAllRows() {
    assertThat(client.run("SELECT count(*), count(DISTINCT k), max(k) FROM t"))
        .isEqualTo("%d|%d|%d".formatted(lastKey, lastKey, lastKey));
  }

  private void assertLayoutHasAllRows() {
    String query = "SELECT v, count(*), count(DISTINCT k) FROM t GROUP BY v";
    assertThat(client.run("EXPLAIN " + query)).contains("by_v");
    assertThat(client.run(query).lines())
        .hasSize(10)
        .allMatch(row -> row.endsWith("|%d|%d".formatted(lastKey / 10, lastKey / 10)));
  }

  private int files() {
    return Integer.parseInt(client.run("SELECT files FROM system.tables WHERE name = 't'"));
  }

  private List<DataFile> layoutFiles() {
    return cluster.manifest("t").part(new TablePart.InLayout("by_v")).files();
  }

  private List<String> plannedJobs() {
    Iterator<Duration> times = List.of(Duration.ZERO, CompactionJobGenerator.DELAY).iterator();
    CompactionJobGenerator planner = new CompactionJobGenerator(cluster.catalog(), times::next);
    assertThat(planner.plan()).isEmpty();
    return planner.plan().stream().map(MaintenanceJob::sql).toList();
  }

  private static int keyOf(String row) {
    return Integer.parseInt(row.substring(0, row.indexOf('|')));
  }
}
