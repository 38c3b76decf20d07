package io.stowage.bench.controlplane;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Stops one stand-in, and times the catalog's answers until a while after its repair has begun. */
record WorkerDeathProbe(Catalog catalog, StubWorkerPool workers) {
  private static final Duration BETWEEN_CALLS = Duration.ofMillis(10);

  /** It does not wait for the worker to return, as repair would. */
  String run(Duration length) throws InterruptedException {
    WorkerId dead = workers.stopOne();
    long longest = 0;
    while (catalog.topology().serves(dead)) {
      longest = Math.max(longest, longestCallWithin(Duration.ofSeconds(1)));
    }
    Map<WorkerId, Long> before = catalog.call(new CatalogQuery.CountReplicasByWorker());
    var rebalanced =
        CompletableFuture.runAsync(() -> catalog.call(new MembershipCatalogCommand.Rebalance(0)));
    longest = Math.max(longest, longestCallWithin(length));
    rebalanced.join();
    return String.format(
        Locale.ROOT,
        "A worker with %,d files died. The slowest command took %d ms, and %,d copies were made in %d s.",
        before.getOrDefault(dead, 0L),
        longest,
        total(catalog.call(new CatalogQuery.CountReplicasByWorker())) - total(before),
        length.toSeconds());
  }

  private long longestCallWithin(Duration time) throws InterruptedException {
    long longest = 0;
    for (long end = System.nanoTime() + time.toNanos();
        System.nanoTime() - end < 0;
        Thread.sleep(BETWEEN_CALLS)) {
      long start = System.nanoTime();
      catalog.call(new ReplicaCatalogCommand.AddReplicas(List.of()));
      longest = Math.max(longest, System.nanoTime() - start);
    }
    return TimeUnit.NANOSECONDS.toMillis(longest);
  }

  private static long total(Map<WorkerId, Long> counts) {
    return counts.values().stream().mapToLong(count -> count).sum();
  }
}
