package io.stowage.bench.controlplane;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Stops one stand-in, and times the catalog's answers until a while after its repair has begun. */
record WorkerDeathProbe(Catalog catalog, StubWorkerPool workers) {

  /** It does not wait for the worker to return, as repair would. */
  String run(Duration length) throws InterruptedException {
    try (var waits = new CommandWaitProbe(catalog)) {
      return run(length, waits);
    }
  }

  private String run(Duration length, CommandWaitProbe waits) throws InterruptedException {
    WorkerId dead = workers.stopOne();
    while (catalog.topology().serves(dead)) {
      Thread.sleep(Duration.ofSeconds(1));
    }
    Map<WorkerId, Long> before = catalog.call(new CatalogQuery.CountReplicasByWorker());
    var rebalanced =
        CompletableFuture.runAsync(() -> catalog.call(new MembershipCatalogCommand.Rebalance(0)));
    Thread.sleep(length);
    rebalanced.join();
    return String.format(
        Locale.ROOT,
        "A worker with %,d files died. The slowest command took %d ms, and %,d copies were made in %d s.",
        before.getOrDefault(dead, 0L),
        waits.takeLongestMillis(),
        total(catalog.call(new CatalogQuery.CountReplicasByWorker())) - total(before),
        length.toSeconds());
  }

  private static long total(Map<WorkerId, Long> counts) {
    return counts.values().stream().mapToLong(count -> count).sum();
  }
}
