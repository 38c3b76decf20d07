package io.stowage.bench.systems;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Reads and sets the cores on which a process may run. Linux only. */
public final class CoreAffinity {
  private static final String ALLOWED = "Cpus_allowed_list:";

  private CoreAffinity() {}

  /** Pins all threads of a process to the {@code cores}, as 0-15. Later ones inherit that. */
  public static void pin(long pid, String cores) throws IOException {
    SubprocessRunner.run(
        "taskset", "--all-tasks", "--cpu-list", "--pid", cores, Long.toString(pid));
  }

  /** The numbers of the cores that this process may use. */
  public static List<Integer> allowedCores() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(ALLOWED))
        .flatMap(line -> Splitter.on(',').splitToStream(line.substring(ALLOWED.length()).strip()))
        .map(range -> Splitter.on('-').splitToStream(range).map(Integer::valueOf).toList())
        .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
        .toList();
  }
}
