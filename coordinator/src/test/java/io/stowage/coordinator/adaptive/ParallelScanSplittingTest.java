package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.TableManifest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table of one partition, on workers of four cores. */
final class ParallelScanSplittingTest {
  @TempDir Path folder;

  @Test
  void oneLargePartitionIsReadByAllCoresOfAWorkerAndEachRowOnce() throws InterruptedException {
    try (PlanRunnerFixture fixture = new PlanRunnerFixture(folder, 2, 4)) {
      for (String layout : List.of("UNPARTITIONED", "PARTITIONED BY RANGE (id)")) {
        fixture.run(
            "CREATE OR REPLACE TABLE one %s PARTITIONS 1 SORTED BY (id) AS SELECT i AS id FROM generate_series(1, 1200000) g(i)"
                .formatted(layout));
        List<Integer> widths = new ArrayList<>();
        fixture.interceptor =
            (_, tasks, send) -> {
              widths.add(tasks.size());
              return send.get();
            };
        fixture.run("CREATE OR REPLACE TABLE odd AS SELECT id FROM one WHERE id % 2 = 1");

        assertThat(widths).containsExactly(4);
        assertThat(fixture.run("SELECT count(*), sum(id) FROM odd").rows())
            .containsExactly("600000 360000000000");
        assertThat(fixture.run("SELECT id FROM odd ORDER BY id LIMIT 2 OFFSET 299999").rows())
            .containsExactly("599999", "600001");
      }
    }
  }

  @Test
  void aPartitionOfSeveralFilesIsReadInItsOrder() throws InterruptedException {
    try (PlanRunnerFixture fixture = new PlanRunnerFixture(folder, 2, 4)) {
      String make =
          "CREATE TABLE %s UNPARTITIONED PARTITIONS 1 AS SELECT i AS n FROM generate_series(%d, %d) g(i) ORDER BY i";
      fixture.run(make.formatted("early", 1, 400_000));
      fixture.run(make.formatted("scans", 400_001, 1_200_000));
      List<DataFile> early = Objects.requireNonNull(fixture.manifests.get("early")).files();
      fixture.manifests.computeIfPresent(
          "scans",
          (_, late) ->
              new TableManifest(
                  late.table(), Stream.concat(early.stream(), late.files().stream()).toList()));

      assertThat(fixture.run("SELECT n FROM scans WHERE n % 1000 = 0").rows())
          .isEqualTo(IntStream.rangeClosed(1, 1200).mapToObj(i -> i + "000").toList());
    }
  }
}
