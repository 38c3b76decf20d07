package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.table.RangeGrowthPolicy;
import io.stowage.coordinator.maintenance.CompactionJobGenerator;
import io.stowage.coordinator.maintenance.MaintenanceRunner;
import io.stowage.coordinator.maintenance.RangeGrowthJobGenerator;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeGrowthTest extends InMemoryClusterTestBase {
  private static final String RANGES =
      "PARTITIONED BY RANGE (k) BOUNDS (20000, 40000) SORTED BY (k)";

  private Duration now = Duration.ZERO;
  private RangeGrowthJobGenerator generator;

  @BeforeEach
  void startGenerator() {
    generator = new RangeGrowthJobGenerator(cluster.catalog(), () -> now);
  }

  private static String keys(int from, int to, int step) {
    return "SELECT i AS k FROM generate_series(%d, %d, %d) g(i)".formatted(from, to - 1, step);
  }

  /** Runs the background jobs that become due within the usual delay. */
  private void maintain() {
    MaintenanceRunner runner =
        new MaintenanceRunner(
            cluster.catalog(), cluster.first().view, cluster.first().jobs, () -> now);
    runner.step(generator);
    now = now.plus(CompactionJobGenerator.DELAY);
    runner.step(generator);
  }

  private String rowsByPartition(String table) {
    return client
        .run(
            "SELECT row_count FROM system.partitions WHERE table_name = '%s' ORDER BY partition_index"
                .formatted(table))
        .replace('\n', ' ');
  }

  private TablePartitioning.Partitioned ranges(String table) {
    return RangeGrowthPolicy.rangesOf(cluster.manifest(table).table()).orElseThrow();
  }

  private List<Copyset> homes(String table) {
    Scheme slices = ranges(table).slices();
    return IntStream.range(0, slices.partitions())
        .mapToObj(slice -> cluster.first().view.topology().placement().homeOfSlice(slices, slice))
        .toList();
  }

  @Test
  void theLastPartitionIsCutAndTheOthersStayWhereTheyAre() {
    client.run("CREATE TABLE t " + RANGES + " AS " + keys(0, 60_000, 1));
    List<FileId> firstFiles =
        cluster.manifest("t").files().stream().limit(2).map(DataFile::id).toList();
    List<Copyset> firstHomes = homes("t");
    client.run("INSERT INTO t " + keys(60_000, 80_000, 1));
    maintain();
    assertThat(rowsByPartition("t")).isEqualTo("20000 20000 40000");
    client.run("INSERT INTO t " + keys(80_000, 170_000, 1));
    maintain();
    assertThat(rowsByPartition("t")).isEqualTo("20000 ".repeat(8) + "10000");
    assertThat(
            cluster
                .first()
                .connect("bob")
                .run(
                    "SELECT count(*) FROM system.jobs WHERE user_name = 'system' AND shuffled_bytes <= naive_bytes"))
        .isEqualTo("1");
    assertThat(cluster.manifest("t").files())
        .map(DataFile::id)
        .startsWith(firstFiles.toArray(FileId[]::new));
    assertThat(homes("t").subList(0, 3)).isEqualTo(firstHomes);
    assertThat(Set.copyOf(homes("t").subList(3, 9))).hasSizeGreaterThan(1);
    assertThat(client.run("SELECT count(DISTINCT k), sum(k) FROM t"))
        .isEqualTo("170000|14449915000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ADD other text",
        "RENAME k TO l",
        "DROP v",
        "ALTER v TYPE text",
        "REGROUP SLICES 1"
      })
  void aSplitThatIsDueOutlastsAChangeThatSetsNoBounds(String change) {
    String rows = "SELECT k, 0 AS v FROM (%s) r";
    client.run("CREATE TABLE t " + RANGES + " AS " + rows.formatted(keys(0, 60_000, 1)));
    client.run("INSERT INTO t " + rows.formatted(keys(60_000, 170_000, 1)));
    client.run("ALTER TABLE t " + change);
    client.run("BEGIN; ALTER TABLE t ADD note text; COMMIT");
    maintain();
    assertThat(rowsByPartition("t").split(" ")).hasSizeGreaterThan(3);
  }

  @Test
  void aSplitIsDueThoughTheTransactionOfTheInsertAddsAColumn() {
    client.run("CREATE TABLE t " + RANGES + " AS " + keys(0, 60_000, 1));
    client.run("BEGIN");
    client.run("INSERT INTO t " + keys(60_000, 170_000, 1));
    client.run("ALTER TABLE t ADD COLUMN note text");
    assertThat(client.run("COMMIT")).isEqualTo("COMMIT");
    maintain();
    assertThat(rowsByPartition("t").split(" ")).hasSizeGreaterThan(3);
    assertThat(client.run("SELECT count(*), count(note) FROM t")).isEqualTo("170000|0");
  }

  @Test
  void aChangeOfColumnsDoesNotUndoBoundsThatWereJustSet() {
    client.run("CREATE TABLE t " + RANGES + " AS " + keys(0, 170_000, 1));
    client.run("ALTER TABLE t ADD a text");
    maintain();
    assertThat(rowsByPartition("t")).isEqualTo("20000 20000 130000");
    client.run("INSERT INTO t VALUES (170000); ALTER TABLE t ADD b text");
    client.run("ALTER TABLE t SET " + RANGES.replace("40000", "30000"));
    client.run("ALTER TABLE t ADD c text");
    maintain();
    assertThat(rowsByPartition("t")).isEqualTo("20000 10000 140001");
  }

  @ParameterizedTest
  @ValueSource(strings = {"to_json(k)", "ARRAY[to_json(k)]"})
  void aKeyOfJsonIsSplitByItsText(String key) {
    client.run(
        "CREATE TABLE t PARTITIONED BY RANGE (j) PARTITIONS 2 AS SELECT %s AS j, k FROM (%s) r"
            .formatted(key, keys(0, 1000, 1)));
    client.run("ALTER TABLE t SPLIT PARTITION 0");
    assertThat(rowsByPartition("t").split(" ")).hasSize(3).doesNotContain("0");
    client.run("ALTER TABLE t SPLIT LARGE PARTITIONS TARGET 50 ROWS");
    assertThat(rowsByPartition("t").split(" ")).allMatch(rows -> Integer.parseInt(rows) <= 100);
    assertThat(client.run("SELECT count(*), sum(k) FROM t")).isEqualTo("1000|499500");
  }

  @Test
  void aSplitWaitsForATransactionThatHasWrittenToTheTable() {
    client.run("CREATE TABLE t " + RANGES + " AS " + keys(0, 60_000, 1));
    client.run("INSERT INTO t " + keys(60_000, 170_000, 1));
    client.run("BEGIN; INSERT INTO t VALUES (170000)");
    maintain();
    assertThat(client.run("COMMIT")).isEqualTo("COMMIT");
    now = now.plusHours(1);
    maintain();
    assertThat(rowsByPartition("t")).endsWith("20000 10001");
  }

  @Test
  void aSiblingAdoptsTheNewBoundsAndStillJoinsInPlace() {
    for (String table : List.of("t", "u")) {
      client.run("CREATE TABLE %s (k bigint) %s".formatted(table, RANGES));
    }
    cluster
        .first()
        .connect("bob")
        .run("CREATE TABLE others (k bigint) " + RANGES + "; INSERT INTO others VALUES (1)");
    client.run("INSERT INTO t " + keys(0, 120_000, 1) + "; INSERT INTO u " + keys(0, 120_000, 100));
    maintain();
    maintain();
    assertThat(ranges("u")).isEqualTo(ranges("t"));
    assertThat(ranges("t").partitions()).isEqualTo(6);
    assertThat(ranges("others").slices().partitions()).isEqualTo(3);
    client.run("SET broadcast = off; CREATE TABLE j AS SELECT k FROM t JOIN u USING (k)");
    assertThat(client.lastJob("output_rows, shuffled_bytes, sorted_rows")).isEqualTo("1200|0|0");
  }

  @Test
  void anInsertThatRacesItIsKept() {
    client.run("CREATE TABLE t " + RANGES + " AS " + keys(40_000, 41_000, 1));
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(JobCatalogCommand.Commit.class, () -> other.run("INSERT INTO t VALUES (50000)"));
    client.run("ALTER TABLE t SPLIT LARGE PARTITIONS TARGET 400 ROWS");
    assertThat(rowsByPartition("t")).isEqualTo("0 0 400 400 201");
  }

  @Test
  void aPartitionOfOneKeyIsTriedLessAndLessOften() {
    client.run(
        "CREATE TABLE t (k bigint) "
            + RANGES
            + "; INSERT INTO t SELECT 50000 FROM generate_series(1, 50000)");
    IntStream.range(0, 16).forEach(_ -> maintain());
    assertThat(
            cluster
                .first()
                .connect("bob")
                .run("SELECT count(*) FROM system.jobs WHERE user_name = 'system'"))
        .isEqualTo("4");
    assertThat(ranges("t").partitions()).isEqualTo(3);
  }

  @Test
  void onlyRangeTablesGrow() {
    makeT("PARTITIONED BY HASH (k)");
    assertThat(client.error("ALTER TABLE t SPLIT LARGE PARTITIONS")).startsWith("55000");
  }
}
