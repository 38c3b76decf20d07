package io.stowage.coordinator.workload;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.LayoutUsage;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Pattern;

/**
 * Keeps a {@link WorkloadLayoutProfile} up to date by following the catalog's job history. Jobs
 * store their {@link LayoutUsage} in the log entry that ends them, so the profile needs no command
 * and no storage of its own, and every coordinator sees the jobs of all. After a restart it is
 * rebuilt from the latest jobs.
 */
public final class WorkloadProfileUpdater {
  /** About two nights at the target rate. */
  private static final long JOBS_READ_AT_START = 20_000;

  private static final JobFilter NOT_FAILED =
      JobFilter.inStates(JobState.QUEUED, JobState.RUNNING, JobState.DONE);

  private static final Pattern LAYOUT_KEYWORD = Pattern.compile("layout", Pattern.CASE_INSENSITIVE);

  private final Catalog catalog;
  private final WorkloadLayoutProfile profile = new WorkloadLayoutProfile();
  private final TableUseTracker tableUses = new TableUseTracker();
  private final GroupLoadTracker groupLoads = new GroupLoadTracker();

  /**
   * Is held during calls to the catalog, so it is not a monitor, which the simulation cannot wait
   * in.
   */
  private final Lock catchingUp = new ReentrantLock();

  /** Jobs do not end in the order of their ids. These had not ended when they were listed. */
  private final Set<Long> unfinished = new TreeSet<>();

  private OptionalLong lastListed = OptionalLong.empty();

  public WorkloadProfileUpdater(Catalog catalog) {
    this.catalog = catalog;
  }

  /** The profile as of the last {@link #catchUp}. This never waits for the catalog. */
  public WorkloadLayoutProfile profile() {
    return profile;
  }

  public TableUseTracker tableUses() {
    return tableUses;
  }

  public GroupLoadTracker groupLoads() {
    return groupLoads;
  }

  /** Adds the jobs that have ended since the last call, and returns the profile. */
  public WorkloadLayoutProfile catchUp() {
    catchingUp.lock();
    try {
      addEndedJobs();
      return profile;
    } finally {
      catchingUp.unlock();
    }
  }

  private void addEndedJobs() {
    if (!unfinished.isEmpty()) {
      new TreeMap<>(catalog.call(new CatalogQuery.FindEndedJobs(List.copyOf(unfinished))))
          .forEach(
              (id, job) -> {
                unfinished.remove(id);
                job.ifPresent(this::add);
              });
    }
    long after = lastListed.orElseGet(() -> newestJobId() - JOBS_READ_AT_START);
    JobFilter newer = NOT_FAILED.withIdsIn(new JobFilter.Range(after + 1, Long.MAX_VALUE));
    catalog
        .jobs(new CatalogQuery.ListJobs(newer, false, true, CatalogQuery.MAX_PAGE))
        .forEachOrdered(
            job -> {
              lastListed = OptionalLong.of(job.id());
              if (job.ended()) {
                add(job);
              } else {
                unfinished.add(job.id());
              }
            });
  }

  /**
   * Only these jobs make an unread layout older. Otherwise, looking at a night's outputs and
   * dropping them would pass for a change of workload, and the next night would build all again.
   */
  private static boolean isPartOfTheWorkload(JobRecord job) {
    boolean derivesTable = job.target().isPresent() && !job.inputs().isEmpty();
    return !job.submission().principal().equals(UserIdentity.SYSTEM)
        && (derivesTable || job.metrics().layoutUsage().isPresent());
  }

  private long newestJobId() {
    return catalog.call(new CatalogQuery.ListJobs(NOT_FAILED, true, false, 1)).stream()
        .mapToLong(JobRecord::id)
        .max()
        .orElse(0);
  }

  private void add(JobRecord job) {
    if (job.state() != JobState.DONE) {
      return;
    }
    if (!job.submission().principal().equals(UserIdentity.SYSTEM)) {
      job.attempt().ifPresent(attempt -> tableUses.add(attempt, job.metrics().group()));
      groupLoads.add(job.metrics());
    }
    long shuffled = job.metrics().counters().shuffledBytes();
    Optional<SqlStatement> statement = layoutStatement(job);
    if (statement.orElse(null) instanceof SqlStatement.AddLayout add) {
      profile.addBuild(add.table(), add.name(), shuffled);
    } else if (statement.orElse(null) instanceof SqlStatement.RefreshLayout refresh) {
      profile.addRefresh(refresh.table(), refresh.name(), shuffled);
    } else if (isPartOfTheWorkload(job)) {
      profile.addJob(shuffled, job.metrics().layoutUsage().orElse(LayoutUsage.NONE));
    }
  }

  /** The job's statement, if it may be about a second layout. Other texts are not worth parsing. */
  private static Optional<SqlStatement> layoutStatement(JobRecord job) {
    try {
      return Optional.of(job.submission().text())
          .filter(text -> LAYOUT_KEYWORD.matcher(text).find())
          .map(text -> StatementParser.parseLazily(text).getFirst());
    } catch (StowageException _) {
      // The history has cut the text short.
      return Optional.empty();
    }
  }
}
