package io.stowage.bench.systems;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.regex.Pattern;

/** The processor time of processes on this machine, with their compilers and collectors. */
public final class ProcessCpuTime {
  /** Linux cuts the names of threads after 15 characters. */
  private static final Pattern COMPILER_THREAD = Pattern.compile("C[12] CompilerThre\\s*");

  private ProcessCpuTime() {}

  /** What those that still run have used so far, in steps of the kernel's tick, usually 10 ms. */
  public static double seconds(Collection<ProcessHandle> processes) {
    return processes.stream()
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .mapToDouble(time -> time.toMillis() / 1e3)
        .sum();
  }

  /**
   * The part of {@link #seconds} that the JVMs' just-in-time compilers have used, which shows how
   * far from warm they are. It is 0 off Linux, and leaves out compiler threads that have ended.
   */
  public static double compilerSeconds(Collection<ProcessHandle> processes) {
    return processes.parallelStream()
        .map(process -> new File("/proc/%d/task".formatted(process.pid())).listFiles())
        .filter(Objects::nonNull)
        .flatMap(Arrays::stream)
        .mapToDouble(thread -> secondsIfCompiler(thread.toPath()))
        .sum();
  }

  private static double secondsIfCompiler(Path thread) {
    try {
      if (!COMPILER_THREAD.matcher(Files.readString(thread.resolve("comm"))).matches()) {
        return 0;
      }
      String statistics = Files.readString(thread.resolve("schedstat"));
      return Long.parseLong(statistics.substring(0, statistics.indexOf(' '))) / 1e9;
    } catch (IOException _) {
      // The thread has just ended.
      return 0;
    }
  }

  /** As {@link #seconds}, but empty for a system that has no process on this machine. */
  public static OptionalDouble secondsIfLocal(Collection<ProcessHandle> processes) {
    return processes.isEmpty() ? OptionalDouble.empty() : OptionalDouble.of(seconds(processes));
  }
}
