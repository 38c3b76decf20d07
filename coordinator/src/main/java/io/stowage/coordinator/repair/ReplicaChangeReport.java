package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Collects replicas that were made, found damaged or found surplus, to report them to the catalog.
 * Both the topology and {@code asOf} date from before the replicas were examined, so the catalog
 * ignores news about a worker that has restarted or discarded files since. Safe for many threads.
 */
final class ReplicaChangeReport {
  private final ClusterTopology topology;
  private final long asOf;
  private final Map<WorkerId, List<FileId>> files = new TreeMap<>();

  ReplicaChangeReport(ClusterTopology topology, long asOf) {
    this.topology = topology;
    this.asOf = asOf;
  }

  synchronized void add(WorkerId worker, List<FileId> more) {
    if (!more.isEmpty()) {
      files.computeIfAbsent(worker, _ -> new ArrayList<>()).addAll(more);
    }
  }

  /**
   * Sends what has been collected so far, if anything. It holds no lock during the call, so {@link
   * #add} never waits for the catalog.
   */
  void report(Catalog catalog, Function<List<ReplicaReport>, ReplicaCatalogCommand> command) {
    List<ReplicaReport> copies = soFar();
    if (!copies.isEmpty()) {
      catalog.call(command.apply(copies));
    }
  }

  private synchronized List<ReplicaReport> soFar() {
    return files.entrySet().stream()
        .flatMap(own -> of(own.getKey(), own.getValue(), topology, asOf))
        .toList();
  }

  /** One worker's replicas, if there are any, under the incarnation that it has in the topology. */
  static Stream<ReplicaReport> of(
      WorkerId id, List<FileId> files, ClusterTopology topology, long asOf) {
    return topology.worker(id).stream()
        .filter(_ -> !files.isEmpty())
        .map(worker -> new ReplicaReport(id, worker.incarnation(), asOf, List.copyOf(files)));
  }
}
