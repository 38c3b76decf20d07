package io.stowage.catalog.reply;

import io.stowage.catalog.access.PoolMembership;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.model.scheduling.ResourcePool;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A pool and its unfinished jobs: a row of {@code system.pools}.
 *
 * @param places if the pool limits its jobs, how many of them each coordinator may run
 */
public record PoolUsage(
    PoolMembership membership, int running, int queued, Map<String, Integer> places) {
  /** Running jobs keep their places, and the others go to the jobs that have waited longest. */
  public static PoolUsage of(PoolMembership membership, List<JobRecord> unfinished) {
    ResourcePool pool = membership.pool();
    int running = (int) unfinished.stream().filter(job -> job.state() == JobState.RUNNING).count();
    Map<String, Integer> places = new TreeMap<>();
    if (pool.limitsJobs()) {
      unfinished.stream()
          .sorted(
              Comparator.comparing((JobRecord job) -> job.state() != JobState.RUNNING)
                  .thenComparingLong(JobRecord::id))
          .limit(pool.maxJobs())
          .forEach(job -> places.merge(job.owner().name(), 1, Integer::sum));
    }
    return new PoolUsage(membership, running, unfinished.size() - running, places);
  }

  public ResourcePool pool() {
    return membership.pool();
  }
}
