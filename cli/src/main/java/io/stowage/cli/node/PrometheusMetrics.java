package io.stowage.cli.node;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.stowage.protocol.rpc.SentBytesCounter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A node's metrics in Prometheus's text format. Anybody may read them, so they name no user, table
 * or statement.
 */
final class PrometheusMetrics {
  private static final Path DEVICES = Path.of("/proc/self/net/dev");
  private static final Pattern SAMPLE_VALUE = Pattern.compile("(?m)(?<= )\\d+\\.\\d+(E\\d+)?$");
  private static final int HEADER_LINES = 2;
  private static final int RECEIVED_BYTES = 1;
  private static final int SENT_BYTES = 9;

  private final List<MetricSnapshot> snapshots = new ArrayList<>();

  private PrometheusMetrics() {}

  /** Metrics that the operating system does not provide are left out. */
  static String of(RunningNode node, List<Path> data) {
    PrometheusMetrics metrics = new PrometheusMetrics();
    metrics.gauge("stowage_up", "Whether the node serves.", node.isUp() ? 1 : 0);
    metrics.addProcess(data);
    node.addMetrics(metrics);
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(metrics.snapshots));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // The library writes 1.2345678E7, which neither people nor a shell's arithmetic read well.
    return SAMPLE_VALUE
        .matcher(text.toString(StandardCharsets.UTF_8))
        .replaceAll(value -> new BigDecimal(value.group()).stripTrailingZeros().toPlainString());
  }

  void add(MetricSnapshot metric) {
    snapshots.add(metric);
  }

  void gauge(String name, String help, Number value) {
    gauge(name, help, Map.of(Labels.EMPTY, value.doubleValue()));
  }

  void gauge(String name, String help, Map<Labels, Double> values) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
    values.forEach(
        (labels, value) ->
            gauge.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    add(gauge.build());
  }

  void counter(String name, String help, Number value) {
    add(counter(name, help).dataPoint(point(Labels.EMPTY, value)).build());
  }

  void counter(String name, String help, String label, Map<?, Long> values) {
    CounterSnapshot.Builder counter = counter(name, help);
    values.forEach(
        (key, value) -> counter.dataPoint(point(Labels.of(label, key.toString()), value)));
    add(counter.build());
  }

  /** The library adds the suffix again. */
  private static CounterSnapshot.Builder counter(String name, String help) {
    return CounterSnapshot.builder().name(name.replaceFirst("_total$", "")).help(help);
  }

  private static CounterDataPointSnapshot point(Labels labels, Number value) {
    return CounterDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build();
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
