package io.stowage.acceptance.sqlfuzz;

import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import io.stowage.acceptance.sqlfuzz.database.ReferenceDatabase;
import io.stowage.acceptance.sqlfuzz.generate.RandomSqlQuery;
import io.stowage.acceptance.sqlfuzz.generate.SqlFeature;
import io.stowage.acceptance.sqlfuzz.generate.TinyRandomTable;
import io.stowage.bench.reference.DuckDbDatabase;
import java.sql.SQLException;
import java.util.List;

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
final class ReferenceDatabases implements AutoCloseable {
  private final ReferenceDatabase postgres;
  private final ReferenceDatabase duckDb;

  ReferenceDatabases(PostgresServer server, DuckDbDatabase arbiter) throws SQLException {
    postgres = server.connect();
    postgres.define(List.of("SET TIME ZONE '%s'".formatted(RandomSqlQuery.TIME_ZONE)));
    duckDb = new ReferenceDatabase(arbiter.connect());
  }

  void define(TinyRandomTable table) throws SQLException {
    postgres.define(table.plainDefinition());
    duckDb.define(
        table.plainDefinition().stream().map(sql -> sql.replaceAll("(?i)jsonb", "text")).toList());
  }

  ReferenceDatabase postgres() {
    return postgres;
  }

  QueryAnswer ask(RandomSqlQuery query) {
    return postgres.ask(query.sql());
  }

  ComparisonVerdict judge(RandomSqlQuery query, QueryAnswer expected, QueryAnswer.Rows actual) {
    if (actual.agreesWith(expected, query.ordered())) {
      return ComparisonVerdict.RIGHT;
    }
    if (query.allowsEither(actual, expected)) {
      return ComparisonVerdict.RIGHT_BY_ANOTHER_CHOICE;
    }
    if (!query.features().contains(SqlFeature.GROUPING_SETS)) {
      return ComparisonVerdict.WRONG_ANSWER;
    }
    if (actual.hasValuesOf(duckDb.ask(query.sql()), query.ordered())) {
      return ComparisonVerdict.RIGHT_BY_DUCKDB;
    }
    QueryAnswer second = postgres.askAfter(PostgresServer.USE_OPAQUE_EQUALITY, query.fencedSql());
    return actual.hasValuesOf(second, query.ordered())
        ? ComparisonVerdict.RIGHT_BY_PLAIN_POSTGRES
        : ComparisonVerdict.WRONG_ANSWER;
  }

  @Override
  public void close() throws SQLException {
    try (postgres) {
      duckDb.close();
    }
  }
}
