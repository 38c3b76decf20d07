package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.job.JobState;
import io.stowage.catalog.request.JobCatalogCommand;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table loses its files just after a query has begun, and no history keeps them. */
class ReaderPinsTest extends InMemoryClusterTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t",
        "DROP TABLE t PURGE",
        "TRUNCATE t",
        "CREATE OR REPLACE TABLE t AS SELECT 1 AS k, 1 AS v",
        "BEGIN; DROP TABLE t; CREATE TABLE t AS SELECT 1 AS k, 1 AS v; COMMIT",
        "UPDATE t SET v = 0; ALTER TABLE t COMPACT",
        "ALTER TABLE t SET PARTITIONED BY HASH (v)",
        "ALTER TABLE t SPLIT PARTITION 0",
        "ALTER TABLE t ALTER v TYPE text",
        "ALTER TABLE t DROP v; ALTER TABLE t COMPACT"
      })
  void theFilesStayUntilTheQueryHasEnded(String change) {
    makeT("PARTITIONED BY HASH (k)");
    SessionTestClient other = elsewhere();
    cluster.first().interceptor =
        (request, call) -> {
          Object reply = call.get();
          if (request instanceof JobCatalogCommand
              && cluster.catalog().allJobs().anyMatch(job -> job.state() == JobState.RUNNING)) {
            cluster.first().interceptor = InMemoryTestCluster.CatalogInterceptor.NONE;
            other.run(change);
            var _ = cluster.deleteUnpinnedFiles();
          }
          return reply;
        };

    assertThat(client.run("SELECT sum(k), sum(v) FROM t")).isEqualTo("500500|4500");

    assertThat(client.run("SELECT sum(replans), sum(retries) FROM system.jobs")).isEqualTo("0|0");
    InMemoryTestCluster.eventually(() -> cluster.deleteUnpinnedFiles() > 0);
  }
}
