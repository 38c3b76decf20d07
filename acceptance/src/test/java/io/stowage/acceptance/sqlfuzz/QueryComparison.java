package io.stowage.acceptance.sqlfuzz;

import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import io.stowage.acceptance.sqlfuzz.generate.RandomSqlQuery;
import java.time.Duration;

/** One query's answers from PostgreSQL and from Stowage. */
record QueryComparison(
    RandomSqlQuery query,
    ComparisonVerdict verdict,
    QueryAnswer expected,
    QueryAnswer actual,
    Duration planning) {
  /**
   * Describes a failure without its names and numbers, so that failures of one kind are grouped.
   */
  String symptom() {
    QueryAnswer culprit = verdict == ComparisonVerdict.DISCARDED ? expected : actual;
    return culprit instanceof QueryAnswer.Failure failure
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

  boolean failsLike(QueryComparison other) {
    return verdict == other.verdict
        && (!(actual instanceof QueryAnswer.Failure failure)
            || (other.actual instanceof QueryAnswer.Failure its
                && its.code().equals(failure.code())));
  }

  @Override
  public String toString() {
    return "%s;%n-- PostgreSQL: %s%n-- Stowage:    %s; planned in %d ms"
        .formatted(query.sql(), shown(expected), shown(actual), planning.toMillis());
  }

  private QueryAnswer shown(QueryAnswer answer) {
    return answer instanceof QueryAnswer.Rows rows && !query.ordered() ? rows.sorted() : answer;
  }
}
