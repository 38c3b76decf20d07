package io.stowage.bench.multinight;

import io.stowage.bench.systems.ReportedJobCosts;
import java.util.List;

/**
 * What one round cost, with the loads before it and the background jobs that ended during it.
 *
 * @param problems a line for each job that failed or was wrong
 * @param seconds from the submission of its first job until the last third copy existed
 * @param storage the state after the round, when its outputs have been dropped
 */
record BenchmarkRoundResult(
    int jobs,
    List<String> problems,
    double seconds,
    double workerCpuSeconds,
    List<ReportedJobCosts> userJobs,
    List<ReportedJobCosts> backgroundJobs,
    Storage storage) {

  /** Bytes are those of one replica. {@code files} counts the files of the tables themselves. */
  record Storage(long tableBytes, long files, long layouts, long layoutBytes) {
    /** A table has three replicas, and a second layout has two. */
    double extraDiskPercent() {
      return 100 * 2.0 * layoutBytes / (3 * tableBytes);
    }
  }
}
