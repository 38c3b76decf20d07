package io.stowage.bench.network;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;

/**
 * This machine's loopback, left as it is. Its counters include what other programs send over it.
 */
public final class UncappedLoopbackLinks implements ClusterNetworkLinks {
  private static final Path DEVICES = Path.of("/proc/self/net/dev");
  private static final int RECEIVED_BYTES = 1;
  private static final int RECEIVED_PACKETS = 2;
  private static final int DROPPED_PACKETS = 4;

  @Override
  public OptionalDouble capacity(int workers) {
    return OptionalDouble.empty();
  }

  @Override
  public Optional<Counters> counters() throws IOException {
    if (!Files.exists(DEVICES)) {
      return Optional.empty();
    }
    return Files.readAllLines(DEVICES).stream()
        .map(Splitter.onPattern("[ :]").omitEmptyStrings()::splitToList)
        .filter(fields -> fields.getFirst().equals("lo"))
        .map(UncappedLoopbackLinks::counters)
        .findAny();
  }

  private static Counters counters(List<String> fields) {
    return new Counters(
        Long.parseLong(fields.get(RECEIVED_BYTES)),
        Long.parseLong(fields.get(RECEIVED_PACKETS)),
        Long.parseLong(fields.get(DROPPED_PACKETS)));
  }
}
