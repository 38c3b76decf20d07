package io.stowage.acceptance.sqlfuzz;

import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import io.stowage.acceptance.sqlfuzz.database.ReferenceDatabase;
import io.stowage.acceptance.sqlfuzz.generate.OrderedRowsGenerator;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Runs the queries of an {@link OrderedRowsGenerator} in PostgreSQL and in Stowage. */
record OrderComparison(
    InProcessCluster stowage, ReferenceDatabase postgres, SqlFuzzResults results) {
  /** Throws at the first difference. It leaves both sessions in another time zone. */
  void run(int queries, OrderedRowsGenerator statements) throws SQLException {
    List<String> history = new ArrayList<>(statements.definitions());
    // Other seeds share the server, and a temporary function cannot be called without its schema.
    String schema = "s" + UUID.randomUUID().toString().replace("-", "");
    postgres.define(
        List.of("CREATE SCHEMA " + schema, "SET search_path = %s, public".formatted(schema)));
    postgres.define(history);
    history.forEach(stowage::run);
    for (int number = 0; number < queries; number++) {
      String query = statements.query();
      QueryAnswer expected = postgres.ask(query);
      InProcessCluster.StatementResult actual = stowage.run(query);
      if (actual.fallback().isPresent()
          || !(expected instanceof QueryAnswer.Rows rows
              && rows.agreesWith(actual.answer(), false))) {
        history.add(query);
        throw RowChangeComparison.difference(history, expected, actual);
      }
      results.countChange("Order", "compared");
    }
  }
}
