package io.stowage.bench.contest;

import com.google.common.collect.Streams;
import io.stowage.bench.night.Outcome;
import io.stowage.bench.systems.Cost;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * A job that moved more bytes, or took longer, under the aware planner than under the blind one.
 */
public record Setback(String job, String template, double aware, double blind) {
  static List<Setback> movedMore(List<Round> rounds) {
    return in(rounds, job -> job.costs().of(Cost.SHUFFLED_BYTES).orElse(0.0));
  }

  /** Jobs run side by side, so a single one may have been slowed by its neighbours. */
  static List<Setback> ranSlower(List<Round> rounds) {
    return in(rounds, Outcome::elapsedMs);
  }

  private static List<Setback> in(List<Round> rounds, ToDoubleFunction<Outcome> figure) {
    return rounds.stream()
        .filter(round -> round.turns().containsKey(Contestant.AWARE))
        .filter(round -> round.turns().containsKey(Contestant.BLIND))
        .flatMap(
            round ->
                Streams.zip(
                    round.report(Contestant.AWARE).jobs().stream(),
                    round.report(Contestant.BLIND).jobs().stream(),
                    (aware, blind) -> between(aware, blind, figure)))
        .flatMap(setback -> setback)
        .toList();
  }

  private static Stream<Setback> between(
      Outcome aware, Outcome blind, ToDoubleFunction<Outcome> figure) {
    Setback pair =
        new Setback(
            aware.job(),
            aware.template(),
            figure.applyAsDouble(aware),
            figure.applyAsDouble(blind));
    boolean bothRan =
        aware.verdict() != Outcome.Verdict.FAILED && blind.verdict() != Outcome.Verdict.FAILED;
    return bothRan && pair.aware > pair.blind ? Stream.of(pair) : Stream.empty();
  }
}
