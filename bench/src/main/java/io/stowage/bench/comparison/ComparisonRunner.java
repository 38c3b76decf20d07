package io.stowage.bench.comparison;

import io.stowage.bench.runner.BenchmarkReport;
import io.stowage.bench.workload.BenchmarkJobList;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Compares systems in rounds. In each round every system runs the same new jobs while the others
 * are idle. The order rotates from round to round, so that no system always follows the same other
 * one.
 */
public record ComparisonRunner(List<LoadedSystem> entries, JobSource jobSource) {
  /** Supplies each round's jobs, and the description that its report carries. */
  public interface JobSource {
    BenchmarkJobList jobList(String prefix, long seed);

    BenchmarkReport.Setup setup(ComparedSystem contestant, long seed);
  }

  public ComparisonResult run(int rounds, long seed)
      throws SQLException, IOException, InterruptedException {
    SplittableRandom seeds = new SplittableRandom(seed);
    List<ComparisonRound> finished = new ArrayList<>();
    for (int number = 1; number <= rounds; number++) {
      finished.add(runRound(number, seeds.nextInt(Integer.MAX_VALUE)));
    }
    return ComparisonResult.of(entries.stream().map(LoadedSystem::contestant).toList(), finished);
  }

  private ComparisonRound runRound(int number, long seed)
      throws SQLException, IOException, InterruptedException {
    BenchmarkJobList jobList = jobSource.jobList("round" + number + "_", seed);
    List<LoadedSystem> order = new ArrayList<>(entries);
    Collections.rotate(order, 1 - number);
    Map<ComparedSystem, ComparisonRound.SystemResult> turns = new EnumMap<>(ComparedSystem.class);
    for (LoadedSystem entry : order) {
      CpuTimeMeter time = new CpuTimeMeter(entry, entries);
      BenchmarkReport report = entry.run(jobSource.setup(entry.contestant(), seed), jobList, time);
      if (report.cluster() != null) {
        entry.runner().progress().accept("Round " + number + ": " + report.cluster().summary());
      }
      entry.runner().progress().accept("Round " + number + ": " + report.summary());
      turns.put(
          entry.contestant(),
          new ComparisonRound.SystemResult(time.ownSeconds(), time.othersSeconds(), report));
    }
    return new ComparisonRound(number, seed, turns);
  }
}
