package io.stowage.bench.arrivals;

import io.stowage.bench.systems.StowageSystemUnderTest;
import java.sql.SQLException;

/**
 * The number of live nodes, replicas and unfinished jobs at one moment.
 *
 * @param at seconds from the start of the night
 * @param fewestCopies the fewest replicas that any file of the workload's input tables has
 * @param pendingCopyBytes what must still be copied until every table has three replicas
 * @param unfinishedJobs those that have arrived, and have no verdict yet
 */
record ClusterHealthSample(
    double at,
    long workersUp,
    long coordinatorsUp,
    long fewestCopies,
    long pendingCopyBytes,
    int unfinishedJobs) {
  static ClusterHealthSample sample(
      double at, int unfinishedJobs, StowageSystemUnderTest cluster, String outputPrefix)
      throws SQLException {
    String up = "SELECT count(*) FROM system.nodes WHERE state = 'up' AND role = '%s'";
    return new ClusterHealthSample(
        at,
        cluster.number(up.formatted("worker")),
        cluster.number(up.formatted("coordinator")),
        cluster.number(
            "SELECT min(min_copies) FROM system.tables WHERE name NOT LIKE '%%.%s%%'"
                .formatted(outputPrefix)),
        cluster.number("SELECT sum(pending_copy_bytes) FROM system.tables"),
        unfinishedJobs);
  }

  boolean sameStateAs(ClusterHealthSample other) {
    return workersUp == other.workersUp
        && coordinatorsUp == other.coordinatorsUp
        && fewestCopies == other.fewestCopies;
  }
}
