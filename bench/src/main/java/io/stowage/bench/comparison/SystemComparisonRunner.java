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
public record SystemComparisonRunner(List<RunningSystemUnderTest> entries, JobSource jobSource) {
  /** Supplies each round's jobs, and the description that its report carries. */
  public interface JobSource {
    BenchmarkJobList jobList(String prefix, long seed);

    /** One job of each template. */
    BenchmarkJobList oneOfEach(String prefix, long seed);

    BenchmarkReport.Setup setup(ComparedSystem contestant, long seed, int concurrency);
  }

  /** With {@code eachAlone}, one job of each template runs alone after the rounds. */
  public SystemComparisonResult run(int rounds, long seed, boolean eachAlone)
      throws SQLException, IOException, InterruptedException {
    SplittableRandom seeds = new SplittableRandom(seed);
    List<SystemComparisonRound> finished = new ArrayList<>();
    for (int number = 1; number <= rounds; number++) {
      long own = seeds.nextInt(Integer.MAX_VALUE);
      finished.add(runRound(number, own, jobSource.jobList("round" + number + "_", own), entries));
    }
    SystemComparisonRound alone =
        eachAlone
            ? runRound(
                rounds + 1,
                seed,
                jobSource.oneOfEach("alone", seed),
                entries.stream().map(RunningSystemUnderTest::oneJobAtATime).toList())
            : null;
    return SystemComparisonResult.of(
        entries.stream().map(RunningSystemUnderTest::contestant).toList(), finished, alone);
  }

  private SystemComparisonRound runRound(
      int number, long seed, BenchmarkJobList jobList, List<RunningSystemUnderTest> systems)
      throws SQLException, IOException, InterruptedException {
    List<RunningSystemUnderTest> order = new ArrayList<>(systems);
    Collections.rotate(order, 1 - number);
    Map<ComparedSystem, SystemComparisonRound.SystemResult> turns =
        new EnumMap<>(ComparedSystem.class);
    for (RunningSystemUnderTest entry : order) {
      CpuTimeMeter time = new CpuTimeMeter(entry, entries);
      BenchmarkReport report =
          entry.run(
              jobSource.setup(entry.contestant(), seed, entry.runner().concurrency()),
              jobList,
              time);
      if (report.cluster() != null) {
        entry.runner().progress().accept("Round " + number + ": " + report.cluster().summary());
      }
      entry.runner().progress().accept("Round " + number + ": " + report.summary());
      turns.put(
          entry.contestant(),
          new SystemComparisonRound.SystemResult(time.ownSeconds(), time.othersSeconds(), report));
    }
    return new SystemComparisonRound(number, seed, turns);
  }
}
