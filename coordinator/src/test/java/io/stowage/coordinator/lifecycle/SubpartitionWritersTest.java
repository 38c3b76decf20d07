package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.JobCatalogCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When two writers of one table with subpartitions make each other run again, or wait. */
class SubpartitionWritersTest extends InMemoryClusterTestBase {
  private void makeDays(String key) {
    client.run(
        "CREATE OR REPLACE TABLE t (day int, k int, v int %s) PARTITIONED BY HASH (k) SUBPARTITIONED BY (day)"
            .formatted(key));
    client.run("INSERT INTO t SELECT i % 3, i, 0 FROM generate_series(1, 30) g(i)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          '';                     UPDATE t SET v = 1 WHERE day = 1;   UPDATE t SET v = 2 WHERE day = 2;   0; 30|30
          '';                     UPDATE t SET v = v + 1 WHERE day = 1; UPDATE t SET v = 2 WHERE k = 1;   1; 30|12
          '';                     UPDATE t SET v = 1 WHERE day >= 2;  INSERT INTO t VALUES (9, 0, 0);     1; 31|11
          '';                     DELETE FROM t WHERE day = 1;        UPDATE t SET day = 1 WHERE k = 2;   1; 19|0
          '';                     UPDATE t SET v = (SELECT max(v) FROM t WHERE day = 2) WHERE day = 1; UPDATE t SET v = 2 WHERE day = 2; 1; 30|40
          '';                     ALTER TABLE t REPLACE SUBPARTITION (7) AS SELECT 7, 0, 5; INSERT INTO t VALUES (8, 0, 1); 0; 32|6
          '';                     ALTER TABLE t REPLACE SUBPARTITION (7) AS SELECT 7, 0, 5; INSERT INTO t VALUES (7, 0, 1); 1; 31|5
          ', UNIQUE (day, k)';    ALTER TABLE t REPLACE SUBPARTITION (1) AS SELECT 1, 0, 5; INSERT INTO t VALUES (2, 0, 1); 0; 22|6
          ', UNIQUE (k)';         ALTER TABLE t REPLACE SUBPARTITION (1) AS SELECT 1, 0, 5; INSERT INTO t VALUES (2, 50, 1); 1; 22|6
          ', UNIQUE (day, k)';    INSERT INTO t VALUES (7, 0, 5);     INSERT INTO t VALUES (8, 0, 1);     0; 32|6
          ', UNIQUE (day, k)';    INSERT INTO t VALUES (7, 0, 5);     INSERT INTO t VALUES (7, 1, 1);     1; 32|6
          ', UNIQUE (k)';         INSERT INTO t VALUES (7, 0, 5);     INSERT INTO t VALUES (8, 50, 1);    1; 32|6
          ', UNIQUE (day, k)';    INSERT INTO t SELECT 7, 0, max(v) FROM t; INSERT INTO t VALUES (8, 0, 1); 1; 32|2
          """)
  void aWriterRunsAgainOnlyIfItsSubpartitionsHaveChanged(
      String key, String sql, String meanwhile, String retries, String countAndSum) {
    makeDays(key);
    SessionTestClient other = elsewhere();
    cluster.first().before(JobCatalogCommand.Commit.class, () -> other.run(meanwhile));

    client.run("SET job_key = 'own'; " + sql);

    assertThat(other.run("SELECT retries FROM system.jobs WHERE job_key = 'own'"))
        .isEqualTo(retries);
    assertThat(other.run("SELECT count(*), sum(v) FROM t")).isEqualTo(countAndSum);
  }

  @Test
  void aKeyThatWasInferredBeforeAnotherDayChangedIsNotKept() {
    client.run(
        "CREATE TABLE t PARTITIONED BY HASH (k) SUBPARTITIONED BY (day) AS SELECT i AS k, max(i % 3) AS day, 0 AS v FROM generate_series(1, 30) g(i) GROUP BY i");
    assertThat(cluster.manifest("t").table().uniqueKeys()).isNotEmpty();
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(JobCatalogCommand.Commit.class, () -> other.run("INSERT INTO t VALUES (1, 2, 0)"));

    client.run("UPDATE t SET v = 1 WHERE day = 1");

    assertThat(client.run("SELECT count(*) FROM (SELECT DISTINCT k FROM t) d")).isEqualTo("30");
  }

  @Test
  void writersOfOneDayWaitForEachOtherAndNotForThoseOfAnother() {
    makeDays("");
    SessionTestClient watcher = elsewhere();
    List<CompletableFuture<String>> waiting = new ArrayList<>();
    cluster
        .first()
        .before(
            JobCatalogCommand.Commit.class,
            () -> {
              for (int i = 0; i < 3; i++) {
                waiting.add(cluster.connect().start("UPDATE t SET v = v + 1 WHERE day = 1"));
              }
              cluster.connect().run("UPDATE t SET v = 100 WHERE day = 2");
              InMemoryTestCluster.eventually(
                  () ->
                      watcher
                          .run("SELECT count(*) FROM system.jobs WHERE state = 'queued'")
                          .equals("3"));
            });

    client.run("UPDATE t SET v = v + 1 WHERE day = 1");

    assertThat(waiting).map(CompletableFuture::join).containsOnly("UPDATE 10");
    assertThat(client.run("SELECT sum(v) FROM t")).isEqualTo("1040");
    assertThat(client.run("SELECT sum(retries) FROM system.jobs")).isEqualTo("0");
  }
}
