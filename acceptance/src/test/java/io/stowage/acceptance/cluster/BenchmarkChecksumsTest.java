package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests the checksums with which the benchmark checks runs that are too large for DuckDB. */
final class BenchmarkChecksumsTest {
  @Test
  void laterInvocationsMustAgreeWithTheFirst(@TempDir Path folder)
      throws IOException, SQLException {
    String file = "--checksums=" + folder.resolve("checksums.json");
    try (MultiProcessTestCluster cluster = new MultiProcessTestCluster("--catalogs", "1")) {
      night(cluster, "--load-only").succeeded();

      assertThat(night(cluster, "--no-load", file).succeeded())
          .contains("No answer was checked against DuckDB", "with nothing to compare: 40.");
      assertThat(night(cluster, "--no-load", file, "--planner=blind").succeeded())
          .contains("40 of blind with aware", "with nothing to compare: 0.");

      cluster.execute("INSERT INTO parcels SELECT * FROM parcels");
      ExternalProcessRun mismatched = night(cluster, "--no-load", file);
      assertThat(mismatched.exit()).isOne();
      assertThat(mismatched.out()).contains("differs from the one that aware recorded");
    }
  }

  private static ExternalProcessRun night(MultiProcessTestCluster cluster, String... options) {
    return ExternalProcessRun.run(
        ExternalProcessRun.STOWAGE,
        "bench",
        "night",
        "--scale=0.005",
        "--jobs=40",
        "--warmup=0",
        "--dir=" + cluster.folder(),
        List.of(options));
  }
}
