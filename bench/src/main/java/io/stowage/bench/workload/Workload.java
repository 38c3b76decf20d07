package io.stowage.bench.workload;

import java.util.List;

/** Tables of a fixed size and content, and any number of jobs over them. */
public interface Workload {
  List<WorkloadTable> tables();

  /**
   * The same jobs for the same seed, each listed after those whose output it reads. Their names
   * start with {@code prefix}.
   */
  List<WorkloadJob> jobs(String prefix, int count, long seed);
}
