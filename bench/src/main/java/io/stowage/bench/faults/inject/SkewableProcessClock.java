package io.stowage.bench.faults.inject;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A wall clock that can be set apart from the machine's, for the processes that are started with
 * its {@link #environment}. libfaketime reads the offset from a file, once a second.
 */
public record SkewableProcessClock(Path offsetFile) {
  private static final Optional<Path> LIBRARY =
      Stream.of("/usr/lib/x86_64-linux-gnu", "/usr/lib/aarch64-linux-gnu", "/usr/lib64", "/usr/lib")
          .map(folder -> Path.of(folder, "faketime", "libfaketimeMT.so.1"))
          .filter(Files::exists)
          .findFirst();

  public static boolean isPossible() {
    return LIBRARY.isPresent();
  }

  /** The monotonic clock is left alone, as it is when a real machine's clock is set. */
  public Map<String, String> environment() {
    return Map.of(
        "LD_PRELOAD", LIBRARY.orElseThrow().toString(),
        "FAKETIME_TIMESTAMP_FILE", offsetFile.toString(),
        "FAKETIME_CACHE_DURATION", "1",
        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
        "FAKETIME_FORCE_MONOTONIC_FIX", "0",
        "FAKETIME_DISABLE_SHM", "1",
        "NO_FAKE_STAT", "1");
  }

  public void set(Duration offset) throws IOException {
    Files.createDirectories(offsetFile.resolveSibling("."));
    Path next = offsetFile.resolveSibling(offsetFile.getFileName() + ".next");
    Files.writeString(next, "%+d".formatted(offset.toSeconds()));
    Files.move(next, offsetFile, StandardCopyOption.ATOMIC_MOVE);
  }

  /** The offset that a process on this clock sees. */
  Duration measure() throws IOException {
    ProcessBuilder date = new ProcessBuilder("date", "+%s");
    date.environment().putAll(environment());
    try (var output = date.start().inputReader()) {
      return Duration.between(
          Instant.now(), Instant.ofEpochSecond(Long.parseLong(output.readLine())));
    }
  }
}
