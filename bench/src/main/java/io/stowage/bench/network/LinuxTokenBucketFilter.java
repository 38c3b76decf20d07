package io.stowage.bench.network;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stowage.bench.systems.SubprocessRunner;
import java.io.IOException;
import java.util.Locale;

/**
 * Linux's token bucket filter, which makes a device behave like a slow link: packets queue for up
 * to 50 ms, and those that do not fit in the queue are dropped.
 */
final class LinuxTokenBucketFilter {
  private LinuxTokenBucketFilter() {}

  /** The shell command that limits what a device sends. */
  static String add(String device, double megabits) {
    return String.format(
        Locale.ROOT,
        "tc qdisc add dev %s root tbf rate %.0fkbit burst 128k latency 50ms",
        device,
        megabits * 1000);
  }

  static String delete(String device) {
    return "tc qdisc del dev %s root".formatted(device);
  }

  /** Summed over the filters in this process's network namespace, since they were added. */
  static ClusterNetworkLinks.Counters counters() throws IOException {
    long bytes = 0;
    long packets = 0;
    long drops = 0;
    for (JsonNode queue :
        new ObjectMapper().readTree(SubprocessRunner.run("tc", "-s", "-j", "qdisc"))) {
      if (queue.path("kind").asText().equals("tbf")) {
        bytes += queue.path("bytes").asLong();
        packets += queue.path("packets").asLong();
        drops += queue.path("drops").asLong();
      }
    }
    return new ClusterNetworkLinks.Counters(bytes, packets, drops);
  }
}
