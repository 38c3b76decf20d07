package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.HistoryStatus;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.repair.HistoryEvictor;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.time.Instant;
import java.util.function.ToLongFunction;

/** Has the tables' history make way for a job that found a disk full, and lets that job wait. */
record EvictionAwaiter(
    Catalog catalog, ToLongFunction<WorkerId> spareBytes, StatementCancellation cancellation) {
  /** For a heartbeat to report the full disk. */
  private static final Duration UNTIL_EVICTED = Duration.ofSeconds(5);

  private static final Duration UNTIL_DELETED = Duration.ofSeconds(40);

  /**
   * Most evicted files are deleted by then. Before, a full disk does not show that more must go.
   */
  private static final Duration BETWEEN_EVICTIONS = Duration.ofSeconds(15);

  /** Whether room is being freed, so that another attempt may succeed. */
  boolean isRoomComing() {
    var backoff = new RetryBackoff(Duration.ofMillis(500), Duration.ofSeconds(1), UNTIL_EVICTED);
    while (true) {
      HistoryStatus status = catalog.call(new CatalogQuery.ReadHistoryStatus());
      Instant last = Instant.ofEpochMilli(status.lastEvictedAt());
      if ((last.plus(BETWEEN_EVICTIONS).isBefore(Instant.now()) && evict(status) > 0)
          || last.plus(UNTIL_DELETED).isAfter(Instant.now())) {
        return true;
      }
      if (!status.hasEvictable()
          || status.heldBytes() == 0
          || !backoff.pauseUnlessExhausted(cancellation)) {
        return false;
      }
    }
  }

  private int evict(HistoryStatus status) {
    var evictor = new HistoryEvictor(catalog);
    return evictor.freeDisks(status, evictor.measure(spareBytes));
  }
}
