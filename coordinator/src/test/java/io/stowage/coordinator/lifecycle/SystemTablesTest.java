package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.bind.ParameterValue;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SystemTablesTest extends InMemoryClusterTestBase {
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
    // Two workers hold all four slices between them.
    assertThat(client.lastJob("workers")).isEqualTo("2");
    client.run("SELECT v FROM t WHERE k = 7");
    assertThat(client.lastJob("workers")).isEqualTo("1");
  }

  @Test
  void aSimpleQueryNeedsNoWorker() {
    cluster.engine().workers().forEach(cluster::killAndDeclareDead);
    assertThat(
            client.run(
                "SELECT name FROM system.nodes WHERE state = 'down' ORDER BY 1 DESC LIMIT 2"))
        .isEqualTo("w3\nw2");
    assertThat(client.run("SELECT 1, 'a'")).isEqualTo("1|a");
  }

  @Test
  void jobsAreFoundByIdOrKeyWithoutListingThem() {
    client.run("SELECT 1; SET job_key = 'k'; SELECT 2; SELECT 3");
    cluster.first().interceptor =
        (request, call) -> {
          Object reply = call.get();
          if (request instanceof CatalogQuery.ListJobs) {
            assertThat((List<?>) reply).hasSize(1);
          }
          return reply;
        };
    assertThat(client.run("SELECT sql_text FROM system.jobs WHERE 'k' = job_key"))
        .isEqualTo("SELECT 2");
    assertThat(client.run("SELECT sql_text FROM system.jobs WHERE id IN (5, 3, 9) ORDER BY id"))
        .isEqualTo("SELECT 1\nSELECT 3");
    assertThat(
            client.run(
                "SELECT max(id) FROM system.jobs WHERE job_key = $1",
                new ParameterValue.Untyped(Optional.of("k"))))
        .isEqualTo("4");
    assertThat(
            client.run(
                "SELECT job_key FROM system.jobs WHERE id = $1",
                new ParameterValue.Typed(new Literal(new Value.Whole(4), DataType.INTEGER))))
        .isEqualTo("k");
  }

  @Test
  void aLimitOnJobsReadsOrKeepsOnlyWhatItNeeds() {
    for (int i = 0; i < 2500; i++) {
      client.session().set("job_key", "k%04d".formatted(i));
      client.run("SELECT " + i);
    }
    assertThat(
            client.run(
                "SELECT count(*), min(id), max(id) FROM system.jobs WHERE id > 10 AND id < 2400"))
        .isEqualTo("2389|11|2399");
    assertThat(
            client.run("SELECT job_key FROM system.jobs ORDER BY sql_text DESC LIMIT 2 OFFSET 1"))
        .isEqualTo("k0998\nk0997");
    assertThat(
            client.run(
                "SELECT id FROM system.jobs WHERE job_key LIKE 'k0%7' ORDER BY id DESC LIMIT 1"))
        .isEqualTo("1000");
    assertThat(client.run("SELECT -id AS id FROM system.jobs ORDER BY 1 LIMIT 1"))
        .isEqualTo("-2502");

    AtomicInteger listed = new AtomicInteger();
    cluster.first().interceptor =
        (request, call) -> {
          Object reply = call.get();
          listed.addAndGet(request instanceof CatalogQuery.ListJobs ? ((List<?>) reply).size() : 0);
          return reply;
        };
    assertThat(client.run("SELECT sql_text FROM system.jobs ORDER BY id DESC LIMIT 2"))
        .isEqualTo("SELECT 2499\nSELECT 2498");
    assertThat(client.run("SELECT id FROM system.jobs WHERE state = 'failed'")).isEmpty();
    assertThat(
            client.run(
                "SELECT id FROM system.jobs WHERE submitted_at < TIMESTAMP '2020-01-01 00:00:00'"))
        .isEmpty();
    assertThat(listed.get()).isLessThan(20);
  }
}
