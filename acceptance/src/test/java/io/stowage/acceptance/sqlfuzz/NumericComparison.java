package io.stowage.acceptance.sqlfuzz;

import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import io.stowage.acceptance.sqlfuzz.database.ReferenceDatabase;
import io.stowage.acceptance.sqlfuzz.generate.NumericStatementGenerator;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs random computations with NUMERICs in PostgreSQL and in Stowage, and requires the same text.
 * Of some it also makes a table, which it compares before and after an UPDATE.
 */
final class NumericComparison {
  private static final String ALL_ROWS = "SELECT * FROM made";

  private final InProcessCluster stowage;
  private final ReferenceDatabase postgres;
  private final SqlFuzzResults results;
  private final List<String> history = new ArrayList<>();

  NumericComparison(InProcessCluster stowage, ReferenceDatabase postgres, SqlFuzzResults results) {
    this.stowage = stowage;
    this.postgres = postgres;
    this.results = results;
  }

  /** Throws at the first difference. */
  void run(int queries, NumericStatementGenerator statements) {
    for (String sql : statements.table()) {
      change(sql.replace("%s", ""), sql.replace("%s", statements.layout()));
    }
    int definitions = history.size();
    for (int number = 0; number < queries; number++) {
      String query = statements.query();
      boolean isAnswered = compare(query);
      results.countChange("NUMERIC query", isAnswered ? "compared" : "left out");
      if (isAnswered && number % 5 == 0) {
        for (String sql : List.of("CREATE TABLE made AS " + query, statements.update())) {
          boolean isDone = change(sql, sql) && compare(ALL_ROWS);
          results.countChange("NUMERIC table", isDone ? "compared" : "left out");
        }
        change("DROP TABLE made", "DROP TABLE made");
        history.subList(definitions, history.size()).clear();
      }
    }
  }

  /** Returns false if PostgreSQL fails. */
  private boolean compare(String query) {
    if (!(postgres.ask(query) instanceof QueryAnswer.Rows expected)) {
      return false;
    }
    InProcessCluster.StatementResult actual = stowage.run(query);
    if (actual.fallback().isPresent() || !expected.agreesWith(actual.answer(), false)) {
      throw difference(query, expected.sorted(), actual);
    }
    return true;
  }

  /** Returns false if PostgreSQL fails. */
  private boolean change(String theirs, String ours) {
    QueryAnswer expected =
        postgres.change(theirs.replace("CREATE TABLE", "CREATE TEMPORARY TABLE"));
    if (expected instanceof QueryAnswer.Failure) {
      return false;
    }
    InProcessCluster.StatementResult actual = stowage.run(ours);
    if (actual.fallback().isPresent() || actual.answer() instanceof QueryAnswer.Failure) {
      throw difference(ours, expected, actual);
    }
    history.add(ours);
    return true;
  }

  private AssertionError difference(
      String sql, QueryAnswer expected, InProcessCluster.StatementResult actual) {
    return new AssertionError(
        "after%n%s;%n%s;%n-- PostgreSQL: %s%n-- Stowage:    %s %s"
            .formatted(
                String.join(";\n", history),
                sql,
                expected,
                actual.answer() instanceof QueryAnswer.Rows rows ? rows.sorted() : actual.answer(),
                actual.fallback().orElse("")));
  }
}
