package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The freight night and TPC-H on real processes, through pgJDBC, with every answer checked against
 * DuckDB.
 */
final class BenchmarkWorkloadsTest {
  private static final List<String> PLANNERS = List.of("aware", "blind", "naive");

  @ParameterizedTest
  @ValueSource(strings = {"night --jobs 40 --scale 0.03", "tpch --jobs 22 --scale 0.03"})
  void everyPlannerAgreesWithDuckDb(String workload, @TempDir Path folder)
      throws IOException, SQLException {
    try (MultiProcessTestCluster cluster = new MultiProcessTestCluster("--workers", "4")) {
      for (String planner : PLANNERS) {
        String load = planner.equals(PLANNERS.getFirst()) ? "" : " --no-load";
        Object[] words =
            "bench %s --warmup 0 --planner %s%s".formatted(workload, planner, load).split(" ", -1);
        assertThat(cluster.stowage(words).succeeded()).contains(" wrong=0 failed=0 ");
      }

      assertThat(
              cluster.rows(
                  "SELECT target FROM system.jobs WHERE retries > 0 OR shuffled_bytes > naive_bytes"))
          .isEmpty();
      assertThat(
              cluster.rows(
                  """
                  SELECT a.shuffled_bytes <= a.naive_bytes AND a.naive_bytes <= n.shuffled_bytes
                  FROM system.jobs a JOIN system.jobs n ON n.sql_text = a.sql_text
                  WHERE a.planner = 'aware' AND n.planner = 'naive' AND a.sql_text LIKE 'CREATE%' AND a.inputs NOT LIKE '%night%'
                  """))
          .as("jobs within the bytes that the naive plan really moved")
          .hasSizeGreaterThanOrEqualTo(20)
          .containsOnly("t");
      if (workload.startsWith("night")) {
        jobsArriveAsSeveralUsers(cluster, folder.resolve("references"));
      }
    }
  }

  @Test
  void simulatedWorkersRunEveryKindOfJobWhileACoordinatorIsAdded() {
    String words = "bench headroom --workers 12 --coordinators 1,2 --concurrency 5 --seconds 3";
    assertThat(
            ExternalProcessRun.run(
                    ExternalProcessRun.STOWAGE, List.<Object>of((Object[]) words.split(" ", -1)))
                .succeeded())
        .contains("12 STAND-IN workers")
        .containsPattern("(?m)^ +2 +[0-9]");
  }

  /** Runs twice, to test that the second run copes with the users that the first one created. */
  private static void jobsArriveAsSeveralUsers(MultiProcessTestCluster cluster, Path references) {
    List<Object> refer = List.of("bench", "references", references, "--scale", 0.01, "--jobs", 12);
    ExternalProcessRun.run(ExternalProcessRun.STOWAGE, refer).succeeded();
    List<Object> send =
        List.of(
            "bench",
            "arrivals",
            references,
            "--jobs",
            24,
            "--seconds",
            1,
            "--users",
            3,
            "--url",
            cluster.urls().getFirst());
    assertThat(ExternalProcessRun.run(ExternalProcessRun.STOWAGE, send).succeeded())
        .containsPattern("\\busers=3\\b");
    assertThat(ExternalProcessRun.run(ExternalProcessRun.STOWAGE, send, "--no-load").succeeded())
        .containsPattern("\\busers=3\\b");
  }
}
