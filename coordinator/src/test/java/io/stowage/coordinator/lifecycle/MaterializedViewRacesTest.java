package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.JobCatalogCommand;
import org.junit.jupiter.api.Test;

/** A materialized view has its query's answer, whatever others do while that is computed. */
class MaterializedViewRacesTest extends InMemoryClusterTestBase {
  private void beforeCommit(String sql) {
    SessionTestClient other = elsewhere();
    cluster.first().before(JobCatalogCommand.Commit.class, () -> other.run(sql));
  }

  @Test
  void anOlderRefreshDoesNotUndoANewerOne() {
    makeT("");
    client.run("CREATE MATERIALIZED VIEW top AS SELECT max(v) FROM t");
    beforeCommit("UPDATE t SET v = 20; REFRESH MATERIALIZED VIEW top");
    client.run("REFRESH MATERIALIZED VIEW top");
    assertThat(client.run("TABLE top")).isEqualTo("20");
  }

  @Test
  void norDoesOneInATransaction() {
    makeT("");
    client.run("CREATE MATERIALIZED VIEW top AS SELECT max(v) FROM t");
    client.run("BEGIN; REFRESH MATERIALIZED VIEW top");
    elsewhere().run("UPDATE t SET v = 20; REFRESH MATERIALIZED VIEW top");
    assertThat(client.error("COMMIT")).startsWith("40001");
    assertThat(client.run("TABLE top")).isEqualTo("20");
  }
}
