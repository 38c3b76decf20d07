package io.stowage.coordinator.maintenance;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.lifecycle.JobService;
import io.stowage.coordinator.membership.ClusterView;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.StatementParser;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Runs the jobs of {@link MaintenanceJobGenerator}s as the user {@code system}. Each planner's
 * thread calls {@link #step}, so a long build does not hold up compaction.
 *
 * <p>Maintenance must neither delay users' jobs nor starve on a cluster that is always busy. So it
 * does not compete for admission, and is limited instead. Each planner has few jobs running at a
 * time. While users' jobs are running, that job has one task on each worker at a time, and is
 * followed by a pause as long as itself.
 */
public final class MaintenanceRunner {
  private static final System.Logger LOGGER = System.getLogger(MaintenanceRunner.class.getName());
  private static final Duration WHEN_IDLE = Duration.ofSeconds(1);
  private static final Duration FIRST_RETRY = Duration.ofSeconds(5);
  private static final Duration LONGEST_PAUSE = Duration.ofHours(1);
  private static final int MOST_FAILURES_REMEMBERED = 1000;

  private static final JobSettings SETTINGS = JobSettings.defaultsFor(UserIdentity.SYSTEM);

  private static final JobFilter UNFINISHED =
      new JobFilter(
          JobFilter.Range.ALL,
          JobFilter.Range.ALL,
          List.of(),
          List.of(BuiltInUsers.SYSTEM),
          List.of(),
          List.of(JobState.QUEUED, JobState.RUNNING));

  private final Catalog catalog;
  private final ClusterView view;
  private final JobService jobs;
  private final Supplier<Duration> clock;
  private final Set<String> tablesInUse = ConcurrentHashMap.newKeySet();
  private final Map<MaintenanceJob, RetryTime> failures =
      CacheBuilder.newBuilder()
          .maximumSize(MOST_FAILURES_REMEMBERED)
          .<MaintenanceJob, RetryTime>build()
          .asMap();

  /** When a job that failed may run again. The delay doubles with each failure. */
  private record RetryTime(Duration at, Duration delay) {}

  /** The clock must be monotonic, and may have any origin. */
  public MaintenanceRunner(
      Catalog catalog, ClusterView view, JobService jobs, Supplier<Duration> clock) {
    this.catalog = catalog;
    this.view = view;
    this.jobs = jobs;
    this.clock = clock;
  }

  /** Runs the jobs that a planner finds now, and returns how long to pause before the next step. */
  public Duration step(MaintenanceJobGenerator planner) {
    if (!view.isLongestServing()) {
      return WHEN_IDLE;
    }
    List<MaintenanceJob> planned = planner.plan();
    Duration start = clock.get();
    Function<MaintenanceJob, Boolean> run = job -> view.isLongestServing() && runIfFree(job);
    int atOnce = planner.jobsAtOnce();
    Stream<Boolean> ran =
        atOnce == 1
            ? planned.stream().map(run)
            : planned.stream().gather(Gatherers.mapConcurrent(atOnce, run));
    if (!ran.toList().contains(true)) {
      return WHEN_IDLE;
    }
    return jobs.hasUserJobs()
        ? Comparators.min(clock.get().minus(start), LONGEST_PAUSE)
        : Duration.ZERO;
  }

  private boolean runIfFree(MaintenanceJob job) {
    RetryTime retry = failures.get(job);
    if ((retry != null && clock.get().compareTo(retry.at()) < 0) || !tablesInUse.add(job.table())) {
      return false;
    }
    try {
      if (hasUnfinishedJob(job.table())) {
        return false;
      }
      run(job);
      return true;
    } finally {
      tablesInUse.remove(job.table());
    }
  }

  /** Such a job was started by a coordinator that has died, or its outcome is in doubt. */
  private boolean hasUnfinishedJob(String table) {
    return catalog
        .call(new CatalogQuery.ListJobs(UNFINISHED, false, false, CatalogQuery.MAX_PAGE))
        .stream()
        .filter(UNFINISHED::accepts)
        .anyMatch(other -> other.target().equals(Optional.of(table)));
  }

  private void run(MaintenanceJob job) {
    try {
      var _ =
          jobs.execute(
              new StatementRequest(
                  SETTINGS, StatementParser.parseOne(job.sql()), List.of(), Duration.ZERO),
              new StatementCancellation());
      failures.remove(job);
    } catch (StowageException e) {
      RetryTime last = failures.get(job);
      Duration delay =
          last == null ? FIRST_RETRY : Comparators.min(last.delay().multipliedBy(2), LONGEST_PAUSE);
      failures.put(job, new RetryTime(clock.get().plus(delay), delay));
      LOGGER.log(
          System.Logger.Level.INFO,
          "%s failed, and may be tried again in %d s %s"
              .formatted(job.sql(), delay.toSeconds(), e.forLog()));
    }
  }
}
