package io.stowage.bench.comparison;

import io.stowage.bench.runner.BenchmarkReport;
import io.stowage.bench.runner.ClusterUsageMeter;
import io.stowage.bench.runner.WorkloadRunner;
import io.stowage.bench.workload.BenchmarkJobList;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * A system that is running and has loaded the workload's tables.
 *
 * @param meter present for Stowage
 */
public record RunningSystemUnderTest(
    ComparedSystem contestant, WorkloadRunner runner, Optional<ClusterUsageMeter> meter) {
  /** Those of its processes that are on this machine. */
  List<ProcessHandle> processes() {
    return runner.processes();
  }

  RunningSystemUnderTest oneJobAtATime() {
    return new RunningSystemUnderTest(contestant, runner.oneAtATime(), meter);
  }

  /** Times and checks the jobs. */
  public BenchmarkReport run(
      BenchmarkReport.Setup setup, BenchmarkJobList jobList, WorkloadRunner.TimingListener listener)
      throws SQLException, IOException, InterruptedException {
    if (meter.isEmpty()) {
      return BenchmarkReport.of(setup, runner.run(jobList, listener));
    }
    ClusterUsageMeter.Measurement measurement = meter.get().around(listener);
    BenchmarkReport report = BenchmarkReport.of(setup, runner.run(jobList, measurement));
    return report.with(measurement.result(report.total().costs()));
  }
}
