package io.stowage.cli.local;

import io.stowage.cli.node.HealthCheckEndpoint;
import io.stowage.cli.node.NodeHealthState;
import io.stowage.cli.node.NodeRole;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Reads the workers' health from a coordinator's metrics, which need no login and no catalog. */
public final class WorkerHealthReader {
  private static final Pattern SAMPLE =
      Pattern.compile(
          "stowage_worker_health\\{cause=\"([^\"]*)\",health=\"([^\"]*)\",worker=\"([^\"]*)\"}");

  /** As in {@code system.worker_load}. */
  public record Health(String label, Optional<String> cause) {}

  private WorkerHealthReader() {}

  /** By the workers' names. It is empty if no coordinator is up. */
  public static Map<String, Health> read(LocalClusterStatus status) {
    Map<String, Health> workers = new HashMap<>();
    status.nodes().stream()
        .filter(it -> it.node().role() == NodeRole.COORDINATOR && it.state() == NodeHealthState.UP)
        .flatMap(it -> HealthCheckEndpoint.metrics(it.node().http().orElseThrow()).stream())
        .limit(1)
        .flatMap(metrics -> SAMPLE.matcher(metrics).results())
        .forEach(
            sample ->
                workers.put(
                    sample.group(3),
                    new Health(
                        sample.group(2),
                        Optional.of(sample.group(1)).filter(cause -> !cause.isEmpty()))));
    return workers;
  }
}
