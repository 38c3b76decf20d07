package io.stowage.cli.node;

import io.stowage.protocol.rpc.SentBytesCounter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * A node's metrics in Prometheus's text format. Anybody may read them, so they name no user, table
 * or statement.
 */
final class PrometheusMetrics {
  private static final Path DEVICES = Path.of("/proc/self/net/dev");
  private static final int HEADER_LINES = 2;
  private static final int RECEIVED_BYTES = 1;
  private static final int SENT_BYTES = 9;

  private final StringBuilder text = new StringBuilder();

  private PrometheusMetrics() {}

  /** Metrics that the operating system does not provide are left out. */
  static String of(RunningNode node, List<Path> data) {
    PrometheusMetrics metrics = new PrometheusMetrics();
    metrics.gauge("stowage_up", "Whether the node serves.", node.isUp() ? 1 : 0);
    metrics.addProcess(data);
    node.addMetrics(metrics);
    return metrics.text.toString();
  }

  void gauge(String name, String help, Number value) {
    describe(name, "gauge", help);
    sample(name, value);
  }

  void counter(String name, String help, Number value) {
    describe(name, "counter", help);
    sample(name, value);
  }

  /** A counter with one label, whose values need no escaping. */
  void counter(String name, String help, String label, Map<?, Long> values) {
    describe(name, "counter", help);
    values.forEach((key, value) -> sample("%s{%s=\"%s\"}".formatted(name, label, key), value));
  }

  private void describe(String name, String type, String help) {
    text.append("# HELP %s %s\n# TYPE %s %s\n".formatted(name, help, name, type));
  }

  private void sample(String series, Number value) {
    text.append(series)
        .append(' ')
        .append(new BigDecimal(value.toString()).stripTrailingZeros().toPlainString())
        .append('\n');
  }

  private void addProcess(List<Path> data) {
    Runtime runtime = Runtime.getRuntime();
    gauge(
        "stowage_heap_used_bytes",
        "The heap in use, garbage included.",
        runtime.totalMemory() - runtime.freeMemory());
    gauge("stowage_heap_limit_bytes", "The largest size of the heap.", runtime.maxMemory());
    gauge(
        "stowage_disk_free_bytes",
        "Free space on the disks of the node's folders.",
        data.stream().mapToLong(folder -> folder.toFile().getUsableSpace()).sum());
    counter("stowage_sent_bytes_total", "Bytes sent to other nodes.", SentBytesCounter.total());
    ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .ifPresent(
            time -> counter("process_cpu_seconds_total", "Processor time.", time.toMillis() / 1e3));
    if (Files.exists(DEVICES)) {
      List<List<String>> devices =
          deviceLines().stream()
              .skip(HEADER_LINES)
              .map(line -> List.of(line.strip().split("[ :]+", -1)))
              .filter(fields -> !fields.getFirst().equals("lo"))
              .toList();
      counter(
          "machine_network_received_bytes_total",
          "Bytes that the whole machine has received.",
          sum(devices, RECEIVED_BYTES));
      counter(
          "machine_network_sent_bytes_total",
          "Bytes that the whole machine has sent.",
          sum(devices, SENT_BYTES));
    }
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
