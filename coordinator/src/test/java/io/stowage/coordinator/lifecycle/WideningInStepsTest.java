package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.layout.Scheme;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The system widens a large table a few slices at a time, and keeps what it has finished. */
class WideningInStepsTest extends InMemoryClusterTestBase {
  private static final String STEP_BYTES = "stowage.placement.stepBytes";
  private static final String DIGEST = "SELECT count(*), sum(k), sum(k * v) FROM ";

  @Override
  int workers() {
    return 36;
  }

  @BeforeEach
  void takeEveryTableForLarge() {
    System.setProperty(STEP_BYTES, "0");
  }

  @AfterEach
  void restoreTheDefault() {
    System.clearProperty(STEP_BYTES);
  }

  private void changeBoth(String statement) {
    List.of("t", "plain").forEach(table -> client.run(statement.formatted(table)));
  }

  private static List<FileId> idsOf(TableManifest table) {
    return table.files().stream().map(DataFile::id).toList();
  }

  @ParameterizedTest
  @CsvSource({
    "HASH (k) SORTED BY (k), 8",
    "HASH (k) PARTITIONS 7, 16",
    "HASH (k) SUBPARTITIONED BY (v) SORTED BY (k), 16",
    "HASH (k) SORTED BY (k), 36"
  })
  void rowsAreCutInPlaceBesideWritersAndMovedOnce(String layout, int width) {
    String rows = " AS SELECT i AS k, i % 3 AS v FROM generate_series(1, 90000) g(i)";
    client.run("CREATE TABLE t PARTITIONED BY " + layout + rows);
    client.run("CREATE TABLE plain UNPARTITIONED" + rows);
    client.run("ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v)");
    SessionTestClient open = cluster.first().connect("ann");
    open.run("BEGIN; INSERT INTO t VALUES (-1, 1); INSERT INTO plain VALUES (-1, 1)");
    String regroup = "ALTER TABLE t REGROUP SLICES " + width;
    TableManifest before = cluster.manifest("t");

    cluster.first().runAsSystem(regroup);
    TableManifest first = cluster.manifest("t");
    assertThat(first.table().layoutVersion()).isEqualTo(before.table().layoutVersion());
    assertThat(idsOf(first)).containsAnyElementsOf(idsOf(before)).isNotEqualTo(idsOf(before));
    open.run("COMMIT");

    TableManifest prepared = cluster.manifest("t");
    for (int step = 0; ; step++) {
      assertThat(step).isLessThan(12);
      cluster.first().runAsSystem(regroup);
      if (cluster.manifest("t").table().layoutVersion() != before.table().layoutVersion()) {
        break;
      }
      changeBoth("DELETE FROM %s WHERE k %% 1000 = " + step);
      assertThat(client.run(DIGEST + "t")).isEqualTo(client.run(DIGEST + "plain"));
      prepared = cluster.manifest("t");
    }

    TableManifest after = cluster.manifest("t");
    List<FileId> cut = idsOf(prepared);
    assertThat(
            after.files().stream()
                .filter(file -> !cut.contains(file.id()))
                .mapToLong(DataFile::rows)
                .sum())
        .isLessThan(90000 / 10);
    assertThat(client.run(DIGEST + "t")).isEqualTo(client.run(DIGEST + "plain"));

    cluster.repair();
    Scheme slices = after.table().layout().slices().orElseThrow();
    assertThat(slices.partitions()).isEqualTo(width);
    for (DataFile file : cluster.manifest("t").files()) {
      int slice = file.interval().from().map(slices::partitionOf).orElse(0);
      List<WorkerId> home =
          cluster.catalog().topology().placement().homeOfSlice(slices, slice).members();
      assertThat(Set.copyOf(file.readers())).containsAll(home);
    }
    assertThat(client.run("SELECT count(*) FROM t a JOIN t b USING (k) WHERE a.k % 7 = 1"))
        .isEqualTo(client.run("SELECT count(*) FROM plain WHERE k % 7 = 1"));
  }
}
