package io.stowage.bench.runner;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import io.stowage.bench.runner.BenchmarkJobOutcome.Verdict;
import io.stowage.bench.systems.JobCostMetric;
import io.stowage.bench.systems.ProcessCpuTime;
import io.stowage.bench.systems.ReportedJobCosts;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.BenchmarkJobList;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs lists of jobs on one system: it times them, checks their answers and drops their outputs.
 *
 * @param concurrency how many jobs are submitted at a time
 * @param progress is told of each step, a line at a time
 * @param verbose whether {@code progress} is also told as each table and each timed job is done
 * @param processes those of the system's processes that are on this machine
 */
public record WorkloadRunner(
    SystemUnderTest system,
    AnswerChecker answers,
    int concurrency,
    Consumer<String> progress,
    boolean verbose,
    List<ProcessHandle> processes) {
  public WorkloadRunner(
      SystemUnderTest system, AnswerChecker answers, int concurrency, Consumer<String> progress) {
    this(system, answers, concurrency, progress, false, List.of());
  }

  /** This runner, with one job at a time. It then measures each job's processor time. */
  public WorkloadRunner oneAtATime() {
    return new WorkloadRunner(system, answers, 1, progress, verbose, processes);
  }

  /** Is told when the timed part of a night starts and ends. */
  public interface TimingListener {
    TimingListener NONE = new TimingListener() {};

    default void starting() throws SQLException, IOException, InterruptedException {}

    default void ended() throws SQLException, IOException, InterruptedException {}
  }

  public void load(List<WorkloadTable> tables) throws IOException, InterruptedException {
    progress.accept("Loading the tables");
    Stopwatch clock = Stopwatch.createStarted();
    ParallelTableLoader.loadAll(
        tables,
        table -> {
          system.load(table);
          detail(clock, "loaded " + table.name());
        });
  }

  /** Runs jobs that are neither timed nor checked. */
  public void warmUp(BenchmarkJobList jobList)
      throws SQLException, IOException, InterruptedException {
    progress.accept("Warming up on " + jobList.timed().size() + " jobs");
    prepare(jobList);
    runUntimed(jobList.timed());
    drop(jobList.timed());
    drop(jobList.preparation());
  }

  /** Times the jobs, then checks what they published, and drops what was right. */
  public List<BenchmarkJobOutcome> run(BenchmarkJobList jobList, TimingListener listener)
      throws SQLException, IOException, InterruptedException {
    prepare(jobList);
    progress.accept("Running " + jobList.timed().size() + " jobs, " + concurrency + " at a time");
    Map<String, ReportedJobCosts> costs = new ConcurrentHashMap<>();
    listener.starting();
    List<DependencyOrderedJobRunner.JobRun> runs = runTimed(jobList.timed(), costs);
    listener.ended();
    system.costs().forEach((job, reported) -> costs.merge(job, reported, ReportedJobCosts::plus));

    List<WorkloadJob> published =
        runs.stream()
            .filter(run -> run.failure() == null)
            .map(DependencyOrderedJobRunner.JobRun::job)
            .toList();
    progress.accept("Checking " + published.size() + " answers against " + answers.reference());
    Map<String, String> wrong = answers.check(system, jobList, published);
    drop(published.stream().filter(job -> !wrong.containsKey(job.name())).toList());
    drop(jobList.preparation().stream().filter(job -> !jobList.times(job)).toList());

    return runs.stream().map(run -> outcome(run, wrong.get(run.job().name()), costs)).toList();
  }

  private List<DependencyOrderedJobRunner.JobRun> runTimed(
      List<WorkloadJob> jobs, Map<String, ReportedJobCosts> measured) throws InterruptedException {
    Stopwatch clock = Stopwatch.createStarted();
    AtomicInteger published = new AtomicInteger();
    return DependencyOrderedJobRunner.run(
        jobs,
        concurrency,
        job -> {
          Stopwatch own = Stopwatch.createStarted();
          try {
            measured.put(job.name(), runAndMeasure(job));
          } catch (SQLException e) {
            detail(clock, "%s FAILED after %s: %s".formatted(job.name(), own, e.getMessage()));
            throw e;
          }
          detail(
              clock,
              "%d of %d published: %s in %s"
                  .formatted(published.incrementAndGet(), jobs.size(), job.name(), own));
        });
  }

  private ReportedJobCosts runAndMeasure(WorkloadJob job) throws SQLException {
    if (concurrency > 1 || processes.isEmpty()) {
      system.run(job);
      return ReportedJobCosts.NONE;
    }
    double before = ProcessCpuTime.seconds(processes);
    system.run(job);
    double millis = Math.rint(1e3 * (ProcessCpuTime.seconds(processes) - before));
    return new ReportedJobCosts(Map.of(JobCostMetric.PROCESS_CPU_MS, millis));
  }

  private void detail(Stopwatch clock, String line) {
    if (verbose) {
      progress.accept("%5d s  %s".formatted(clock.elapsed().toSeconds(), line));
    }
  }

  private void prepare(BenchmarkJobList jobList)
      throws SQLException, IOException, InterruptedException {
    runUntimed(jobList.preparation());
    drop(jobList.preparation().stream().filter(jobList::times).toList());
    // Some systems report each cost only once. Read these now, so that they are not added to the
    // timed run's.
    system.costs();
  }

  private void runUntimed(List<WorkloadJob> jobs) throws InterruptedException {
    for (DependencyOrderedJobRunner.JobRun run :
        DependencyOrderedJobRunner.run(jobs, concurrency, system::run)) {
      if (run.failure() != null) {
        progress.accept(run.job().name() + " failed: " + run.failure());
      }
    }
  }

  private static BenchmarkJobOutcome outcome(
      DependencyOrderedJobRunner.JobRun run,
      @Nullable String difference,
      Map<String, ReportedJobCosts> costs) {
    WorkloadJob job = run.job();
    ReportedJobCosts own = costs.getOrDefault(job.name(), ReportedJobCosts.NONE);
    boolean failed = run.failure() != null;
    Verdict checked = difference == null ? Verdict.RIGHT : Verdict.WRONG;
    return new BenchmarkJobOutcome(
        job.name(),
        job.template(),
        job.group(),
        run.startMs(),
        run.endMs() - run.startMs(),
        failed ? Verdict.FAILED : checked,
        failed ? run.failure() : difference,
        failed ? wasted(own) : own);
  }

  /** A failed job moved no useful bytes, but the work that it repeated still counts. */
  private static ReportedJobCosts wasted(ReportedJobCosts costs) {
    return new ReportedJobCosts(
        Maps.filterKeys(
            costs.amounts(),
            cost -> cost == JobCostMetric.RETRY_BYTES || cost == JobCostMetric.RETRIES));
  }

  private void drop(List<WorkloadJob> jobs) throws SQLException, IOException {
    for (WorkloadJob job : jobs) {
      system.drop(job.name());
    }
  }
}
