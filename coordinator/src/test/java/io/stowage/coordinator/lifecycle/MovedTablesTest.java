package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An unqualified name finds its table while that moves between the schemas of the search path. */
class MovedTablesTest extends InMemoryClusterTestBase {
  private static final String MOVE = "ALTER TABLE live.t SET SCHEMA archive";
  private static final String KEY = "SET job_key = 'k'; ";
  private static final String INSERT = "INSERT INTO t SELECT n + 1 FROM t";

  private SessionTestClient other;

  @BeforeEach
  void connectAnother() {
    client.run(
        """
        CREATE SCHEMA live; CREATE SCHEMA archive; CREATE TABLE live.t AS SELECT 1 AS n;
        SET search_path = live, archive""");
    other = elsewhere();
  }

  private void beforeTablesAreRead(String change) {
    AtomicBoolean changed = new AtomicBoolean();
    cluster.first().interceptor =
        (request, call) -> {
          Object reply = call.get();
          if (request instanceof CatalogQuery.ResolveNames && !changed.getAndSet(true)) {
            other.run(change);
          }
          return reply;
        };
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE t", KEY + "TABLE t", "SELECT max(n) FROM t, system.nodes"})
  void aQueryFindsIt(String query) {
    beforeTablesAreRead(MOVE);
    assertThat(client.run(query)).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          COMMENT ON TABLE t IS 'parcels' | SELECT obj_description('archive.t'::regclass, 'pg_class') | parcels
          GRANT SELECT ON t TO bob        | SELECT table_name FROM system.grants                      | archive.t
          ALTER TABLE t RENAME TO u       | SELECT name FROM system.tables                            | archive.u
          ALTER TABLE t SET SCHEMA public | SELECT name FROM system.tables                            | t
          ALTER TABLE t RENAME n TO m     | SELECT m FROM archive.t                                   | 1
          ALTER TABLE t COMPACT           | TABLE archive.t                                           | 1
          CREATE VIEW v AS TABLE t        | SELECT input FROM system.view_inputs                      | archive.t
          CREATE OR REPLACE TABLE t (k int) | SELECT name, row_count + 5 FROM system.tables           | "archive.t|5"
          DROP TABLE IF EXISTS t          | SELECT count(*) FROM system.tables                        | 0
          DROP TABLE IF EXISTS t, gone    | SELECT count(*) FROM system.tables                        | 0
          """)
  void aStatementAboutTheTableItselfFindsItOnce(String statement, String query, String expected) {
    beforeTablesAreRead(MOVE);
    client.run(KEY + statement);
    client.run(KEY + statement);

    assertThat(other.run(query)).isEqualTo(expected);
    assertThat(other.run("SELECT count(*) FROM system.jobs WHERE state <> 'done'")).isEqualTo("0");
  }

  @Test
  void aCommentIsNeverToldThatItIsMissingWhileItKeepsMoving() {
    AtomicInteger moves = new AtomicInteger();
    cluster.first().interceptor =
        (request, call) -> {
          if (request instanceof JobCatalogCommand.RunSchemaCommand && moves.get() < 5) {
            other.run(
                moves.getAndIncrement() % 2 == 0 ? MOVE : "ALTER TABLE archive.t SET SCHEMA live");
          }
          return call.get();
        };

    assertThat(client.run("COMMENT ON TABLE t IS 'parcels'")).isEqualTo("COMMENT");
    assertThat(moves).hasValue(5);
  }

  @Test
  void aCopyThatHasTakenItsRowsFindsIt() {
    cluster.first().before(JobCatalogCommand.Commit.class, () -> other.run(MOVE));
    client.copy("COPY t FROM STDIN", "2\n");
    assertThat(other.run("SELECT sum(n) FROM archive.t")).isEqualTo("3");
  }

  @Test
  void aJobThatIsTakenOverFindsIt() {
    InMemoryTestCluster.TestCoordinator successor = cluster.addCoordinator(10);
    cluster
        .first()
        .before(
            JobCatalogCommand.Commit.class,
            () -> {
              other.run(MOVE);
              cluster.declareDead(cluster.first());
              successor.tick();
            });
    client.run(KEY + INSERT);
    assertThat(other.run("SELECT n FROM archive.t ORDER BY n")).isEqualTo("1\n2");
  }

  @Test
  void aDescriptionFindsIt() {
    beforeTablesAreRead(MOVE);
    var query = client.session().parse("TABLE t").getFirst();
    assertThat(client.session().describe(query, List.of())).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {INSERT, "BEGIN; " + INSERT + "; DELETE FROM t WHERE n = 0; COMMIT"})
  void aKeyedWriteFindsItAndRunsOnce(String write) {
    beforeTablesAreRead(MOVE);
    client.run(KEY + write);
    client.run(KEY + write);
    assertThat(other.run("SELECT n FROM archive.t ORDER BY n")).isEqualTo("1\n2");
  }

  @Test
  void aKeyedWriteThatIsAboutToCommitFindsIt() {
    cluster.first().before(JobCatalogCommand.Commit.class, () -> other.run(MOVE));
    client.run(KEY + INSERT);
    client.run(KEY + INSERT);
    assertThat(other.run("SELECT n FROM archive.t ORDER BY n")).isEqualTo("1\n2");
  }

  @Test
  void itIsFoundIfItHasComeBackMeanwhile() {
    AtomicBoolean moved = new AtomicBoolean();
    cluster.first().interceptor =
        (request, call) -> {
          if (!(request instanceof CatalogQuery.ReadTables) || moved.getAndSet(true)) {
            return call.get();
          }
          other.run(MOVE);
          Object reply = call.get();
          other.run("ALTER TABLE archive.t SET SCHEMA live");
          return reply;
        };
    assertThat(client.run("TABLE t")).isEqualTo("1");
  }

  @Test
  void aTableThatIsNotWhereTheStatementLooksIsMissing() {
    beforeTablesAreRead("ALTER TABLE live.t SET SCHEMA public");
    assertThat(client.error(KEY + INSERT)).startsWith("42P01");
    other.run("ALTER TABLE t SET SCHEMA archive");
    assertThat(client.error(KEY + INSERT)).startsWith("42P01");
    assertThat(client.error("SELECT * FROM t, live.t old")).startsWith("42P01");
  }
}
