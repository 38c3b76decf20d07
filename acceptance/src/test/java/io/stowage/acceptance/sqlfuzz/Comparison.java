package io.stowage.acceptance.sqlfuzz;

import io.stowage.acceptance.sqlfuzz.database.Answer;
import io.stowage.acceptance.sqlfuzz.generate.RandomQuery;
import java.time.Duration;

/** One query's answers from PostgreSQL and from Stowage. */
record Comparison(
    RandomQuery query, Verdict verdict, Answer expected, Answer actual, Duration planning) {
  /**
   * Describes a failure without its names and numbers, so that failures of one kind are grouped.
   */
  String symptom() {
    Answer culprit = verdict == Verdict.DISCARDED ? expected : actual;
    return culprit instanceof Answer.Failure failure
        ? verdict
            + " "
            + failure.code()
            + " "
            + failure
                .toString()
                .substring(failure.code().length())
                .replaceAll("\"[^\"]*\"|\\S*\\d\\S*", "_")
                .strip()
        : verdict.toString();
  }

  boolean failsLike(Comparison other) {
    return verdict == other.verdict
        && (!(actual instanceof Answer.Failure failure)
            || (other.actual instanceof Answer.Failure its && its.code().equals(failure.code())));
  }

  @Override
  public String toString() {
    return "%s;%n-- PostgreSQL: %s%n-- Stowage:    %s; planned in %d ms"
        .formatted(query.sql(), shown(expected), shown(actual), planning.toMillis());
  }

  private Answer shown(Answer answer) {
    return answer instanceof Answer.Rows rows && !query.ordered() ? rows.sorted() : answer;
  }
}
