package io.stowage.coordinator.activity;

import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.model.stage.TaskCounters;
import java.util.EnumMap;
import java.util.Map;

/**
 * Sums over the jobs that a coordinator has run since it started. Only jobs that are done count in
 * the bytes, and none whose figures its user may not see, since anybody can read these.
 *
 * @param jobs how many have ended in each state
 */
public record EndedJobTotals(
    Map<JobState, Long> jobs,
    long queuedMs,
    long planningMs,
    long runningMs,
    TaskCounters counters,
    long naiveBytes,
    long retries) {
  static final EndedJobTotals NONE =
      new EndedJobTotals(
          Map.of(
              JobState.DONE, 0L, JobState.FAILED, 0L, JobState.REFUSED, 0L, JobState.CANCELLED, 0L),
          0,
          0,
          0,
          TaskCounters.ZERO,
          0,
          0);

  EndedJobTotals plus(JobRecord job) {
    Map<JobState, Long> counts = new EnumMap<>(jobs);
    counts.merge(job.state(), 1L, Long::sum);
    JobMetrics all = job.metrics();
    JobMetrics done =
        job.state() == JobState.DONE && !job.submission().filtersHiddenRows()
            ? all
            : JobMetrics.NONE;
    return new EndedJobTotals(
        counts,
        queuedMs + all.queuedMs(),
        planningMs + all.planningMs(),
        runningMs + all.runningMs(),
        counters.plus(done.counters()),
        naiveBytes + done.naiveBytes(),
        retries + all.retries());
  }
}
