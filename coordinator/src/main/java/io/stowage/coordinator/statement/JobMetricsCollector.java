package io.stowage.coordinator.statement;

import com.google.common.base.Ascii;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogMember;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.LayoutUsage;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.coordinator.progress.JobTimeline;
import io.stowage.coordinator.progress.PlanProgress;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.table.TableLookup;
import io.stowage.protocol.link.CoordinatorActivityApi.JobActivity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds up a job's metrics over all its attempts. Other threads may read them as they grow. */
public final class JobMetricsCollector {
  private static final System.Logger LOGGER = System.getLogger(JobMetricsCollector.class.getName());

  /** The catalog keeps the reason for a fallback, and the coordinator's log has all of it. */
  private static final int LONGEST_REASON = 500;

  private final LongSupplier nanoClock;
  private final long arrivedAt;
  private final Duration parsing;
  private final Consumer<String> log;
  private final JobTimeline timeline;
  private @Nullable PlanProgress latestRun;

  /** Whether the figures of the latest run are not yet among {@link #runs}. */
  private boolean running;

  private volatile boolean readsClosedTables;
  private long planBytes;

  /** When the wait for memory began, if the job is in one. */
  private OptionalLong queueingSince = OptionalLong.empty();

  private OptionalLong admittedAt = OptionalLong.empty();
  private long planningNanos;
  private long catalogNanos;
  private long retryBytes;
  private long reusedRows;
  private long fetchedBytes;
  private int replans;
  private int retries;
  private Optional<String> fallback = Optional.empty();
  private Optional<LayoutUsage> layoutUsage = Optional.empty();

  /**
   * The metrics of the latest attempt only. The bytes of earlier attempts count as retry bytes,
   * outside the byte bound.
   */
  private final List<JobMetrics> runs = new ArrayList<>();

  /** The job arrives now, after {@code parsing} was spent on its text. */
  public JobMetricsCollector(LongSupplier nanoClock, Duration parsing) {
    this(nanoClock, parsing, _ -> {});
  }

  /** Likewise, for a job whose {@code log} is told why tasks are run again. */
  public JobMetricsCollector(LongSupplier nanoClock, Duration parsing, Consumer<String> log) {
    this.log = log;
    this.parsing = parsing;
    this.nanoClock = nanoClock;
    this.arrivedAt = nanoClock.getAsLong();
    this.timeline = new JobTimeline(nanoClock);
  }

  public JobTimeline timeline() {
    return timeline;
  }

  public synchronized void admitted() {
    admittedAt = OptionalLong.of(nanoClock.getAsLong());
  }

  /** Runs a wait that comes after admission, but still counts as time in the queue. */
  public void queueing(Runnable wait) {
    long start = nanoClock.getAsLong();
    synchronized (this) {
      queueingSince = OptionalLong.of(start);
    }
    try {
      wait.run();
    } finally {
      synchronized (this) {
        admittedAt = OptionalLong.of(admittedAt.orElse(start) + nanoClock.getAsLong() - start);
        queueingSince = OptionalLong.empty();
      }
    }
  }

  public <T> T planning(Supplier<T> planning) {
    long start = nanoClock.getAsLong();
    long waitedBefore = catalogNanos;
    try {
      return planning.get();
    } finally {
      synchronized (this) {
        planningNanos += nanoClock.getAsLong() - start - (catalogNanos - waitedBefore);
      }
    }
  }

  /**
   * Wraps the catalog for use while planning, so that waiting for it, as during an election, does
   * not count as planning time.
   */
  public Catalog excludedFromPlanningTime(Catalog catalog) {
    return new Catalog() {
      private int calls;
      private long waitingSince;

      @Override
      public <R> R call(CatalogRequest<R> request) {
        return waitFor(() -> catalog.call(request));
      }

      @Override
      public List<CatalogMember> members() {
        return waitFor(catalog::members);
      }

      private <T> T waitFor(Supplier<T> answer) {
        startWaiting();
        try {
          return answer.get();
        } finally {
          stopWaiting();
        }
      }

      private synchronized void startWaiting() {
        if (calls++ == 0) {
          waitingSince = nanoClock.getAsLong();
        }
      }

      // Calls that overlap count once.
      private synchronized void stopWaiting() {
        if (--calls == 0) {
          catalogNanos += nanoClock.getAsLong() - waitingSince;
        }
      }
    };
  }

  /** Starts to follow a plan that is about to run. */
  synchronized PlanProgress startRun(JobPlan plan, TableLookup tables) {
    latestRun = new PlanProgress(plan, tables, log);
    running = true;
    return latestRun;
  }

  /** Notes that a plan reads tables that the job's user may read only through views. */
  public void noteClosedTables() {
    readsClosedTables = true;
  }

