package io.stowage.bench.arrivals;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.bench.workload.WorkloadJob;
import java.util.List;
import java.util.stream.Stream;

/** Counts the jobs that still need each output: the one that makes it, and those that read it. */
final class JobOutputReferenceCounter {
  private final Multiset<String> needs = HashMultiset.create();

  JobOutputReferenceCounter(List<WorkloadJob> jobs) {
    jobs.stream().flatMap(JobOutputReferenceCounter::needed).forEach(needs::add);
  }

  /** The tables that may be dropped now that this job is over. */
  synchronized List<String> finish(WorkloadJob job) {
    return needed(job).filter(table -> needs.remove(table, 1) == 1).toList();
  }

  private static Stream<String> needed(WorkloadJob job) {
    return Stream.concat(Stream.of(job.name()), job.inputs().stream());
  }
}
