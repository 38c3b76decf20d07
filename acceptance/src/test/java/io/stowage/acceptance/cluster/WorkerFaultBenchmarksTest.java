package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs the benchmarks of slow and pausing workers at a tiny size, at which times mean nothing. */
final class WorkerFaultBenchmarksTest {
  private static final String TINY =
      " --workers 3 --worker-memory 600m --no-pin --scale 0.001 --slow-workers 1 --every 0.2 --pause 0.1";

  @Test
  void everyJobOfAnUnevenFleetIsRight() {
    assertThat(bench("uneven-fleet --seconds 1 --warmup-seconds 0.1"))
        .containsPattern("slow_faults=[1-9].* pauses_faults=[1-9].* wrong_or_failed=0");
  }

  @Test
  void aLongJobIsRightBesideASlowWorker() {
    assertThat(bench("long-job --seconds 0 --repeats 3 --faults slow"))
        .containsPattern("slow_faults=[1-9].* repeats=3 wrong_or_failed=0");
  }

  private static String bench(String words) {
    return ExternalProcessRun.run(
            ExternalProcessRun.STOWAGE, "bench", List.of((words + TINY).split(" ")))
        .succeeded();
  }
}
