package io.stowage.bench.contest;

import io.stowage.bench.night.Figures;
import io.stowage.bench.night.Outcome;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The result of a comparison. Ratios are those of the first system to each of the others.
 *
 * @param movedMore the jobs that shuffled more bytes under aware than under blind
 * @param ranSlower the jobs that took more milliseconds under aware than under blind
 * @param templates statistics over all rounds, as are {@code groups}
 */
public record Standings(
    List<Contestant> contestants,
    List<Ratio> ratios,
    List<Setback> movedMore,
    List<Setback> ranSlower,
    Map<Contestant, Map<String, Figures>> groups,
    Map<Contestant, Map<String, Figures>> templates,
    List<Round> rounds) {
  static Standings of(List<Contestant> contestants, List<Round> rounds) {
    return new Standings(
        contestants,
        contestants.stream()
            .skip(1)
            .flatMap(rival -> Ratio.between(contestants.getFirst(), rival, rounds).stream())
            .toList(),
        Setback.movedMore(rounds),
        Setback.ranSlower(rounds),
        figuresBy(Outcome::group, contestants, rounds),
        figuresBy(Outcome::template, contestants, rounds),
        rounds);
  }

  /** How many jobs, of any contestant, failed or were wrong. */
  public long problems() {
    return rounds.stream()
        .flatMap(round -> round.turns().values().stream())
        .mapToLong(turn -> turn.report().problems().size())
        .sum();
  }

  /** The printed report. Its last line is {@code ifAllRight}, unless a job failed or was wrong. */
  public List<String> lines(String ifAllRight) {
    return new Scoreboard(this).lines(ifAllRight);
  }

  private static Map<Contestant, Map<String, Figures>> figuresBy(
      Function<Outcome, String> heading, List<Contestant> contestants, List<Round> rounds) {
    Map<Contestant, Map<String, Figures>> figures = new EnumMap<>(Contestant.class);
    for (Contestant contestant : contestants) {
      List<Outcome> outcomes =
          rounds.stream().flatMap(round -> round.report(contestant).jobs().stream()).toList();
      figures.put(contestant, Figures.by(heading, outcomes));
    }
    return figures;
  }
}
