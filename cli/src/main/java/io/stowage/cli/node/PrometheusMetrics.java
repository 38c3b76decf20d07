package io.stowage.cli.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** A node's processor time and its machine's network counters, in Prometheus's text format. */
final class PrometheusMetrics {
  private static final Path DEVICES = Path.of("/proc/self/net/dev");
  private static final int HEADER_LINES = 2;
  private static final int RECEIVED_BYTES = 1;
  private static final int SENT_BYTES = 9;

  private PrometheusMetrics() {}

  /** Metrics that the operating system does not provide are left out. */
  static String text() {
    StringBuilder text = new StringBuilder();
    ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .ifPresent(
            time ->
                text.append(
                    String.format(
                        Locale.ROOT, "process_cpu_seconds_total %.2f\n", time.toMillis() / 1e3)));
    if (Files.exists(DEVICES)) {
      List<List<String>> devices =
          deviceLines().stream()
              .skip(HEADER_LINES)
              .map(line -> List.of(line.strip().split("[ :]+", -1)))
              .filter(fields -> !fields.getFirst().equals("lo"))
              .toList();
      text.append("machine_network_received_bytes_total " + sum(devices, RECEIVED_BYTES) + "\n");
      text.append("machine_network_sent_bytes_total " + sum(devices, SENT_BYTES) + "\n");
    }
    return text.toString();
  }

  private static List<String> deviceLines() {
    try {
      return Files.readAllLines(DEVICES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long sum(List<List<String>> devices, int field) {
    return devices.stream().mapToLong(fields -> Long.parseLong(fields.get(field))).sum();
  }
}
