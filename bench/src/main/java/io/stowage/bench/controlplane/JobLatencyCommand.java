package io.stowage.bench.controlplane;

import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.runner.BenchmarkJobStatistics;
import io.stowage.bench.systems.CpuTimeByRoleMeter;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.NoNaiveFallbackAssertion;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.systems.TemporaryClusterOptions;
import io.stowage.bench.workload.WorkloadJob;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ./stowage bench latency}: times trivial jobs from submission to durable publication. */
@Command(
    name = "latency",
    description =
        "Times trivial jobs, one at a time, from submit to durable publish on a temporary local cluster.",
    showDefaultValues = true)
public final class JobLatencyCommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin TemporaryClusterOptions premises;

  @Option(names = "--workers", paramLabel = "N", description = "Workers of the cluster.")
  int workers = 4;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The length of the measurement, and of the warm-up before it.")
  int seconds = 20;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    Duration length = Duration.ofSeconds(seconds);
    try (TemporaryFolder scratch = premises.scratch();
        LocalClusterController cluster = premises.cluster(scratch)) {
      cluster.start(List.of("--workers", Integer.toString(workers), "--worker-memory", "1g"));
      try (var _ = new NoNaiveFallbackAssertion(cluster.urls());
          SystemUnderTest system = new StowageSystemUnderTest(cluster.urls(), "aware")) {
        system.run(
            ClosedLoopJobSubmitter.job(
                "depots",
                "UNPARTITIONED PARTITIONS 1",
                "SELECT id, id % 7 AS region FROM generate_series(1, 1000) g(id)"));
        ClosedLoopJobSubmitter.run(system, 1, length, JobLatencyCommand::job);
        CpuTimeByRoleMeter meter = new CpuTimeByRoleMeter(cluster.nodes());
        List<Double> times = ClosedLoopJobSubmitter.run(system, 1, length, JobLatencyCommand::job);
        BenchmarkJobStatistics.Percentiles percentiles =
            BenchmarkJobStatistics.Percentiles.of(times.stream().mapToDouble(time -> time));
        command
            .commandLine()
            .getOut()
            .printf(
                Locale.ROOT,
                "latency jobs=%d p50_ms=%.1f p99_ms=%.1f coordinator_cpu_ms=%.1f catalog_cpu_ms=%.1f worker_cpu_ms=%.1f%n",
                times.size(),
                percentiles.p50(),
                percentiles.p99(),
                meter.millis("coordinator") / times.size(),
                meter.millis("catalog") / times.size(),
                meter.millis("worker") / times.size());
      }
    }
    return ExitCode.OK;
  }

  /** A client's n-th job. No two jobs have the same text or the same target. */
  private static WorkloadJob job(int client, int n) {
    return ClosedLoopJobSubmitter.job(
        "output_%d_%d".formatted(client, n),
        "",
        "SELECT region, count(*) AS depots FROM depots WHERE id <> %d GROUP BY region"
            .formatted(n));
  }
}
