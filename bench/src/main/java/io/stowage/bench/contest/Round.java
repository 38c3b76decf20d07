package io.stowage.bench.contest;

import io.stowage.bench.night.Report;
import java.util.Map;
import java.util.Objects;

/** What the contestants made of one slate of jobs. */
public record Round(int number, long seed, Map<Contestant, Turn> turns) {
  /**
   * Processor times are those of the contestants' processes on this machine.
   *
   * @param othersCpuSeconds spent meanwhile by the others, who should be idle. DuckDB shares its
   *     process with the benchmark, whose own work as a client so shows here.
   */
  public record Turn(double cpuSeconds, double othersCpuSeconds, Report report) {}

  public Turn turn(Contestant contestant) {
    return Objects.requireNonNull(turns.get(contestant));
  }

  public Report report(Contestant contestant) {
    return turn(contestant).report();
  }
}
