package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
}
