package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.sql.bind.ParameterValue;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DELETE, UPDATE and MERGE among other jobs, faults and users. */
class RowChangeRacesAndRightsTest extends InMemoryClusterTestBase {
  private static final String BY_HASH = "PARTITIONED BY HASH (k) SORTED BY (k)";
  private static final String TOTALS = "SELECT count(*), sum(v) FROM t";
  private static final String UPSERT =
      "MERGE INTO t USING (VALUES (1), (2000)) s(k) ON t.k = s.k WHEN MATCHED THEN UPDATE SET v = v + 1 WHEN NOT MATCHED THEN INSERT VALUES (s.k, 1)";

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      INSERT INTO t VALUES (2000, 10); 1001|4512
      UPDATE t SET v = v + 10 WHERE k = 1; 1001|4512
      DELETE FROM t WHERE k = 1; 1001|4501
      TRUNCATE t; 2|2
      ALTER TABLE t SPLIT PARTITION 0; 1001|4502
      ALTER TABLE t SET PARTITIONED BY HASH (v); 1001|4502
      """)
  void aMergeThatLosesARaceIsAppliedOnTopOfTheWinner(String winner, String totals) {
    makeT(BY_HASH);
    SessionTestClient other = elsewhere();
    cluster.first().before(JobCatalogCommand.Commit.class, () -> other.run(winner));

    assertThat(client.run(UPSERT)).isEqualTo("MERGE 2");

    assertThat(client.run("SELECT retries FROM system.jobs WHERE sql_text LIKE 'MERGE%'"))
        .isEqualTo("1");
    assertThat(client.run(TOTALS)).isEqualTo(totals);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t COMPACT",
        "ALTER TABLE t SPLIT PARTITION 0",
        "ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v)"
      })
  void aRewriteThatHasReadRowsDoesNotBringThemBackAfterADelete(String rewrite) {
    makeT(BY_HASH);
    client.run("DELETE FROM t WHERE v = 9");
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(JobCatalogCommand.Commit.class, () -> other.run("DELETE FROM t WHERE v = 8"));

    client.run(rewrite);

    assertThat(client.run("SELECT retries FROM system.jobs WHERE sql_text LIKE 'ALTER%'"))
        .isEqualTo("1");
    assertThat(client.run("SELECT max(v), count(*) FROM (SELECT v FROM t GROUP BY v) AS g"))
        .isEqualTo("7|8");
  }

  @Test
  void manyUpsertsAtOnceLoseNothing() {
    makeT(BY_HASH);

    IntStream.range(0, 12)
        .mapToObj(_ -> cluster.connect().start(UPSERT))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(client.run(TOTALS)).isEqualTo("1001|4524");
  }

  @Test
  void aChangeThatIsSentAgainUnderItsKeyRunsOnceAndKeepsItsCount() {
    makeT(BY_HASH);
    for (int sent = 0; sent < 2; sent++) {
      client.run("SET job_key = 'raise'");
      assertThat(client.run("UPDATE t SET v = v + $1 WHERE v = $2", text("1"), text("0")))
          .isEqualTo("UPDATE 100");
    }
    assertThat(client.run(TOTALS)).isEqualTo("1000|4600");
  }

  @Test
  void aTransactionSeesItsOwnChangesAndCanUndoThem() {
    makeT(BY_HASH);
    client.run("DELETE FROM t WHERE v = 9");
    for (String end : List.of("ROLLBACK", "COMMIT")) {
      client.run("BEGIN");
      client.run("DELETE FROM t WHERE v = 8");
      client.run(UPSERT);
      assertThat(client.run(TOTALS)).isEqualTo("801|2802");
      assertThat(elsewhere().run(TOTALS)).isEqualTo("900|3600");
      client.run(end);
    }
    assertThat(elsewhere().run(TOTALS)).isEqualTo("801|2802");
  }

  @Test
  void aFileIsNeverReadWithoutItsDeletionVector() {
    makeT("UNPARTITIONED PARTITIONS 1");
    client.run("DELETE FROM t WHERE v = 9");
    DataFile vector = cluster.manifest("t").files().getFirst().deletionVector().orElseThrow();
    List<WorkerId> readers = cluster.manifest("t").files().getFirst().readers();
    readers.stream()
        .skip(1)
        .forEach(holder -> cluster.engine().link(holder).store().delete(vector.id()));
    assertThat(client.run(TOTALS)).isEqualTo("900|3600");

    // The third replica may still have been on its way.
    InMemoryTestCluster.eventually(
        () -> {
          cluster
              .engine()
              .workers()
              .forEach(worker -> cluster.engine().link(worker).store().delete(vector.id()));
          String outcome = client.error(TOTALS);
          assertThat(outcome).containsAnyOf("900|3600", "file ");
          return outcome.contains("file ");
        });
  }

  @Test
  void aMinorCompactionRewritesAFileOnceATenthOfItIsDeleted() {
    makeT("REPLICATED");
    client.run("DELETE FROM t WHERE k < 100");
    assertThat(cluster.catalog().call(new CatalogQuery.FindFragmentedTables(1))).isEmpty();

    client.run("DELETE FROM t WHERE k = 100");
    assertThat(cluster.catalog().call(new CatalogQuery.FindFragmentedTables(1))).hasSize(1);
    client.run("ALTER TABLE t COMPACT MINOR");
    assertThat(cluster.manifest("t").files())
        .extracting(DataFile::storedRows)
        .containsExactly(900L);
  }

  @Test
  void aSecondLayoutIsEmptiedOnlyWhenRowsThatItHoldsChange() {
    makeT(BY_HASH);
    client.run("ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v)");
    client.run("INSERT INTO t SELECT i, 0 FROM generate_series(2001, 2040) g(i)");
    String behind = "SELECT rows_behind FROM system.layouts";

    client.run("DELETE FROM t WHERE k > 2030");
    assertThat(client.run(behind)).isEqualTo("30");
    client.run("DELETE FROM t WHERE k = 1");
    assertThat(client.run(behind)).isEqualTo("1029");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      DELETE FROM t; DELETE
      DELETE FROM t WHERE k = 1; DELETE, SELECT
      UPDATE t SET v = 0; UPDATE
      UPDATE t SET v = k; UPDATE, SELECT
          UPDATE t SET v = length(to_json(t.*)::text); UPDATE, SELECT
          DELETE FROM t WHERE to_json(t.*)::text = ''; DELETE, SELECT
      DELETE FROM t WHERE EXISTS (SELECT 1 FROM t OFFSET 5); DELETE, SELECT
      TRUNCATE t; TRUNCATE
      MERGE INTO t USING (VALUES (1)) s(k) ON t.k = s.k WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (1); DELETE, INSERT, SELECT
      """)
  void aStatementTakesJustThesePrivileges(String sql, String privileges) {
    makeT(BY_HASH);
    cluster.first().connect("bob").run("CREATE USER eve");
    SessionTestClient eve = cluster.first().connect("eve");
    for (String missing : Splitter.on(", ").split(privileges)) {
      client.run("GRANT ALL ON t TO eve");
      client.run("REVOKE %s ON t FROM eve".formatted(missing));
      assertThat(eve.error(sql)).startsWith("42501");
    }
    client.run("REVOKE ALL ON t FROM eve");
    client.run("GRANT %s ON t TO eve".formatted(privileges));
    assertThat(eve.run(sql)).startsWith(sql.substring(0, sql.indexOf(' ')));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "; ALTER TABLE u ADD CHECK (kind <> 'number' OR v::int > 0)",
        "; CREATE UNIQUE INDEX ON u ((v::int)) WHERE kind = 'number'",
        "SUBPARTITIONED BY (CASE WHEN kind = 'number' THEN v::int END)"
      })
  void aTablesOwnExpressionQuotesAStoredValueOnlyToAReader(String rule) {
    cluster.first().connect("bob").run("CREATE USER eve");
    SessionTestClient eve = cluster.first().connect("eve");
    client.run("CREATE TABLE u (kind text, v text) " + rule);
    client.run("INSERT INTO u VALUES ('text', 'secret'); GRANT UPDATE ON u TO eve");
    String update = "UPDATE u SET kind = 'number'";

    assertThat(eve.error(update)).startsWith("22P02").doesNotContain("secret");
    assertThat(eve.error("EXPLAIN ANALYZE " + update)).doesNotContain("secret");
    assertThat(eve.run("TABLE system.jobs")).doesNotContain("secret");
    assertThat(client.error(update)).startsWith("22P02").contains("secret");
  }

  @Test
  void aPrivilegeThatIsRevokedBeforeTheCommitCounts() {
    makeT(BY_HASH);
    cluster.first().connect("bob").run("CREATE USER eve");
    client.run("GRANT ALL ON t TO eve");
    SessionTestClient owner = elsewhere();
    cluster
        .first()
        .before(JobCatalogCommand.Commit.class, () -> owner.run("REVOKE INSERT ON t FROM eve"));

    assertThat(cluster.first().connect("eve").error(UPSERT)).startsWith("42501");
    assertThat(client.run(TOTALS)).isEqualTo("1000|4500");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "u"})
  void aStoredJoinIsNotReadAfterEitherTableHasLostRows(String table) {
    makeT(BY_HASH);
    client.run("CREATE TABLE u AS SELECT i AS id, i % 7 AS w FROM generate_series(1, 1000) g(i)");
    client.run("ALTER TABLE t ADD LAYOUT with_u JOIN u ON id = k PARTITIONED BY HASH (w)");
    String query =
        "SELECT sum(n) FROM (SELECT count(DISTINCT k) AS n FROM t JOIN u ON id = k GROUP BY w) AS g";
    assertThat(client.run("EXPLAIN " + query)).contains("with_u");

    client.run("DELETE FROM %s WHERE %s <= 10".formatted(table, table.equals("t") ? "k" : "id"));
    assertThat(client.run(query)).isEqualTo("990");

    client.run("ALTER TABLE t REFRESH LAYOUT with_u");
    assertThat(client.run("EXPLAIN " + query)).contains("with_u");
    assertThat(client.run(query)).isEqualTo("990");
  }

  @Test
  void anUpdateMovesRowsBeyondTheLastBoundOfARangeTable() {
    makeT("PARTITIONED BY RANGE (k) PARTITIONS 3 SORTED BY (k)");
    client.run("DELETE FROM t WHERE v = 9");

    assertThat(client.run("UPDATE t SET k = k + 2000 WHERE v < 8")).isEqualTo("UPDATE 800");

    assertThat(client.run("SELECT count(*) FROM t WHERE k > 2000")).isEqualTo("800");
    assertThat(client.run(TOTALS)).isEqualTo("900|3600");
  }

  private static ParameterValue text(String value) {
    return new ParameterValue.Untyped(Optional.of(value));
  }
}
