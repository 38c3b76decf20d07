package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.HistoryStatus;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.request.StatementCancellation;
import java.time.Duration;
import java.time.Instant;

/** Lets a job that found a disk full wait while the tables' history makes way. */
record EvictionAwaiter(Catalog catalog, StatementCancellation cancellation) {
  /** For a heartbeat to report the full disk, and for the next step of trimming. */
  private static final Duration UNTIL_EVICTED = Duration.ofSeconds(5);

  private static final Duration UNTIL_DELETED = Duration.ofSeconds(40);

  /** Whether room is being freed, so that another attempt may succeed. */
  boolean isRoomComing() {
    var backoff = new RetryBackoff(Duration.ofMillis(500), Duration.ofSeconds(1), UNTIL_EVICTED);
    while (true) {
      HistoryStatus status = catalog.call(new CatalogQuery.ReadHistoryStatus());
      if (Instant.ofEpochMilli(status.lastEvictedAt()).plus(UNTIL_DELETED).isAfter(Instant.now())) {
        return true;
      }
      if (!status.hasEvictable()
          || status.heldBytes() == 0
          || !backoff.pauseUnlessExhausted(cancellation)) {
        return false;
      }
    }
  }
}