  public void notePlanBytes(long bytes) {
    planBytes = Math.max(planBytes, bytes);
  }

  /** The most heap that making one of the job's plans has taken. */
  long planBytes() {
    return planBytes;
  }

  public boolean readsClosedTables() {
    return readsClosedTables;
  }

  /** The plan that is running, or that ran last. */
  public synchronized Optional<PlanProgress> latestRun() {
    return Optional.ofNullable(latestRun);
  }

  /** The job's figures so far, with those of the plan that is running. */
  public synchronized JobActivity activity(long job, Optional<String> waitingFor) {
    JobMetrics finished = total();
    Optional<PlanProgress> unfinished = latestRun().filter(_ -> running);
    long stillQueued = millis(nanoClock.getAsLong() - queueingSince.orElseGet(nanoClock));
    long waited = Math.clamp(stillQueued, 0, finished.runningMs());
    return new JobActivity(
        job,
        waitingFor,
        latestRun().map(PlanProgress::percentDone).orElse(0),
        finished.queuedMs() + waited,
        finished.planningMs(),
        finished.runningMs() - waited,
        counters().plus(unfinished.map(PlanProgress::counters).orElse(TaskCounters.ZERO)),
        finished.naiveBytes() + unfinished.map(PlanProgress::naiveBytes).orElse(0L),
        retries);
  }

  synchronized void ran(JobMetrics run) {
    running = false;
    planningNanos += Duration.ofMillis(run.planningMs()).toNanos();
    retryBytes += run.retryBytes();
    replans += run.replans();
    retries += run.retries();
    runs.add(run);
  }

  /** Records that the output also has so many rows that this attempt did not write. */
  synchronized void reused(long rows) {
    reusedRows = rows;
  }

  /** Records rows that the coordinator has fetched for itself. */
  synchronized void fetched(long bytes) {
    fetchedBytes += bytes;
  }

  /** It only feeds advice, so a fault in finding it is reported and does not fail the job. */
  void recordLayoutUsage(Supplier<Optional<LayoutUsage>> usage) {
    try {
      layoutUsage = usage.get();
    } catch (RuntimeException e) {
      if (e instanceof StowageException known && known.state() != SqlState.INTERNAL_ERROR) {
        throw e;
      }
      LOGGER.log(System.Logger.Level.ERROR, "BUG in recording a job's use of layouts", e);
      fallback =
          Optional.of(
              Ascii.truncate(
                  "its use of layouts was not recorded after an internal error: " + e,
                  LONGEST_REASON,
                  "..."));
    }
  }

  /** Records the bytes that a run had moved when a fault stopped it. */
  void wasted(long bytes) {
    retryBytes += bytes;
  }

  /** Records that the plan was out of date at Begin. */
  public void replanned() {
    replans++;
  }

  /** Records that an attempt failed and the job is tried again. */
  public synchronized void retried() {
    running = false;
    retries++;
    retryBytes += counters().shuffledBytes();
    runs.clear();
    reusedRows = 0;
    layoutUsage = Optional.empty();
  }

  /** An attempt met an internal error, and the next one will use the naive planner. */
  public void fellBack(String reason) {
    fallback = Optional.of(Ascii.truncate(reason, LONGEST_REASON, "..."));
    retried();
  }

  /** The metrics of a job that sends no rows to its client. */
  public synchronized JobMetrics total() {
    return total(reusedRows + (runs.isEmpty() ? 0 : runs.getLast().outputRows()), 0);
  }

  public synchronized JobMetrics total(long outputRows, long resultBytes) {
    long now = nanoClock.getAsLong();
    long start = admittedAt.orElse(now);
    return new JobMetrics(
        millis(start - arrivedAt),
        millis(parsing.toNanos() + planningNanos),
        millis(Math.max(0, now - start - planningNanos)),
        counters()
            .plus(
                latestRun()
                    .filter(_ -> running)
                    .map(run -> run.counters().usage())
                    .orElse(TaskCounters.ZERO)),
        runs.stream().mapToLong(JobMetrics::naiveBytes).sum(),
        retryBytes,
        fetchedBytes + resultBytes,
        runs.stream().mapToInt(JobMetrics::exchanges).sum(),
        runs.stream().mapToInt(JobMetrics::sorts).sum(),
        outputRows,
        reusedRows,
        replans,
        retries,
        runs.stream().mapToInt(JobMetrics::workers).max().orElse(0),
        fallback,
        layoutUsage,
        runs.stream().mapToLong(JobMetrics::group).filter(id -> id != 0).findFirst().orElse(0));
  }

  private TaskCounters counters() {
    return runs.stream().map(JobMetrics::counters).reduce(TaskCounters.ZERO, TaskCounters::plus);
  }

  private static long millis(long nanos) {
    return Math.round(nanos / 1e6);
  }
}
