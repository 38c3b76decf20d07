package io.stowage.bench;

import io.stowage.bench.contest.Contest;
import io.stowage.bench.contest.Contestant;
import io.stowage.bench.night.Report;
import io.stowage.bench.workload.Slate;
import io.stowage.bench.workload.Workload;
import java.util.Objects;

/** Generates the timed jobs and the warm-up jobs that the command-line options ask for. */
record Program(String name, Workload workload, int jobs, Run run) implements Contest.Program {
  /** Spark goes on getting faster for about 300 jobs. */
  private static final int SPARK_WARM_UP_JOBS = 400;

  @Override
  public Slate slate(String prefix, long seed) {
    return Slate.of(workload, run::wants, prefix, jobs, seed);
  }

  @Override
  public Report.Setup setup(Contestant contestant, long seed) {
    return new Report.Setup(
        name, contestant.system(), contestant.planner(), run.scale, seed, run.concurrency);
  }

  /**
   * The warm-up jobs. They come from another seed than the timed jobs, so they never equal them.
   */
  Slate warmUp(Contestant contestant) {
    int enough = contestant == Contestant.SPARK ? Math.max(jobs, SPARK_WARM_UP_JOBS) : jobs;
    int count = Objects.requireNonNullElse(run.warmup, enough);
    return Slate.of(workload, run::wants, "warm", count, ~run.seed);
  }
}
