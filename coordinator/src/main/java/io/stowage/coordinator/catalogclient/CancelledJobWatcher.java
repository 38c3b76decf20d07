package io.stowage.coordinator.catalogclient;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.request.StatementCancellation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Stops local jobs that were cancelled in the catalog, through any coordinator. They can no longer
 * publish, but would otherwise keep using resources and keep their clients waiting.
 */
public final class CancelledJobWatcher {
  private static final int TICKS_PER_LOOK = 2;

  private final Catalog catalog;
  private final Map<JobCatalogClient, StatementCancellation> watched = new ConcurrentHashMap<>();
  private long ticks;

  public CancelledJobWatcher(Catalog catalog) {
    this.catalog = catalog;
  }

  public void watch(JobCatalogClient jobClient, StatementCancellation cancellation) {
    watched.put(jobClient, cancellation);
  }

  public void forget(JobCatalogClient jobClient) {
    watched.remove(jobClient);
  }

  /** To be called a few times a second, by one thread. One read serves all the jobs. */
  public void tick() {
    if (++ticks % TICKS_PER_LOOK != 0) {
      return;
    }
    Map<Long, StatementCancellation> recorded = new TreeMap<>();
    watched.forEach(
        (jobClient, cancellation) ->
            jobClient.id().ifPresent(id -> recorded.put(id, cancellation)));
    if (recorded.isEmpty()) {
      return;
    }
    Map<Long, Optional<JobRecord>> ended =
        catalog.call(new CatalogQuery.FindEndedJobs(List.copyOf(recorded.keySet())));
    recorded.forEach(
        (id, cancellation) -> {
          if (ended
              .getOrDefault(id, Optional.empty())
              .filter(job -> job.state() == JobState.CANCELLED)
              .isPresent()) {
            cancellation.cancel("from another session");
          }
        });
  }
}
