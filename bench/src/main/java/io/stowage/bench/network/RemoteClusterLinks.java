package io.stowage.bench.network;

import java.util.Optional;
import java.util.OptionalDouble;

/**
 * The links of a cluster on other machines.
 *
 * @param megabits the speed of each worker's link, if the user has stated it
 */
public record RemoteClusterLinks(Optional<Double> megabits, Optional<WorkerMetricsScraper> metrics)
    implements ClusterNetworkLinks {
  @Override
  public OptionalDouble capacity(int workers) {
    return megabits.stream()
        .mapToDouble(each -> workers * ClusterNetworkLinks.bytesPerSecond(each))
        .findAny();
  }

  /** Counts what the workers' machines receive. They cannot know what was dropped on the way. */
  @Override
  public Optional<Counters> counters() {
    return metrics.stream()
        .flatMapToDouble(workers -> workers.receivedBytes().stream())
        .mapToObj(bytes -> new Counters((long) bytes, null, null))
        .findAny();
  }
}
