package io.stowage.bench.scheduling;

import io.stowage.bench.systems.StowageSystemUnderTest;
import java.sql.SQLException;
import java.util.OptionalDouble;
import java.util.function.Consumer;

/**
 * A job that writes a table, and a query that checks that table.
 *
 * @param check reads {@code table}
 */
record CheckedWrite(String table, String query, CheckedQuery check) {
  /**
   * Writes the table, checks it and drops it. Returns the seconds until it was published, or
   * nothing if one of the three statements failed.
   */
  OptionalDouble time(StowageSystemUnderTest session, Consumer<String> problems) {
    try {
      long start = System.nanoTime();
      session.submit("CREATE TABLE %s AS %s".formatted(table, query));
      double seconds = (System.nanoTime() - start) / 1e9;
      check.problem(session.longQuery(check.sql())).ifPresent(problems);
      session.drop(table);
      return OptionalDouble.of(seconds);
    } catch (SQLException e) {
      problems.accept("FAILED: %s, for the table %s".formatted(e.getMessage(), table));
      return OptionalDouble.empty();
    }
  }
}
