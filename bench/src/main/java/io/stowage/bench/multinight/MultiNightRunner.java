package io.stowage.bench.multinight;

import com.google.common.base.Stopwatch;
import io.stowage.bench.reference.TableChecksum;
import io.stowage.bench.runner.DependencyOrderedJobRunner;
import io.stowage.bench.systems.FinishedJobPoller;
import io.stowage.bench.systems.ReportedJobCosts;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.ThirdCopyWaiter;
import io.stowage.bench.workload.WorkloadJob;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleSupplier;

/**
 * Runs rounds on a cluster, and measures what each costs. After its jobs, a round waits for their
 * third copies and for any background job that is running, checks its outputs and drops them. The
 * wait does not favour the system: at the target of 9,000 jobs an hour, a round of 40 has 16
 * seconds.
 *
 * <p>The workers compute the checksums, and that processor time is subtracted. But if a background
 * job ran during the checks, the two cannot be told apart, so both count.
 */
final class MultiNightRunner {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The system starts background work within four seconds, so after this long it has none left. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(5);

  private static final String UNDEFINED_TABLE = "42P01";

  private final StowageSystemUnderTest cluster;
  private final ReferenceChecksumCache checksums;
  private final DoubleSupplier workerCpuSeconds;
  private final int concurrency;
  private final FinishedJobPoller history;
  private final List<ReportedJobCosts> userJobs = new ArrayList<>();
  private final List<ReportedJobCosts> backgroundJobs = new ArrayList<>();
  private double cpuAccountedFor;

  /** Everything that the cluster does from now on is charged to the next round. */
  MultiNightRunner(
      StowageSystemUnderTest cluster,
      ReferenceChecksumCache checksums,
      DoubleSupplier workerCpuSeconds,
      int concurrency)
      throws SQLException {
    this.cluster = cluster;
    this.checksums = checksums;
    this.workerCpuSeconds = workerCpuSeconds;
    this.concurrency = concurrency;
    history = new FinishedJobPoller(cluster);
    cpuAccountedFor = workerCpuSeconds.getAsDouble();
  }

  /** A round that {@code endsPeriod} also waits for the background jobs that it gives rise to. */
  BenchmarkRoundResult run(List<WorkloadJob> jobs, boolean endsPeriod)
      throws SQLException, IOException, InterruptedException {
    List<String> problems = new ArrayList<>();
    Stopwatch clock = Stopwatch.createStarted();
    List<WorkloadJob> published = forEach(jobs, cluster::run, "FAILED", problems);
    new ThirdCopyWaiter(cluster).await();
    double seconds = clock.elapsed().toMillis() / 1e3;
    awaitBackgroundJobs(endsPeriod ? QUIET_PERIOD : Duration.ZERO);

    double beforeChecks = workerCpuSeconds.getAsDouble();
    forEach(independent(published), this::check, "WRONG", problems);
    double checksCpu = workerCpuSeconds.getAsDouble() - beforeChecks;
    if (!readHistory().showsBackgroundWork()) {
      cpuAccountedFor += checksCpu;
    }
    forEach(independent(published), job -> cluster.drop(job.name()), "NOT DROPPED", problems);

    double cpu = workerCpuSeconds.getAsDouble() - cpuAccountedFor;
    cpuAccountedFor += cpu;
    return new BenchmarkRoundResult(
        jobs.size(), problems, seconds, cpu, drain(userJobs), drain(backgroundJobs), storage());
  }

  /** Returns the jobs for which the action succeeded, and adds a problem for each of the others. */
  private List<WorkloadJob> forEach(
      List<WorkloadJob> jobs,
      DependencyOrderedJobRunner.JobAction action,
      String label,
      List<String> problems)
      throws InterruptedException {
    List<WorkloadJob> succeeded = new ArrayList<>();
    for (DependencyOrderedJobRunner.JobRun run :
        DependencyOrderedJobRunner.run(jobs, concurrency, action)) {
      if (run.failure() == null) {
        succeeded.add(run.job());
      } else {
        problems.add("%s %s: %s".formatted(label, run.job().name(), run.failure()));
      }
    }
    return succeeded;
  }

  private void check(WorkloadJob job) throws SQLException {
    TableChecksum expected = checksums.expected(job);
    TableChecksum actual = TableChecksum.of(job.name(), expected.columns(), cluster::query);
    if (!expected.matches(actual)) {
      throw new SQLException("expected %s, but found %s".formatted(expected, actual));
    }
  }

  private void awaitBackgroundJobs(Duration quietPeriod) throws SQLException, InterruptedException {
    Stopwatch quiet = Stopwatch.createStarted();
    while (true) {
      FinishedJobPoller.Update update = readHistory();
      if (update.showsBackgroundWork()) {
        quiet.reset().start();
      } else if (quiet.elapsed().compareTo(quietPeriod) >= 0) {
        return;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private FinishedJobPoller.Update readHistory() throws SQLException {
    FinishedJobPoller.Update update = history.next();
    userJobs.addAll(update.userJobs());
    backgroundJobs.addAll(update.backgroundJobs());
    return update;
  }

  private BenchmarkRoundResult.Storage storage() throws SQLException {
    return new BenchmarkRoundResult.Storage(
        cluster.number("SELECT sum(bytes) FROM system.tables"),
        cluster.number("SELECT sum(files) FROM system.tables"),
        ofLayouts("count(*)"),
        ofLayouts("sum(bytes)"));
  }

  /** A release from before second layouts has no such table. */
  private long ofLayouts(String aggregate) throws SQLException {
    try {
      return cluster.number("SELECT " + aggregate + " FROM system.layouts");
    } catch (SQLException e) {
      if (UNDEFINED_TABLE.equals(e.getSQLState())) {
        return 0;
      }
      throw e;
    }
  }

  private static List<WorkloadJob> independent(List<WorkloadJob> jobs) {
    return jobs.stream().map(job -> job.waitingOnlyFor(Set.of())).toList();
  }

  private static List<ReportedJobCosts> drain(List<ReportedJobCosts> costs) {
    List<ReportedJobCosts> drained = List.copyOf(costs);
    costs.clear();
    return drained;
  }
}
