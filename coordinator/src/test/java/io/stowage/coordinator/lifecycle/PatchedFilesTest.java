package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Patches whose files are damaged, or no longer where they were written. */
class PatchedFilesTest extends InMemoryClusterTestBase {
  private static final String JOB =
      "CREATE OR REPLACE TABLE o PARTITIONED BY HASH (k) AS SELECT k, sum(v) AS total, CASE WHEN k = 500 THEN 'landmark' END AS note FROM t GROUP BY k";

  @Override
  int workers() {
    return 6;
  }

  @BeforeEach
  void runFirstNight() {
    makeT("PARTITIONED BY HASH (k) PARTITIONS 6");
    client.run("SET incremental = always; DELETE FROM t WHERE k <= 30; " + JOB);
    cluster.repair();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void aFileIsKeptOnlyIfSomeCopyIsIntact(int intact, boolean inputChanges) throws IOException {
    List<Path> copies = cluster.keptFilesWith("landmark");
    assertThat(copies).hasSize(3);
    for (Path copy : copies.subList(intact, 3)) {
      Files.write(copy, new byte[(int) Files.size(copy)]);
    }
    if (inputChanges) {
      client.run("INSERT INTO t VALUES (5000, 0)");
    }
    client.run(JOB);
    assertThat(client.lastJob("reused_rows")).isEqualTo(intact == 0 ? "0" : "970");
    assertThat(client.run("SELECT sum(total), max(note) FROM o")).isEqualTo("4365|landmark");
  }

  @Test
  void anOldDeletionVectorIsFoundAfterRepairHasMovedItsFile() {
    client.run("DELETE FROM t WHERE k <= 60");
    for (int lost = 0; lost < 3; lost++) {
      cluster.repair();
      cluster.killAndDeclareDead(cluster.engine().workers().get(lost));
      cluster.advanceClock(Duration.ofMinutes(30));
      cluster.repair();
    }
    client.run(JOB);
    assertThat(client.lastJob("reused_rows")).isEqualTo("940");
    assertThat(client.run("SELECT count(*), min(k) FROM o")).isEqualTo("940|61");
  }
}
