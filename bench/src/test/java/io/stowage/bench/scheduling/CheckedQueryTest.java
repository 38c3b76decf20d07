package io.stowage.bench.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.bench.reference.JdbcResultRows;
import io.stowage.bench.workload.WorkloadTable;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CheckedQueryTest {
  @Test
  void theComputedAnswersAreDuckDbsAndTellOneJobFromTheNext(@TempDir Path folder)
      throws SQLException {
    SmallAndLargeQueries queries = new SmallAndLargeQueries(5);
    JoinChainJob chain = new JoinChainJob(5000);
    try (DuckDbDatabase duckDb = new DuckDbDatabase(folder, 1)) {
      duckDb.execute("CREATE SCHEMA " + SmallAndLargeQueries.SCHEMA);
      for (WorkloadTable table : queries.tables()) {
        duckDb.load(table);
      }
      duckDb.load(chain.table());

      acceptsOnlyItsOwn(duckDb, queries.small(7), queries.small(8));
      acceptsOnlyItsOwn(duckDb, queries.large(7), queries.large(100_000));
      acceptsOnlyItsOwn(duckDb, queries.large(7, 2), queries.large(7));
      acceptsOnlyItsOwn(duckDb, chain.query(1009), chain.query(1010));
    }
  }

  private static void acceptsOnlyItsOwn(
      DuckDbDatabase duckDb, CheckedQuery query, CheckedQuery other) throws SQLException {
    JdbcResultRows rows = duckDb.query(query.sql());
    assertThat(query.problem(rows)).isEmpty();
    assertThat(other.problem(rows)).isPresent();
  }
}
