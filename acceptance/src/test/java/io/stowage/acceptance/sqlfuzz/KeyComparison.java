package io.stowage.acceptance.sqlfuzz;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import io.stowage.acceptance.sqlfuzz.database.ReferenceDatabase;
import io.stowage.acceptance.sqlfuzz.generate.KeyStatementGenerator;
import io.stowage.model.error.SqlState;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Runs the statements of a {@link KeyStatementGenerator} in PostgreSQL and in Stowage. */
record KeyComparison(InProcessCluster stowage, ReferenceDatabase postgres, SqlFuzzResults results) {
  /** If a statement has several of these, any may be found first. */
  private static final Set<String> VIOLATIONS =
      Set.of(
          SqlState.CARDINALITY_VIOLATION.code(),
          SqlState.NOT_NULL_VIOLATION.code(),
          SqlState.UNIQUE_VIOLATION.code(),
          SqlState.CHECK_VIOLATION.code());

  /** Throws at the first difference. */
  void run(int changes, RecordedChoices choices) throws SQLException {
    KeyStatementGenerator statements = new KeyStatementGenerator(choices);
    String table = statements.table();
    postgres.define(List.of(table));
    List<String> history = new ArrayList<>(List.of(table + " " + statements.layout()));
    QueryAnswer created = stowage.run(history.getLast()).answer();
    require(created instanceof QueryAnswer.Rows, history, "a table", created);
    for (int number = 0; number < changes; number++) {
      history.add("SET planner = " + choices.oneOf("aware", "aware", "aware", "blind", "naive"));
      var _ = stowage.run(history.getLast());
      history.add(statements.change());
      results.countChange("Key", compareChange(history));
      for (String query : List.of("TABLE keyed", statements.query())) {
        history.add(query);
        QueryAnswer expected = postgres.ask(query);
        QueryAnswer actual = answer(history);
        require(
            expected instanceof QueryAnswer.Rows rows
                ? rows.agreesWith(actual, false)
                : outcome(expected).equals(outcome(actual)),
            history,
            expected,
            actual);
        history.removeLast();
      }
    }
  }

  private String compareChange(List<String> history) {
    QueryAnswer expected = postgres.change(history.getLast());
    QueryAnswer actual = answer(history);
    require(outcome(expected).equals(outcome(actual)), history, expected, actual);
    return expected instanceof QueryAnswer.Rows ? "kept" : "failed in both";
  }

  /** The count of rows, which ends a command's tag, or the kind of error. */
  private static String outcome(QueryAnswer answer) {
    return switch (answer) {
      case QueryAnswer.Rows(List<String> rows) ->
          "rows " + String.join("", rows).replaceFirst(".*\\D", "").replaceFirst("^0$", "");
      case QueryAnswer.Failure(String code, String _) ->
          VIOLATIONS.contains(code) ? "violation" : code;
    };
  }

  private QueryAnswer answer(List<String> history) {
    InProcessCluster.StatementResult result = stowage.run(history.getLast());
    require(result.fallback().isEmpty(), history, "no internal error", result.fallback());
    return result.answer();
  }

  private static void require(
      boolean agrees, List<String> history, Object expected, Object actual) {
    if (!agrees) {
      throw RowChangeComparison.difference(history, expected, actual);
    }
  }
}
