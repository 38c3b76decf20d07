package io.stowage.bench.multinight;

import com.google.common.collect.Lists;
import io.stowage.bench.workload.WorkloadJob;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rounds of a scenario, and the periods for which its costs are reported. Periods may overlap.
 */
record BenchmarkRoundSchedule(List<Round> rounds, List<Period> periods) {
  /** Enough rounds for the system to choose its layouts before the tables begin to grow. */
  private static final int ROUNDS_BEFORE_GROWTH = 10;

  /**
   * Jobs that read only the input tables and each other's outputs.
   *
   * @param daysMissing how many of the newest days' rows the input tables still lack
   * @param followsMerges whether a day's MERGEs come before it
   */
  record Round(List<WorkloadJob> jobs, int daysMissing, boolean followsMerges) {
    Round(List<WorkloadJob> jobs, int daysMissing) {
      this(jobs, daysMissing, false);
    }
  }

  /** The rounds from index {@code from} up to, but not including, {@code to}. */
  record Period(String name, int from, int to) {}

  static BenchmarkRoundSchedule recurring(RecurringJobSource source, int jobs) {
    int night = source.roundsFor(jobs);
    return new BenchmarkRoundSchedule(
        Stream.generate(() -> new Round(source.nextRound(), 0)).limit(2L * night).toList(),
        List.of(
            new Period("first round", 0, 1),
            new Period("first night", 0, night),
            new Period("second night", night, 2 * night)));
  }

  /** A job that another one reads runs in whichever half needs it, so a few run in both. */
  static BenchmarkRoundSchedule changing(RecurringJobSource source, int jobs) {
    List<String> templates = source.templates();
    List<Round> rounds = new ArrayList<>();
    List<Period> periods = new ArrayList<>();
    for (String half : List.of("first half", "second half")) {
      int parity = periods.size();
      int from = rounds.size();
      for (int count = 0; count < Math.ceilDiv(jobs, 2); count += rounds.getLast().jobs().size()) {
        rounds.add(
            new Round(
                withInputs(
                    source.nextRound(), job -> templates.indexOf(job.template()) % 2 == parity),
                0));
      }
      periods.add(new Period(half, from, rounds.size()));
    }
    periods.add(new Period("whole night", 0, rounds.size()));
    return new BenchmarkRoundSchedule(rounds, periods);
  }

  static BenchmarkRoundSchedule unrepeated(List<WorkloadJob> jobs, int jobsPerRound) {
    List<Round> rounds =
        Lists.partition(jobs, jobsPerRound).stream().map(round -> new Round(round, 0)).toList();
    return new BenchmarkRoundSchedule(rounds, List.of(new Period("whole night", 0, rounds.size())));
  }

  static BenchmarkRoundSchedule growing(RecurringJobSource source, int jobs, int days) {
    int nightStart = ROUNDS_BEFORE_GROWTH + days;
    int end = nightStart + source.roundsFor(jobs);
    List<Round> rounds = new ArrayList<>();
    for (int index = 0; index < end; index++) {
      int missing = Math.clamp(nightStart - 1L - index, 0, days);
      rounds.add(
          new Round(
              source.nextRound().stream()
                  .map(job -> source.workload().daysEarlier(job, missing))
                  .toList(),
              missing));
    }
    return new BenchmarkRoundSchedule(
        rounds,
        List.of(
            new Period("before the loads", 0, ROUNDS_BEFORE_GROWTH),
            new Period("days with loads", ROUNDS_BEFORE_GROWTH, nightStart),
            new Period("night after them", nightStart, end)));
  }

  /**
   * The first night warms the cluster up. The last day's MERGEs count as part of the last night, as
   * does whatever the system must do after them. The nights have the same jobs if their rounds are
   * a multiple of the distinct rounds.
   */
  static BenchmarkRoundSchedule merging(RecurringJobSource source, int jobs, int days) {
    int night = source.roundsFor(jobs);
    int lastNight = 2 * night + days - 1;
    return new BenchmarkRoundSchedule(
        IntStream.range(0, lastNight + night)
            .mapToObj(
                index -> new Round(source.nextRound(), 0, 2 * night <= index && index <= lastNight))
            .toList(),
        List.of(
            new Period("night before", night, 2 * night),
            new Period("days with merges", 2 * night, lastNight),
            new Period("night after them", lastNight, lastNight + night)));
  }

  /** Whether the round at this index is the last of some period. */
  boolean endsPeriod(int index) {
    return periods.stream().anyMatch(period -> period.to() == index + 1);
  }

  private static List<WorkloadJob> withInputs(
      List<WorkloadJob> round, Predicate<WorkloadJob> wanted) {
    Set<String> needed = new HashSet<>();
    for (WorkloadJob job : round.reversed()) {
      if (wanted.test(job) || needed.contains(job.name())) {
        needed.add(job.name());
        needed.addAll(job.inputs());
      }
    }
    return round.stream().filter(job -> needed.contains(job.name())).toList();
  }
}
