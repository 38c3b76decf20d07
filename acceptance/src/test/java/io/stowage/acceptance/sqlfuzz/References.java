package io.stowage.acceptance.sqlfuzz;

import io.stowage.acceptance.sqlfuzz.database.Answer;
import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import io.stowage.acceptance.sqlfuzz.database.ReferenceDatabase;
import io.stowage.acceptance.sqlfuzz.generate.Feature;
import io.stowage.acceptance.sqlfuzz.generate.RandomQuery;
import io.stowage.acceptance.sqlfuzz.generate.TinyTable;
import io.stowage.bench.reference.DuckDb;
import java.sql.SQLException;

/**
 * The databases that say what the right answer is. That is PostgreSQL, with one exception.
 *
 * <p>PostgreSQL 15 forgets that a grouping set can replace a key by NULL. In {@code WHERE a = 1
 * GROUP BY ROLLUP (a) ORDER BY a DESC} it takes {@code a} for a constant, and does not sort. So if
 * the answers to a query with grouping sets differ, DuckDB decides. DuckDB has faults of its own
 * where those sets are in a correlated subquery, so last of all PostgreSQL is asked again, in a way
 * that leaves its planner nothing to conclude: with subqueries that it cannot merge, and with
 * {@code =} operators that it does not know for equalities.
 */
final class References implements AutoCloseable {
  private final ReferenceDatabase postgres;
  private final ReferenceDatabase duckDb;

  References(PostgresServer server, DuckDb arbiter) throws SQLException {
    postgres = server.connect();
    duckDb = new ReferenceDatabase(arbiter.connect());
  }

  void define(TinyTable table) throws SQLException {
    postgres.define(table.plainDefinition());
    duckDb.define(table.plainDefinition());
  }

  Answer ask(RandomQuery query) {
    return postgres.ask(query.sql());
  }

  Verdict judge(RandomQuery query, Answer expected, Answer.Rows actual) {
    if (actual.agreesWith(expected, query.ordered())) {
      return Verdict.RIGHT;
    }
    if (!query.features().contains(Feature.GROUPING_SETS)) {
      return Verdict.WRONG_ANSWER;
    }
    if (actual.agreesWith(duckDb.ask(query.sql()), query.ordered())) {
      return Verdict.RIGHT_BY_DUCKDB;
    }
    Answer second = postgres.askAfter(PostgresServer.USE_OPAQUE_EQUALITY, query.fencedSql());
    return actual.agreesWith(second, query.ordered())
        ? Verdict.RIGHT_BY_PLAIN_POSTGRES
        : Verdict.WRONG_ANSWER;
  }

  @Override
  public void close() throws SQLException {
    try (postgres) {
      duckDb.close();
    }
  }
}
