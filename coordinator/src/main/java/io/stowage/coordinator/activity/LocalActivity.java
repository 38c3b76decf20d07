package io.stowage.coordinator.activity;

import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.protocol.link.CoordinatorActivityApi;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** This coordinator's unfinished jobs, recent plans and repairs. Safe for many threads. */
public final class LocalActivity implements CoordinatorActivityApi {
  private static final long RECENT_PLAN_BYTES = 32 << 20;
  private static final long CLOSED_PLAN_BYTES = 8 << 20;

  private final Set<WatchedJob> unfinished = ConcurrentHashMap.newKeySet();
  private final RecentPlanStore recentPlans;
  private final RecentPlanStore closedPlans;
  private final AtomicReference<EndedJobTotals> totals = new AtomicReference<>(EndedJobTotals.NONE);
  private final JobTimeHistogram jobTimes = new JobTimeHistogram();
  private volatile Supplier<List<RepairActivity>> repairs = List::of;

  /** Keeps plans only in memory. */
  public LocalActivity() {
    this(Optional.empty());
  }

  /** Keeps plans in a folder too. */
  public LocalActivity(Optional<Path> plans) {
    recentPlans = new RecentPlanStore(RECENT_PLAN_BYTES, plans.map(PlanArchive::new));
    closedPlans =
        new RecentPlanStore(
            CLOSED_PLAN_BYTES, plans.map(folder -> new PlanArchive(folder.resolve("closed"))));
  }

  /** Deletes the plans of the jobs that have left the history. */
  public void keepPlansFrom(long oldestJob) {
    archives().forEach(archive -> archive.keepFrom(oldestJob));
  }

  private Stream<PlanArchive> archives() {
    return Stream.of(recentPlans, closedPlans).flatMap(store -> store.archive().stream());
  }

  public void watch(WatchedJob job) {
    unfinished.add(job);
  }

  /** Stops watching a job, and keeps its plan. */
  public void retire(WatchedJob job) {
    RecentPlanStore store = job.readsClosedTables() ? closedPlans : recentPlans;
    job.id().ifPresent(id -> job.plan().ifPresent(plan -> store.add(id, plan)));
    unfinished.remove(job);
  }

  /** Adds a job that this coordinator has ended to the totals. */
  public void count(JobRecord job) {
    totals.updateAndGet(before -> before.plus(job));
    if (job.state() == JobState.DONE) {
      jobTimes.add(job.metrics());
    }
  }

  public HistogramSnapshot jobTimes() {
    return jobTimes.snapshot();
  }

  public EndedJobTotals totals() {
    return Objects.requireNonNull(totals.get());
  }

  public void watchRepairs(Supplier<List<RepairActivity>> underWay) {
    repairs = underWay;
  }

  /** Compresses the plans of the jobs that have ended, until none is left or this time is over. */
  public void compressPlans(Duration time) {
    long start = System.nanoTime();
    Stream.of(recentPlans, closedPlans)
        .forEach(store -> store.compressPending(() -> System.nanoTime() - start < time.toNanos()));
  }

  @Override
  public List<JobActivity> jobs() {
    return recorded().map(WatchedJob::activity).toList();
  }

  @Override
  public List<Long> deliveringJobs() {
    return recorded().filter(WatchedJob::isDelivering).map(job -> job.id().orElseThrow()).toList();
  }

  @Override
  public List<Long> jobsWithPlans() {
    return Stream.concat(
            recorded().map(job -> job.id().orElseThrow()).toList().stream(),
            Stream.concat(
                Stream.of(recentPlans, closedPlans).flatMap(store -> store.jobs().stream()),
                archives().flatMap(PlanArchive::jobs)))
        .distinct()
        .toList();
  }

  @Override
  public Optional<String> plan(long job, boolean readsAll) {
    return recorded()
        .filter(each -> each.id().orElseThrow() == job)
        .findAny()
        .flatMap(each -> each.plan().filter(_ -> readsAll || !each.readsClosedTables()))
        .flatMap(RecentPlanStore::jsonOf)
        .or(() -> recentPlans.json(job))
        .or(() -> readsAll ? closedPlans.json(job) : Optional.empty());
  }

  @Override
  public List<RepairActivity> repairs() {
    return repairs.get();
  }

  private Stream<WatchedJob> recorded() {
    return unfinished.stream().filter(job -> job.id().isPresent());
  }
}
