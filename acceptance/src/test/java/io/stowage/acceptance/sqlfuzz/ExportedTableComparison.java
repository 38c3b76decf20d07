package io.stowage.acceptance.sqlfuzz;

import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import io.stowage.acceptance.sqlfuzz.database.ReferenceDatabase;
import io.stowage.acceptance.sqlfuzz.generate.ExportedTableGenerator;
import io.stowage.bench.reference.TemporaryFolder;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the queries of an {@link ExportedTableGenerator} on PostgreSQL's table, and on Stowage's
 * table or the files that it has written of it.
 */
record ExportedTableComparison(
    InProcessCluster stowage, ReferenceDatabase postgres, SqlFuzzResults results) {
  /** Throws at the first difference. */
  void run(int queries, ExportedTableGenerator statements) throws SQLException {
    try (var scratch = TemporaryFolder.in(Path.of(System.getProperty("java.io.tmpdir")))) {
      postgres.define(statements.plainDefinition());
      List<String> history = new ArrayList<>();
      for (String sql : statements.stowageDefinition(scratch.folder())) {
        history.add(sql);
        InProcessCluster.StatementResult result = stowage.run(sql);
        if (result.fallback().isPresent() || result.answer() instanceof QueryAnswer.Failure) {
          throw RowChangeComparison.difference(history, "no error", result);
        }
      }
      for (int number = 0; number < queries; number++) {
        String query = statements.query();
        String onFiles = statements.withAnySources(query, scratch.folder());
        QueryAnswer expected = postgres.ask(query);
        InProcessCluster.StatementResult actual = stowage.run(onFiles);
        if (actual.fallback().isPresent()
            || !(expected instanceof QueryAnswer.Rows rows
                && rows.agreesWith(actual.answer(), false))) {
          history.add(onFiles);
          throw RowChangeComparison.difference(history, expected, actual);
        }
        results.countChange("Exported table", "compared");
      }
    }
  }
}
