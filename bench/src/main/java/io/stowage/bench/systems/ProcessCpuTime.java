package io.stowage.bench.systems;

import java.util.Collection;
import java.util.OptionalDouble;

/** The processor time of processes on this machine, with their compilers and collectors. */
public final class ProcessCpuTime {
  private ProcessCpuTime() {}

  /** What those that still run have used so far, in steps of the kernel's tick, usually 10 ms. */
  public static double seconds(Collection<ProcessHandle> processes) {
    return processes.stream()
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .mapToDouble(time -> time.toMillis() / 1e3)
        .sum();
  }

  /** As {@link #seconds}, but empty for a system that has no process on this machine. */
  public static OptionalDouble secondsIfLocal(Collection<ProcessHandle> processes) {
    return processes.isEmpty() ? OptionalDouble.empty() : OptionalDouble.of(seconds(processes));
  }
}
