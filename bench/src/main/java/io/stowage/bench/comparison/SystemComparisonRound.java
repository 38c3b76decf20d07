package io.stowage.bench.comparison;

import io.stowage.bench.runner.BenchmarkReport;
import java.util.Map;
import java.util.Objects;

/** Every compared system's results for one list of jobs. */
public record SystemComparisonRound(
    int number, long seed, Map<ComparedSystem, SystemResult> turns) {
  /**
   * One system's results in a round. Processor times count only processes on this machine.
   *
   * @param othersCpuSeconds spent meanwhile by the other systems, which should be idle. DuckDB runs
   *     in the benchmark's process, so the benchmark's own work as a client shows here too.
   */
  public record SystemResult(double cpuSeconds, double othersCpuSeconds, BenchmarkReport report) {}

  public SystemResult turn(ComparedSystem contestant) {
    return Objects.requireNonNull(turns.get(contestant));
  }

  public BenchmarkReport report(ComparedSystem contestant) {
    return turn(contestant).report();
  }
}
