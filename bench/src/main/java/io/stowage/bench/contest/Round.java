package io.stowage.bench.contest;

import io.stowage.bench.night.Report;
import java.util.Map;
import java.util.Objects;

/** Every compared system's results for one list of jobs. */
public record Round(int number, long seed, Map<Contestant, Turn> turns) {
  /**
   * One system's results in a round. Processor times count only processes on this machine.
   *
   * @param othersCpuSeconds spent meanwhile by the other systems, which should be idle. DuckDB runs
   *     in the benchmark's process, so the benchmark's own work as a client shows here too.
   */
  public record Turn(double cpuSeconds, double othersCpuSeconds, Report report) {}

  public Turn turn(Contestant contestant) {
    return Objects.requireNonNull(turns.get(contestant));
  }

  public Report report(Contestant contestant) {
    return turn(contestant).report();
  }
}
