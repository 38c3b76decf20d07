package io.stowage.bench.network;

import io.stowage.model.metric.WorkCounter;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Reads the counters that workers serve at {@code /metrics}. A worker that stops answering keeps
 * its last values, so the sums never fall when a machine is lost.
 */
public final class WorkerMetricsScraper {
  private static final int TIMEOUT_MILLIS = 5000;

  private final List<URI> pages;
  private final Map<URI, Properties> latest = new ConcurrentHashMap<>();

  /** Fails unless every one of the workers answers. Each is given as its {@code host:port}. */
  public WorkerMetricsScraper(List<String> addresses) throws IOException {
    pages =
        addresses.stream()
            .map(address -> URI.create("http://%s/metrics".formatted(address)))
            .distinct()
            .toList();
    for (URI page : pages) {
      try {
        read(page);
      } catch (IOException e) {
        throw new IOException("could not read %s: %s".formatted(page, e), e);
      }
    }
  }

  public OptionalDouble cpuSeconds() {
    return sum("process_cpu_seconds_total");
  }

  public OptionalDouble receivedBytes() {
    return sum("machine_network_received_bytes_total");
  }

  /** What the workers have sent to other nodes. */
  public OptionalDouble sentBytes() {
    return sum("stowage_sent_bytes_total");
  }

  /** The sums of the workers' {@link WorkCounter}s, by label. An older release has none. */
  public Map<String, Long> workCounts() {
    refreshAll();
    Map<String, Long> counts = new LinkedHashMap<>();
    for (WorkCounter counter : WorkCounter.values()) {
      latestSum(counter.metric()).ifPresent(sum -> counts.put(counter.label(), (long) sum));
    }
    return counts;
  }

  private OptionalDouble sum(String name) {
    refreshAll();
    return latestSum(name);
  }

  private void refreshAll() {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      pages.forEach(page -> threads.execute(() -> refresh(page)));
    }
  }

  private OptionalDouble latestSum(String name) {
    return latest.values().stream()
        .filter(values -> values.containsKey(name))
        .mapToDouble(values -> Double.parseDouble(values.getProperty(name)))
        .reduce(Double::sum);
  }

  private void refresh(URI page) {
    try {
      read(page);
    } catch (IOException e) {
      System.err.printf("%s does not answer, so its last values count: %s%n", page, e);
    }
  }

  private void read(URI page) throws IOException {
    URLConnection request = page.toURL().openConnection(Proxy.NO_PROXY);
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
    try (InputStream body = request.getInputStream()) {
      // Lines of a name, a space and a value are also valid properties.
      Properties values = new Properties();
      values.load(body);
      latest.put(page, values);
    }
  }
}
