package io.stowage.bench.arrivals;

import io.stowage.bench.systems.StowageOverJdbc;
import java.sql.SQLException;

/**
 * The number of live nodes and replicas at one moment.
 *
 * @param at seconds from the start of the night
 * @param fewestCopies the fewest replicas that any file of the workload's input tables has
 */
record Health(double at, long workersUp, long coordinatorsUp, long fewestCopies) {
  static Health sample(double at, StowageOverJdbc cluster, String outputPrefix)
      throws SQLException {
    String up = "SELECT count(*) FROM system.nodes WHERE state = 'up' AND role = '%s'";
    return new Health(
        at,
        number(cluster, up.formatted("worker")),
        number(cluster, up.formatted("coordinator")),
        number(
            cluster,
            "SELECT min(min_copies) FROM system.tables WHERE name NOT LIKE '%s%%'"
                .formatted(outputPrefix)));
  }

  private static long number(StowageOverJdbc cluster, String sql) throws SQLException {
    return cluster.query(sql).values().getFirst().getFirst() instanceof Number number
        ? number.longValue()
        : 0;
  }

  boolean isLike(Health other) {
    return equals(new Health(at, other.workersUp, other.coordinatorsUp, other.fewestCopies));
  }
}
