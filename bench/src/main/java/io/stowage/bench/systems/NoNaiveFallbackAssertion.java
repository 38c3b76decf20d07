package io.stowage.bench.systems;

import io.stowage.bench.reference.JdbcResultRows;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;

/**
 * Fails a benchmark, on closing, if any job since its opening fell back to the naive plan. Such a
 * job gives the right answer, so nothing else would show that the wrong planner was measured.
 */
public final class NoNaiveFallbackAssertion implements AutoCloseable {
  private static final int MOST_SHOWN = 10;

  private final StowageSystemUnderTest cluster;
  private final String lastEarlierJob;

  public NoNaiveFallbackAssertion(List<URI> coordinators) throws SQLException {
    cluster = new StowageSystemUnderTest(coordinators, "aware");
    JdbcResultRows last = cluster.query("SELECT coalesce(max(id), 0) FROM system.jobs");
    lastEarlierJob = String.valueOf(last.values().getFirst().getFirst());
  }

  @Override
  public void close() throws SQLException {
    try (cluster) {
      if (!cluster.hasColumn("system.jobs", "fallback")) {
        return;
      }
      JdbcResultRows fallbacks =
          cluster.query(
              "SELECT id, fallback FROM system.jobs WHERE id > %s AND fallback IS NOT NULL LIMIT %d"
                  .formatted(lastEarlierJob, MOST_SHOWN));
      if (!fallbacks.values().isEmpty()) {
        throw new SQLException(
            "the measurement does not count, because jobs fell back to the naive plan: "
                + fallbacks.values());
      }
    }
  }
}
