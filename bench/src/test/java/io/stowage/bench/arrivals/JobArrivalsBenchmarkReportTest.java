package io.stowage.bench.arrivals;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.runner.BenchmarkJobOutcome.Verdict;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class JobArrivalsBenchmarkReportTest {
  @Test
  void aJobThatRunsAtTheFirstFaultCountsAsOneUnderFaults() {
    List<JobArrivalOutcome> jobs = List.of(job("a", 0, 2), job("b", 8, 12), job("c", 20, 28));
    Map<String, JobArrivalCost> costs =
        Map.of(
            "a", new JobArrivalCost(6000, 4, 1e6, 0), "b", new JobArrivalCost(20000, 8, 2e6, 5e6));

    List<String> lines =
        new JobArrivalsBenchmarkReport(0, jobs, 10, 28, 0, Map.of(), costs, List.of()).lines();

    assertThat(lines)
        .contains(
            "size=small jobs=3 p50_s=4 p99_s=8 max_s=8 total_s=14"
                + " before_faults_jobs=1 before_faults_p50_s=2 before_faults_p99_s=2"
                + " during_faults_jobs=2 during_faults_p50_s=4 during_faults_p99_s=8"
                + " costed_jobs=2 p50_cores=3 p50_workers=4 exchanged_mb=3 repeated_mb=5");
  }

  private static JobArrivalOutcome job(String name, double sent, double ended) {
    return new JobArrivalOutcome(name, "small", 0, sent, sent, ended, Verdict.RIGHT, null);
  }
}
