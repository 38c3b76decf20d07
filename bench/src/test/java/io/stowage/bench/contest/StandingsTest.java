package io.stowage.bench.contest;

import static io.stowage.bench.contest.Contestant.AWARE;
import static io.stowage.bench.contest.Contestant.BLIND;
import static io.stowage.bench.contest.Contestant.DUCKDB;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.night.Outcome;
import io.stowage.bench.night.Outcome.Verdict;
import io.stowage.bench.night.Report;
import io.stowage.bench.systems.Cost;
import io.stowage.bench.systems.Costs;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class StandingsTest {
  private static final String ALL_RIGHT = "Every answer was right.";
  private static final List<Contestant> CONTESTANTS = List.of(AWARE, BLIND, DUCKDB);

  private final Standings standings =
      Standings.of(
          CONTESTANTS,
          List.of(
              round(1, right("a", 100, 10), right("a", 400, 100)),
              round(2, right("b", 200, 30), right("b", 100, 30)),
              round(3, right("c", 50, 80), right("c", 100, 40))));

  @Test
  void ratiosAreComputedPerRoundAndTheWorstIsFromTheFirstSystemsView() {
    assertThat(standings.ratios())
        .containsExactly(
            new Ratio("jobs_per_hour", BLIND, List.of(4.0, 0.5, 2.0), 2, 0.5),
            new Ratio("shuffled_bytes", BLIND, List.of(0.1, 1.0, 2.0), 1, 2),
            new Ratio("jobs_per_hour", DUCKDB, List.of(1.0, 0.5, 2.0), 1, 0.5));
  }

  @Test
  void listsTheJobsThatLayoutsMadeWorse() {
    assertThat(standings.movedMore()).containsExactly(new Setback("c", "t", 80, 40));
    assertThat(standings.ranSlower()).containsExactly(new Setback("b", "t", 200, 100));
    assertThat(standings.lines(ALL_RIGHT))
        .contains("Jobs in which aware moved more than blind: 1")
        .endsWith(ALL_RIGHT);
  }

  @Test
  void aRivalsWrongAnswerVoidsTheRatios() {
    Outcome wrong = new Outcome("a", "t", "g", 0, 1, Verdict.WRONG, "a row is missing", Costs.NONE);

    Standings spoilt = Standings.of(CONTESTANTS, List.of(round(1, right("a", 1, 1), wrong)));

    assertThat(spoilt.problems()).isOne();
    assertThat(spoilt.lines(ALL_RIGHT)).contains("blind: WRONG a: a row is missing");
    assertThat(spoilt.lines(ALL_RIGHT).getLast()).contains("do not count");
  }

  private static Round round(int number, Outcome aware, Outcome blind) {
    Outcome duckDb = new Outcome(aware.job(), "t", "g", 0, 100, Verdict.RIGHT, null, Costs.NONE);
    return new Round(
        number, 0, Map.of(AWARE, turn(aware), BLIND, turn(blind), DUCKDB, turn(duckDb)));
  }

  private static Round.Turn turn(Outcome job) {
    return new Round.Turn(0, 0, Report.of(new Report.Setup("", "", "", 1, 0, 1), List.of(job)));
  }

  private static Outcome right(String job, double millis, double shuffledBytes) {
    Costs costs = new Costs(Map.of(Cost.SHUFFLED_BYTES, shuffledBytes));
    return new Outcome(job, "t", "g", 0, millis, Verdict.RIGHT, null, costs);
  }
}
