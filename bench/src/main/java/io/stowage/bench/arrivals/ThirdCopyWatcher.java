package io.stowage.bench.arrivals;

import io.stowage.bench.systems.ThirdCopyWaiter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Tells when single tables have all their copies, with one query for all that are awaited. */
final class ThirdCopyWatcher implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final ThirdCopyWaiter copies;
  private final Map<String, CompletableFuture<Boolean>> awaited = new ConcurrentHashMap<>();
  private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor();

  ThirdCopyWatcher(ThirdCopyWaiter copies) {
    this.copies = copies;
    var _ =
        poller.scheduleWithFixedDelay(
            this::poll, 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** For a table that has been published. The result is false if its copies took too long. */
  CompletableFuture<Boolean> copied(String table) {
    CompletableFuture<Boolean> copied = new CompletableFuture<>();
    awaited.put(table, copied);
    return copied.completeOnTimeout(false, copies.timeout().toMillis(), TimeUnit.MILLISECONDS);
  }

  private void poll() {
    // Taken first, since a table that is published during the query may be missing from its answer.
    Map<String, CompletableFuture<Boolean>> published = Map.copyOf(awaited);
    if (published.isEmpty()) {
      return;
    }
    try {
      Set<String> lacking = copies.tablesLackingCopies();
      published.forEach(
          (table, copied) -> {
            if (!lacking.contains(table)) {
              awaited.remove(table);
              copied.complete(true);
            }
          });
    } catch (SQLException e) {
      copies.progress().accept("The state of the copies is unknown: " + e.getMessage());
    }
  }

  @Override
  public void close() {
    poller.close();
  }
}
