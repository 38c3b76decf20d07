package io.stowage.coordinator.activity;

import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.stowage.catalog.job.JobMetrics;

/** How long the jobs that a coordinator has completed spent in each phase. */
final class JobTimeHistogram {
  private final Histogram seconds =
      Histogram.builder()
          .name("stowage_job_seconds")
          .help("The times of jobs that are done, by phase.")
          .labelNames("phase")
          .classicOnly()
          .classicUpperBounds(0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30, 100, 300, 1000, 3000, 10_000)
          .withoutExemplars()
          .build();

  void add(JobMetrics job) {
    add("queued", job.queuedMs());
    add("planning", job.planningMs());
    add("running", job.runningMs());
  }

  private void add(String phase, long millis) {
    seconds.labelValues(phase).observe(millis / 1e3);
  }

  HistogramSnapshot snapshot() {
    return seconds.collect();
  }
}
