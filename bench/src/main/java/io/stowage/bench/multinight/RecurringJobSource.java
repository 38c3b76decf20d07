package io.stowage.bench.multinight;

import com.google.common.collect.Lists;
import io.stowage.bench.workload.BenchmarkJobList;
import io.stowage.bench.workload.Workload;
import io.stowage.bench.workload.WorkloadJob;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * An endless sequence of a workload's rounds, each of which has one job of every template. The
 * parameters differ from round to round, and repeat after {@code distinctRounds}, so that the
 * reference need not compute every round. No output's name repeats, and the cluster caches no
 * results.
 */
final class RecurringJobSource {
  private final Workload workload;
  private final long seed;
  private final int distinctRounds;
  private final List<String> templates;
  private final Deque<List<WorkloadJob>> upcoming = new ArrayDeque<>();
  private int cycles;

  RecurringJobSource(Workload workload, long seed, int distinctRounds) {
    this.workload = workload;
    this.seed = seed;
    this.distinctRounds = distinctRounds;
    templates =
        BenchmarkJobList.sample(workload).stream().map(WorkloadJob::template).sorted().toList();
  }

  Workload workload() {
    return workload;
  }

  /** In alphabetical order. */
  List<String> templates() {
    return templates;
  }

  int roundsFor(int jobs) {
    return Math.ceilDiv(jobs, templates.size());
  }

  List<WorkloadJob> nextRound() {
    if (upcoming.isEmpty()) {
      List<WorkloadJob> cycle =
          workload.jobs("night" + cycles++ + "_", distinctRounds * templates.size(), seed);
      upcoming.addAll(Lists.partition(cycle, templates.size()));
    }
    return upcoming.removeFirst();
  }
}
