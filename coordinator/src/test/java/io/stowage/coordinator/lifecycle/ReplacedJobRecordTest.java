package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A restore may replace a job's record before its coordinator has read the outcome. */
class ReplacedJobRecordTest extends InMemoryClusterTestBase {
  @Test
  void aJobDoesNotTakeTheOutcomeOfAnotherWithItsId() {
    cluster.advanceClock(Duration.ofMinutes(1));
    JobRecord older = cluster.catalog().call(new CatalogQuery.ReadJob(1)).orElseThrow();
    cluster.first().interceptor =
        (request, call) -> {
          Object reply = call.get();
          return request instanceof JobCatalogCommand.Abort abort
              ? JobRecord.queued(abort.job(), older.submission(), older.submittedAt())
                  .endedWith(older.outcome().orElseThrow())
              : reply;
        };

    assertThat(client.error("CREATE TABLE t AS SELECT 1 / (i - 5) FROM generate_series(1, 9) g(i)"))
        .startsWith("40003");
  }
}
