package io.stowage.bench.scheduling;

import io.stowage.bench.systems.StowageSystemUnderTest;
import java.sql.SQLException;

/** What {@code system.jobs} says of all the jobs that came after {@code lastEarlierJob}. */
record ClusterJobTotals(StowageSystemUnderTest admin, long lastEarlierJob) {
  static ClusterJobTotals fromNow(StowageSystemUnderTest admin) throws SQLException {
    return new ClusterJobTotals(admin, admin.number("SELECT max(id) FROM system.jobs"));
  }

  double exchangedMegabytes() throws SQLException {
    return megabytes("wire_bytes");
  }

  /** As rows, in which repeats are counted too. */
  double shuffledMegabytes() throws SQLException {
    return megabytes("shuffled_bytes");
  }

  double repeatedMegabytes() throws SQLException {
    return megabytes("retry_bytes");
  }

  private double megabytes(String column) throws SQLException {
    return admin.number(
            "SELECT sum(%s) FROM system.jobs WHERE id > %d".formatted(column, lastEarlierJob))
        / 1e6;
  }
}
