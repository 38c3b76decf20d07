package io.stowage.coordinator.job;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.request.Query;
import io.stowage.coordinator.order.Cancellation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Stops local jobs that were cancelled in the catalog, through any coordinator. They can no longer
 * publish, but would otherwise keep using resources and keep their clients waiting.
 */
public final class Recalls {
  private static final int TICKS_PER_LOOK = 2;

  private final Catalog catalog;
  private final Map<Docket, Cancellation> watched = new ConcurrentHashMap<>();
  private long ticks;

  public Recalls(Catalog catalog) {
    this.catalog = catalog;
  }

  public void watch(Docket docket, Cancellation cancellation) {
    watched.put(docket, cancellation);
  }

  public void forget(Docket docket) {
    watched.remove(docket);
  }

  /** To be called a few times a second, by one thread. One read serves all the jobs. */
  public void tend() {
    if (++ticks % TICKS_PER_LOOK != 0) {
      return;
    }
    Map<Long, Cancellation> recorded = new TreeMap<>();
    watched.forEach(
        (docket, cancellation) -> docket.id().ifPresent(id -> recorded.put(id, cancellation)));
    if (recorded.isEmpty()) {
      return;
    }
    Map<Long, Optional<Job>> ended =
        catalog.call(new Query.FindEnded(List.copyOf(recorded.keySet())));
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
