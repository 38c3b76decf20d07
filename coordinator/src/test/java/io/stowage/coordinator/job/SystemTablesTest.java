package io.stowage.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.Query;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.bind.Parameter;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SystemTablesTest extends OnCluster {
  @Test
  void theyJoinWithOrdinaryTablesAndAreNotJobs() {
    makeT("PARTITIONED BY RANGE (k) BOUNDS (101)");
    assertThat(
            client.run(
                "SELECT p.row_count, count(*) FROM system.partitions p JOIN t ON t.v = p.partition_index WHERE table_name LIKE '%t' GROUP BY 1 ORDER BY 1"))
        .isEqualTo("100|100\n900|100");
    assertThat(client.run("SELECT role, count(*) FROM system.nodes GROUP BY 1 ORDER BY 1"))
        .isEqualTo("coordinator|1\nworker|4");
    assertThat(client.run("SELECT count(*) FROM system.jobs")).isEqualTo("1");
    assertThat(client.run("CREATE TABLE history AS SELECT * FROM system.jobs"))
        .isEqualTo("SELECT 1");
  }

  @Test
  void aJobTellsHowManyWorkersItUsed() {
    makeT("PARTITIONED BY HASH (k)");
    client.run("SELECT count(*) FROM t WHERE v > 0");
    assertThat(client.lastJob("workers")).isEqualTo("4");
    client.run("SELECT v FROM t WHERE k = 7");
    assertThat(client.lastJob("workers")).isEqualTo("1");
  }

  @Test
  void aPlainLookNeedsNoWorker() {
    cluster.engine().workers().forEach(cluster::bury);
    assertThat(
            client.run(
                "SELECT name FROM system.nodes WHERE state = 'down' ORDER BY 1 DESC LIMIT 2"))
        .isEqualTo("w3\nw2");
    assertThat(client.run("SELECT 1, 'a'")).isEqualTo("1|a");
  }

  @Test
  void jobsAreFoundByIdOrKeyWithoutListingThem() {
    client.run("SELECT 1; SET job_key = 'k'; SELECT 2; SELECT 3");
    cluster.first().tap =
        (request, call) -> {
          assertThat(request).isNotInstanceOf(Query.ListJobs.class);
          return call.get();
        };
    assertThat(client.run("SELECT sql_text FROM system.jobs WHERE 'k' = job_key"))
        .isEqualTo("SELECT 2");
    assertThat(client.run("SELECT sql_text FROM system.jobs WHERE id IN (5, 3, 9) ORDER BY id"))
        .isEqualTo("SELECT 1\nSELECT 3");
    assertThat(
            client.run(
                "SELECT max(id) FROM system.jobs WHERE job_key = $1",
                new Parameter.Untyped(Optional.of("k"))))
        .isEqualTo("4");
    assertThat(
            client.run(
                "SELECT job_key FROM system.jobs WHERE id = $1",
                new Parameter.Typed(new Literal(new Value.Whole(4), DataType.INTEGER))))
        .isEqualTo("k");
  }
}
