package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.reply.PoolUsage;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.activity.ClusterActivity;
import io.stowage.coordinator.admission.AdmissionQueue;
import io.stowage.coordinator.admission.PoolDirectory;
import io.stowage.protocol.link.CoordinatorActivityApi;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/**
 * Tells the admission queue of the pools and their places. To the catalog a query runs for as long
 * as its cursor is open, so only its coordinator knows that it has given its place back.
 */
final class PoolReader {
  private final CoordinatorContext context;
  private final AdmissionQueue queue;

  /** A job that has begun to send its rows never needs a place again. */
  private final Set<Long> delivering = ConcurrentHashMap.newKeySet();

  private Future<?> askingPeers = CompletableFuture.allOf();

  PoolReader(CoordinatorContext context, AdmissionQueue queue) {
    this.context = context;
    this.queue = queue;
  }

  /** One thread reads at a time, so that an older answer cannot replace a newer one. */
  synchronized void read() {
    List<PoolUsage> pools = context.catalog().call(new CatalogQuery.ListPools());
    boolean hasPeers = context.clusterView().topology().liveCoordinators().size() > 1;
    delivering.addAll(context.activity().local().deliveringJobs());
    delivering.retainAll(
        pools.stream()
            .flatMap(pool -> pool.claims().stream())
            .map(PoolUsage.PlaceClaim::job)
            .collect(Collectors.toSet()));
    queue.setPools(
        new PoolDirectory(pools, context.clusterView().self().name(), hasPeers, delivering));
    if (hasPeers
        && askingPeers.isDone()
        && queue.queuedJobs() > 0
        && pools.stream().anyMatch(PoolUsage::isContended)) {
      // A paused coordinator must not hold up this thread, which also takes jobs over.
      askingPeers = CompletableFuture.runAsync(this::askPeers, Thread::startVirtualThread);
    }
  }

  private void askPeers() {
    ClusterActivity activity = context.activity();
    activity
        .coordinators()
        .flatMap(peer -> activity.ask(peer, CoordinatorActivityApi::deliveringJobs).stream())
        .forEach(delivering::addAll);
  }
}
