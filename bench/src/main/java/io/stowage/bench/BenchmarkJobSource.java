package io.stowage.bench;

import io.stowage.bench.comparison.ComparedSystem;
import io.stowage.bench.comparison.SystemComparisonRunner;
import io.stowage.bench.runner.BenchmarkReport;
import io.stowage.bench.workload.BenchmarkJobList;
import io.stowage.bench.workload.Workload;
import java.util.Objects;

/** Generates the timed jobs and the warm-up jobs that the command-line options ask for. */
record BenchmarkJobSource(String name, Workload workload, int jobs, BenchmarkOptions options)
    implements SystemComparisonRunner.JobSource {
  /** Spark goes on getting faster for about 300 jobs. */
  private static final int SPARK_WARM_UP_JOBS = 400;

  @Override
  public BenchmarkJobList jobList(String prefix, long seed) {
    return BenchmarkJobList.of(workload, options::wants, prefix, jobs, seed);
  }

  @Override
  public BenchmarkJobList oneOfEach(String prefix, long seed) {
    long templates = BenchmarkJobList.sample(workload).stream().filter(options::wants).count();
    return BenchmarkJobList.of(workload, options::wants, prefix, Math.toIntExact(templates), seed);
  }

  @Override
  public BenchmarkReport.Setup setup(ComparedSystem contestant, long seed, int concurrency) {
    return new BenchmarkReport.Setup(
        name, contestant.system(), contestant.planner(), options.scale, seed, concurrency);
  }

  /**
   * The warm-up jobs. They come from another seed than the timed jobs, so they never equal them.
   */
  BenchmarkJobList warmUp(ComparedSystem contestant) {
    int enough = contestant == ComparedSystem.SPARK ? Math.max(jobs, SPARK_WARM_UP_JOBS) : jobs;
    int count = Objects.requireNonNullElse(options.warmup, enough);
    return BenchmarkJobList.of(workload, options::wants, "warm", count, ~options.seed);
  }
}
