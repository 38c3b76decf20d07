package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Tells the catalog of the damage that repair and the scrubber find, so that two replicas are never
 * each given up for the other. From cluster version 5 on the catalog sees to that. Before, it
 * cannot be told which holder was read, so a report that relies on a replica that has been reported
 * itself is held back here. The next round or pass finds that damage again.
 */
final class DamageReporter {
  private static final int MOST_REMEMBERED = 100_000;

  /** Later than any list, while the catalog has not answered. */
  private static final long PENDING = Long.MAX_VALUE;

  private record Replica(WorkerId worker, FileId file) {}

  private final Catalog catalog;
  private final ReentrantLock lock = new ReentrantLock();

  /** For each replica that was reported, the {@code asOf} from which lists show the outcome. */
  private final Map<Replica, Long> settledAt = new HashMap<>();

  /** Stands for the entries that have been forgotten. */
  private long othersSettledAt;

  DamageReporter(Catalog catalog) {
    this.catalog = catalog;
  }

  void report(List<ReplicaReport> reports) {
    if (reports.isEmpty()) {
      return;
    }
    ClusterTopology topology = catalog.topology();
    if (topology.clusterVersion() >= SoftwareRelease.SAFE_REPAIR_VERSION) {
      catalog.call(new ReplicaCatalogCommand.DropDamagedReplicas(reports));
      return;
    }
    lock.lock();
    try {
      reportWithoutReaders(reports, topology);
    } finally {
      lock.unlock();
    }
  }

  private void reportWithoutReaders(List<ReplicaReport> reports, ClusterTopology topology) {
    List<ReplicaReport> safe = new ArrayList<>();
    for (ReplicaReport report : reports) {
      List<FileId> files =
          report.files().stream().filter(file -> stillHasReader(report, file, topology)).toList();
      files.forEach(file -> settledAt.put(new Replica(report.worker(), file), PENDING));
      safe.add(new ReplicaReport(report.worker(), report.incarnation(), report.asOf(), files));
    }
    catalog.call(new ReplicaCatalogCommand.DropDamagedReplicas(safe));
    long now = catalog.call(new CatalogQuery.ListLiveAttempts()).asOf();
    settledAt.replaceAll((_, at) -> Math.min(at, now));
    if (settledAt.size() > MOST_REMEMBERED) {
      settledAt.clear();
      othersSettledAt = now;
    }
  }

  private boolean stillHasReader(ReplicaReport report, FileId file, ClusterTopology topology) {
    return report
        .intactOn()
        .filter(topology::serves)
        .map(reader -> settledAt.getOrDefault(new Replica(reader, file), othersSettledAt))
        .filter(at -> at <= report.asOf())
        .isPresent();
  }
}
