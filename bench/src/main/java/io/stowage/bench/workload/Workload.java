package io.stowage.bench.workload;

import java.util.List;
import java.util.Map;

/** Tables of a fixed size and content, and any number of jobs over them. */
public interface Workload {
  List<WorkloadTable> tables();

  /**
   * The same jobs for the same seed, each listed after those whose output it reads. Their names
   * start with {@code prefix}.
   */
  List<WorkloadJob> jobs(String prefix, int count, long seed);

  /**
   * For each table that grows daily, SQL for the age of a row in days. The rows of the last day
   * have the age 0.
   */
  default Map<String, String> rowAges() {
    return Map.of();
  }

  /** The job as it would have been written so many days before the tables were complete. */
  default WorkloadJob daysEarlier(WorkloadJob job, int days) {
    return job;
  }
}
