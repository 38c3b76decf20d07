package io.stowage.bench.multinight;

import io.stowage.bench.runner.BenchmarkJobStatistics;
import io.stowage.bench.systems.JobCostMetric;
import io.stowage.bench.systems.ReportedJobCosts;
import java.util.List;

/**
 * What some consecutive rounds cost. Bytes are as sent over the network, including what a worker
 * delivers to itself.
 *
 * @param problems how many jobs failed or were wrong
 * @param exchangeBytes of the users' jobs
 * @param backgroundBytes the exchanges and replicas of the jobs that built, refreshed or compacted
 * @param totalBytes those two, the replicas of the users' outputs, and repeated work
 * @param sortedRows by all jobs, as {@code workerCpuSeconds} is for all jobs
 * @param storage at the period's end
 */
record BenchmarkPeriodCosts(
    String name,
    int jobs,
    int problems,
    int backgroundJobs,
    long exchangeBytes,
    long backgroundBytes,
    long totalBytes,
    long sortedRows,
    double workerCpuSeconds,
    double jobSeconds,
    double planningP99Ms,
    BenchmarkRoundResult.Storage storage) {

  static BenchmarkPeriodCosts of(String name, List<BenchmarkRoundResult> rounds) {
    List<ReportedJobCosts> users = rounds.stream().flatMap(it -> it.userJobs().stream()).toList();
    List<ReportedJobCosts> background =
        rounds.stream().flatMap(it -> it.backgroundJobs().stream()).toList();
    ReportedJobCosts ofUsers = ReportedJobCosts.sum(users);
    ReportedJobCosts ofBackground = ReportedJobCosts.sum(background);
    ReportedJobCosts all = ofUsers.plus(ofBackground);
    return new BenchmarkPeriodCosts(
        name,
        rounds.stream().mapToInt(BenchmarkRoundResult::jobs).sum(),
        rounds.stream().mapToInt(round -> round.problems().size()).sum(),
        background.size(),
        ofUsers.amount(JobCostMetric.WIRE_BYTES),
        ofBackground.networkBytes(),
        all.networkBytes(),
        all.amount(JobCostMetric.SORTED_ROWS),
        rounds.stream().mapToDouble(BenchmarkRoundResult::workerCpuSeconds).sum(),
        rounds.stream().mapToDouble(BenchmarkRoundResult::seconds).sum(),
        BenchmarkJobStatistics.Percentiles.of(
                users.stream()
                    // This leaves out DROP TABLE, which needs no plan.
                    .filter(job -> job.amount(JobCostMetric.SCANNED_ROWS) > 0)
                    .mapToDouble(job -> job.of(JobCostMetric.PLANNING_MS).orElse(0.0)))
            .p99(),
        rounds.getLast().storage());
  }

  long exchangeAndBackgroundBytes() {
    return exchangeBytes + backgroundBytes;
  }
}
