package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.admission.AdmissionCapacity;
import io.stowage.execution.task.OperatorOutputObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What EXPLAIN ANALYZE and the system tables say of running and finished jobs. */
class JobVisibilityTest extends InMemoryClusterTestBase {
  private static final String BY_V = "SELECT k, rank() OVER (PARTITION BY v ORDER BY k) FROM t";

  private static JsonNode json(String text) throws IOException {
    return new ObjectMapper().readTree(text);
  }

  private static JsonNode operator(JsonNode plan, String name) {
    return plan.path("operators")
        .valueStream()
        .filter(each -> each.path("name").asText().equals(name))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void explainAnalyzeGivesEachOperatorsFiguresAsTextAndJson() throws IOException {
    makeT("PARTITIONED BY HASH (k) SORTED BY (k)");

    assertThat(client.run("EXPLAIN ANALYZE " + BY_V))
        .containsPattern("Window .* 1,000 rows \\(estimated 1,000\\).* [\\d.,]+ ms")
        .contains("exchange needed: the window needs equal (v) in one task");

    JsonNode plan = json(client.run("EXPLAIN (ANALYZE, VERBOSE off, FORMAT JSON) " + BY_V));
    JsonNode scan = operator(plan, "Scan");
    assertThat(scan.path("actual_rows").asLong()).isEqualTo(1000);
    assertThat(scan.path("tasks").asInt()).isGreaterThan(1);
    assertThat(scan.path("time_ms").asDouble()).isPositive();
    assertThat(operator(plan, "MaterializedScan").at("/inputs/0")).isEqualTo(scan.path("id"));
    assertThat(operator(plan, "Sort").at("/notes/0/kept").asBoolean()).isTrue();
    assertThat(plan.path("shuffled_bytes").asText()).isEqualTo(client.lastJob("shuffled_bytes"));

    JsonNode estimated =
        json(client.run("EXPLAIN (FORMAT JSON) SELECT k, sum(v) FROM t GROUP BY k"));
    assertThat(estimated.findValues("actual_rows")).isEmpty();
    assertThat(estimated.findValues("kept")).isNotEmpty().noneMatch(JsonNode::asBoolean);
    assertThat(client.run("EXPLAIN (SELECT k FROM t)")).contains("Scan t");
    assertThat(client.error("EXPLAIN (FORMAT XML) SELECT 1")).startsWith("0A000");
  }

  @Test
  void aUserWhoAsksForHerJobsDoesNotHaveTheCatalogListItsTables() {
    makeT("");
    cluster
        .first()
        .connect("admin")
        .run("CREATE USER bea PASSWORD 'secret'; GRANT SELECT ON t TO bea");
    SessionTestClient bea = cluster.first().connect("bea");
    bea.run("SELECT count(*) FROM t");
    var listed = new AtomicBoolean();
    cluster.first().before(CatalogQuery.OpenListingSnapshot.class, () -> listed.set(true));

    assertThat(bea.run("SELECT user_name FROM system.jobs")).isEqualTo("bea");
    assertThat(listed).isFalse();
    assertThat(bea.run("SELECT name FROM system.tables")).isEqualTo("t");
    assertThat(listed).isTrue();
  }

  @Test
  void skewIsTheLargestTaskOverTheAverage() throws IOException {
    client.run(
        "CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT i AS k, i AS v FROM generate_series(1, 40000) g(i)");
    client.run(
        "CREATE TABLE lopsided PARTITIONED BY HASH (k) AS SELECT CASE WHEN k > 4000 THEN 0 ELSE k END AS k FROM t");
    String explain = "EXPLAIN (ANALYZE, FORMAT JSON) SELECT max(k % 7) FROM ";

    assertThat(operator(json(client.run(explain + "t")), "Scan").path("skew").asDouble())
        .isBetween(1.0, 2.0);
    assertThat(operator(json(client.run(explain + "lopsided")), "Scan").path("skew").asDouble())
        .isGreaterThan(3);
  }

  @Test
  void spilledBytesAreChargedToTheOperatorThatSpilled() throws IOException {
    JsonNode plan =
        json(
            client.run(
                "EXPLAIN (ANALYZE, FORMAT JSON) SELECT max(r) FROM (SELECT row_number() OVER (ORDER BY repeat(i::text, 100)) AS r FROM generate_series(1, 300000) g(i)) x"));

    assertThat(operator(plan, "Sort").path("spilled_bytes").asLong()).isPositive();
    assertThat(operator(plan, "Series").path("spilled_bytes").asLong()).isZero();
    assertThat(
            plan.path("operators").findValues("spilled_bytes").stream()
                .mapToLong(JsonNode::asLong)
                .sum())
        .isEqualTo(plan.path("spilled_bytes").asLong());
  }

  @Test
  void aCastThatPreventsReuseIsNamed() {
    makeT("PARTITIONED BY HASH (k) SORTED BY (k)");
    client.run(
        "SET broadcast = off; CREATE TABLE codes PARTITIONED BY HASH (code) AS SELECT k::text AS code FROM t");

    for (String explain : List.of("EXPLAIN ", "EXPLAIN ANALYZE ")) {
      assertThat(client.run(explain + "SELECT v FROM t JOIN codes ON code = k::text"))
          .containsPattern(
              "a cast prevents reuse: t is partitioned by k, which is INTEGER, but the key here is .*k");
      assertThat(client.run(explain + "SELECT k FROM t JOIN codes ON code = v::text"))
          .doesNotContain("prevents reuse");
    }
  }

  @Test
  void aJobsPlanIsKeptAndShownOnlyToThoseWhoMayReadItsTables() throws IOException {
    makeT("");
    client.run(BY_V);
    String plan = "SELECT plan FROM system.plans WHERE job_id = " + client.lastJob("id");
    SessionTestClient bob = cluster.first().connect("bob");
    bob.run("CREATE USER eve; GRANT SELECT ON system.jobs TO eve");
    SessionTestClient eve = cluster.first().connect("eve");

    assertThat(operator(json(client.run(plan)), "Window").path("actual_rows").asLong())
        .isEqualTo(1000);
    assertThat(bob.run(plan)).isEqualTo(client.run(plan));
    assertThat(client.run("SELECT count(*) FROM system.plans")).isEqualTo("2");
    assertThat(eve.run("SELECT sql_text FROM system.jobs")).contains(BY_V);
    assertThat(eve.run(plan)).isEmpty();
    assertThat(eve.run("SELECT job_id FROM system.plans")).isEmpty();
    assertThat(eve.run("SELECT job_id FROM system.stages")).isEmpty();
    assertThat(bob.run("SELECT job_id FROM system.stages WHERE tasks_cpu_ms > 0")).isNotEmpty();

    bob.run("GRANT SELECT ON ALL TABLES TO eve");
    assertThat(eve.run(plan)).isEqualTo(client.run(plan));
    client.run("CREATE TEMPORARY TABLE own AS TABLE t");
    client.run("SELECT count(DISTINCT v) FROM own");
    String ofTemporary = "SELECT count(*) FROM system.plans WHERE job_id = " + client.lastJob("id");
    assertThat(bob.run(ofTemporary)).isEqualTo("1");
    assertThat(eve.run(ofTemporary)).isEqualTo("0");
  }

  @Test
  void everyKindOfStatementThatRunsTasksLeavesAPlan(@TempDir Path folder) throws IOException {
    makeT("PARTITIONED BY HASH (k)");
    SessionTestClient bob = cluster.first().connect("bob");
    bob.run("CREATE LOCATION lake 'file://%s'".formatted(folder));

    for (String sql :
        List.of(
            "UPDATE t SET v = 1 WHERE k < 10",
            "DELETE FROM t WHERE k IN (SELECT v FROM t)",
            "ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v)",
            "SELECT v, rank() OVER (PARTITION BY v ORDER BY k) FROM t",
            "ALTER TABLE t SPLIT PARTITION 0",
            "COPY (SELECT * FROM t) TO 'file://%s/t' (FORMAT parquet)".formatted(folder),
            "SELECT count(*) FROM read_parquet('file://%s/t') JOIN t USING (k)"
                .formatted(folder))) {
      bob.run(sql);
      JsonNode plan =
          json(bob.run("SELECT plan FROM system.plans WHERE job_id = " + bob.lastJob("id")));
      assertThat(plan.findValues("time_ms")).as(sql).isNotEmpty();
    }
    assertThat(
            operator(
                    json(bob.run("EXPLAIN (ANALYZE, FORMAT JSON) DELETE FROM t WHERE k = 500")),
                    "Scan")
                .path("actual_rows")
                .asLong())
        .isEqualTo(1);
  }

  @Test
  void aRunningJobShowsItsFinishedStagesAndTheNextOneWhyItWaits() throws IOException {
    makeT("PARTITIONED BY HASH (k)");
    int places = AdmissionCapacity.of(cluster.first().view.topology()).jobs();
    List<CompletableFuture<String>> jobs = new ArrayList<>();
    try (var hold = new InMemoryTestCluster.PausePoint()) {
      cluster
          .engine()
          .observe(
              (stage, _) -> {
                if (!stage.senders().isEmpty()) {
                  hold.stay();
                }
                return OperatorOutputObserver.NONE;
              });
      jobs.add(cluster.connect().start(BY_V));
      hold.awaitArrival();

      assertThat(
              client.lastJob(
                  "state, scanned_rows, percent_done, waiting_for, shuffled_bytes <= naive_bytes"))
          .isEqualTo("running|1000|50|NULL|t");
      InMemoryTestCluster.eventually(() -> Long.parseLong(client.lastJob("running_ms")) > 20);
      JsonNode plan =
          json(client.run("SELECT plan FROM system.plans ORDER BY job_id DESC LIMIT 1"));
      assertThat(operator(plan, "Scan").has("actual_rows")).isTrue();
      assertThat(operator(plan, "Window").has("actual_rows")).isFalse();
      assertThat(
              client.run(
                  "SELECT kind, state, last_worker IS NOT NULL, last_task IS NOT NULL, last_cause IS NULL FROM system.stages WHERE job_id = %s ORDER BY started_ms"
                      .formatted(client.lastJob("id"))))
          .isEqualTo("scan|ended|t|t|f\nexchange|running|t|t|t");

      for (int i = 0; i < places; i++) {
        jobs.add(cluster.connect().start(BY_V));
      }
      String reason =
          "its turn: the coordinator runs %d jobs at a time, and ann has %d running and 1 of the 1 in the queue"
              .formatted(places, places);
      InMemoryTestCluster.eventually(
          () ->
              client
                  .run("SELECT waiting_for FROM system.jobs WHERE state = 'queued'")
                  .equals(reason));
    }
    jobs.forEach(CompletableFuture::join);

    assertThat(client.lastJob("percent_done, waiting_for")).isEqualTo("100|NULL");
  }

  @Test
  void aSessionKnowsTheIdOfItsJobEvenUnderARepeatedKey() {
    makeT("");
    String keyed = "SET job_key = 'once'; INSERT INTO t VALUES (0, 0)";
    client.run(keyed);
    long id = client.session().latestJobId().orElseThrow();
    SessionTestClient other = elsewhere();
    other.run(keyed);

    assertThat(other.session().latestJobId()).hasValue(id);
    assertThat(client.lastJob("id")).isEqualTo(Long.toString(id));
    assertThat(client.session().latestJobId()).isEmpty();
  }
}
