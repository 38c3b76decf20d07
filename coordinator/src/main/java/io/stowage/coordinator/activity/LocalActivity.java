package io.stowage.coordinator.activity;

import io.stowage.catalog.job.JobRecord;
import io.stowage.protocol.link.CoordinatorActivityApi;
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

  private final Set<WatchedJob> unfinished = ConcurrentHashMap.newKeySet();
  private final RecentPlanStore recentPlans = new RecentPlanStore(RECENT_PLAN_BYTES);
  private final AtomicReference<EndedJobTotals> totals = new AtomicReference<>(EndedJobTotals.NONE);
  private volatile Supplier<List<RepairActivity>> repairs = List::of;

  public void watch(WatchedJob job) {
    unfinished.add(job);
  }

  /** Stops watching a job, and keeps its plan. */
  public void retire(WatchedJob job) {
    job.id().ifPresent(id -> job.plan().ifPresent(plan -> recentPlans.add(id, plan)));
    unfinished.remove(job);
  }

  /** Adds a job that this coordinator has ended to the totals. */
  public void count(JobRecord job) {
    totals.updateAndGet(before -> before.plus(job));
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
    recentPlans.compressPending(() -> System.nanoTime() - start < time.toNanos());
  }

  @Override
  public List<JobActivity> jobs() {
    return recorded().map(WatchedJob::activity).toList();
  }

  @Override
  public List<Long> jobsWithPlans() {
    return Stream.concat(
            recorded().map(job -> job.id().orElseThrow()).toList().stream(),
            recentPlans.jobs().stream())
        .distinct()
        .toList();
  }

  @Override
  public Optional<String> plan(long job) {
    return recorded()
        .filter(each -> each.id().orElseThrow() == job)
        .findAny()
        .flatMap(WatchedJob::plan)
        .flatMap(RecentPlanStore::jsonOf)
        .or(() -> recentPlans.json(job));
  }

  @Override
  public List<RepairActivity> repairs() {
    return repairs.get();
  }

  private Stream<WatchedJob> recorded() {
    return unfinished.stream().filter(job -> job.id().isPresent());
  }
}
