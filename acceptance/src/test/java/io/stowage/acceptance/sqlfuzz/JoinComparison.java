package io.stowage.acceptance.sqlfuzz;

import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import io.stowage.acceptance.sqlfuzz.database.ReferenceDatabase;
import io.stowage.acceptance.sqlfuzz.generate.JoinStatementGenerator;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Runs the queries of a {@link JoinStatementGenerator} in PostgreSQL and in Stowage. */
record JoinComparison(
    InProcessCluster stowage, ReferenceDatabase postgres, SqlFuzzResults results) {
  /** Throws at the first difference. */
  void run(int queries, JoinStatementGenerator statements) throws SQLException {
    List<String> definitions = new ArrayList<>();
    for (String table : List.of("l", "r")) {
      String rows = statements.rows();
      postgres.define(List.of("CREATE TABLE %s AS %s".formatted(table, rows)));
      definitions.add("CREATE TABLE %s %s AS %s".formatted(table, statements.layout(), rows));
      var _ = stowage.run(definitions.getLast());
    }
    for (int number = 0; number < queries; number++) {
      JoinStatementGenerator.Query query = statements.query();
      String transformations = number % 2 == 0 ? "on" : "always";
      stowage.set("transformations", transformations);
      QueryAnswer expected = postgres.ask(query.theirs());
      InProcessCluster.StatementResult actual = stowage.run(query.ours());
      if (actual.fallback().isPresent()
          || !(expected instanceof QueryAnswer.Rows rows
              && rows.agreesWith(actual.answer(), false))) {
        throw new AssertionError(
            "after%n%s;%nSET transformations = %s;%n%s;%n-- PostgreSQL: %s%n-- Stowage:    %s"
                .formatted(
                    String.join(";\n", definitions),
                    transformations,
                    query.ours(),
                    expected,
                    actual));
      }
      results.countChange("Join", "compared");
      SqlFuzzScenario.transformationsOf(query.ours(), stowage)
          .ifPresent(results::countTransformations);
    }
  }
}
