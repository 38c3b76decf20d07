package io.stowage.bench.network;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;

/**
 * Links that the benchmark leaves as they are.
 *
 * @param megabits the speed of each worker's link, if the user has stated it
 * @param loopback whether the cluster is on this machine. The counters then include whatever other
 *     programs send over loopback.
 */
public record ExistingLinks(Optional<Double> megabits, boolean loopback) implements Links {
  private static final Path DEVICES = Path.of("/proc/self/net/dev");
  private static final int RECEIVED_BYTES = 1;
  private static final int DROPPED_PACKETS = 4;

  @Override
  public OptionalDouble capacity(int workers) {
    return megabits.stream().mapToDouble(each -> workers * Links.bytesPerSecond(each)).findAny();
  }

  @Override
  public Optional<Counters> counters() throws IOException {
    if (!loopback || !Files.exists(DEVICES)) {
      return Optional.empty();
    }
    return Files.readAllLines(DEVICES).stream()
        .map(Splitter.onPattern("[ :]").omitEmptyStrings()::splitToList)
        .filter(fields -> fields.getFirst().equals("lo"))
        .map(ExistingLinks::counters)
        .findAny();
  }

  private static Counters counters(List<String> fields) {
    return new Counters(
        Long.parseLong(fields.get(RECEIVED_BYTES)), Long.parseLong(fields.get(DROPPED_PACKETS)));
  }
}
