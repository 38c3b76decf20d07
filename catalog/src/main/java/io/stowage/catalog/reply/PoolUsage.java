package io.stowage.catalog.reply;

import io.stowage.catalog.access.PoolMembership;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.model.scheduling.ResourcePool;
import java.util.Comparator;
import java.util.List;

/**
 * A pool and its unfinished jobs: a row of {@code system.pools}.
 *
 * @param claims if the pool limits its jobs, those that may be due a place, in order: all that run,
 *     and then those that have waited longest
 */
public record PoolUsage(
    PoolMembership membership, int running, int queued, List<PlaceClaim> claims) {
  /** A job that wants one of the pool's places, at the coordinator that owns it. */
  public record PlaceClaim(long job, String coordinator) {}

  public static PoolUsage of(PoolMembership membership, List<JobRecord> unfinished) {
    ResourcePool pool = membership.pool();
    int running = (int) unfinished.stream().filter(job -> job.state() == JobState.RUNNING).count();
    List<PlaceClaim> claims =
        pool.limitsJobs()
            ? unfinished.stream()
                .sorted(
                    Comparator.comparing((JobRecord job) -> job.state() != JobState.RUNNING)
                        .thenComparingLong(JobRecord::id))
                .limit(running + pool.maxJobs())
                .map(job -> new PlaceClaim(job.id(), job.owner().name()))
                .toList()
            : List.of();
    return new PoolUsage(membership, running, unfinished.size() - running, claims);
  }

  public ResourcePool pool() {
    return membership.pool();
  }

  /** Whether more jobs want a place than there are places. */
  public boolean isContended() {
    return claims.size() > pool().maxJobs();
  }
}
