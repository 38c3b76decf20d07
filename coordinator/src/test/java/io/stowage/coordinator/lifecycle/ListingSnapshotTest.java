package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.SnapshotQuery;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.ExecutionEngine;
import io.stowage.worker.core.OperatorObserverFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query of system tables sees one state of the catalog, however often that changes. */
class ListingSnapshotTest extends InMemoryClusterTestBase {
  private static final String BOTH =
      "SELECT table_schema, table_name FROM information_schema.tables WHERE table_schema LIKE 's_%' AND table_schema <> 'system' ORDER BY 2";

  private SessionTestClient other;

  @BeforeEach
  void makeSchema() {
    other =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED).connect(BuiltInUsers.ADMIN);
    other.run(
        "CREATE SCHEMA s1000; CREATE TABLE s1000.t AS SELECT 1 AS k; CREATE VIEW s1000.v AS SELECT * FROM s1000.t");
    client = cluster.first().connect(BuiltInUsers.ADMIN);
    other.run("GRANT SELECT ON s1000.t TO ann; GRANT SELECT ON s1000.v TO ann");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        BOTH,
        "SELECT n.nspname, c.relname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE relname IN ('t', 'v') ORDER BY 2",
        "SELECT table_schema, table_name FROM information_schema.table_privileges WHERE grantee = 'ann' AND table_name IN ('t', 'v') ORDER BY 2",
        "SELECT s.name, i.table_name FROM system.schemas s JOIN information_schema.tables i ON i.table_schema = s.name ORDER BY 2",
        "SELECT name FROM system.tables UNION ALL SELECT name FROM system.views ORDER BY 1",
        "SELECT table_name FROM system.grants WHERE grantee = 'ann' ORDER BY 1",
        "SELECT table_name FROM system.partitions WHERE row_count = 1 UNION ALL SELECT view_name FROM system.view_inputs ORDER BY 1"
      })
  void aSchemaThatIsRenamedAfterEveryRequestIsSeenUnderOneName(String query) {
    for (String user : List.of(BuiltInUsers.ADMIN, "ann")) {
      SessionTestClient reader = cluster.first().connect(user);
      AtomicInteger number = new AtomicInteger(1000);
      Thread own = Thread.currentThread();
      cluster.first().interceptor =
          (_, call) -> {
            Object reply = call.get();
            if (Thread.currentThread().equals(own) && number.get() < 1100) {
              other.run(
                  "ALTER SCHEMA s%d RENAME TO s%d"
                      .formatted(number.get(), number.incrementAndGet()));
            }
            return reply;
          };
      String rows = reader.run(query);
      cluster.first().interceptor = InMemoryTestCluster.CatalogInterceptor.NONE;
      assertThat(rows).matches("(s\\d+).t\n\\1.v");
      assertThat(number.get()).as("it did not wait for the changes to end").isLessThan(1100);
      other.run("ALTER SCHEMA s%d RENAME TO s1000".formatted(number.get()));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        BOTH,
        "SELECT name FROM system.tables UNION ALL SELECT name FROM system.views ORDER BY 1"
      })
  void aReaderStartsAgainIfTheLeaderHasLostItsSnapshot(String query) {
    AtomicInteger reads = new AtomicInteger();
    cluster.first().interceptor =
        (request, call) -> {
          if (request instanceof SnapshotQuery<?> read && reads.incrementAndGet() == 3) {
            cluster.first().call(new CatalogQuery.CloseListingSnapshot(read.snapshot()));
            other.run("ALTER SCHEMA s1000 RENAME TO s2000");
          }
          return call.get();
        };
    assertThat(client.run(query)).matches("s2000.t\ns2000.v");
  }

  @Test
  void aTransactionSeesItsOwnChangesAndClosesItsSnapshot() {
    List<Long> opened = new ArrayList<>();
    cluster.first().interceptor =
        (request, call) -> {
          if (request instanceof SnapshotQuery<?> read) {
            opened.add(read.snapshot());
          }
          return call.get();
        };
    client.run("BEGIN; ALTER TABLE s1000.t RENAME TO u");
    assertThat(client.run(BOTH)).isEqualTo("s1000|u\ns1000|v");
    assertThat(other.run(BOTH)).isEqualTo("s1000|t\ns1000|v");
    assertThat(cluster.first().call(new CatalogQuery.CloseListingSnapshot(opened.getLast())))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT count(*) FROM a) - (SELECT count(*) FROM b) FROM system.jobs LIMIT 1",
        "SELECT row_count - (SELECT count(*) FROM a) FROM system.tables WHERE name = 'a'",
        "CREATE TABLE c AS SELECT row_count - (SELECT count(*) FROM a) FROM system.tables WHERE name = 'a'; TABLE c"
      })
  void ordinaryTablesBesideSystemTablesAreReadAtTheSameMoment(String query) {
    other.run("CREATE TABLE a AS SELECT 1 AS k; CREATE TABLE b AS TABLE a");
    appendToBothAfterRequests(20);
    assertThat(client.run(query)).isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO a VALUES (1)                            | a | 1
          ALTER TABLE a RENAME TO c                           | c | 0
          INSERT INTO a VALUES (1); ALTER TABLE a RENAME TO c | c | 1
          """)
  void aTransactionsCopyIsReadAtTheSameMomentToo(String write, String copy, int ownRows) {
    other.run("CREATE TABLE a AS SELECT 1 AS k; CREATE TABLE b AS TABLE a");
    client.run("BEGIN; " + write);
    appendToBothAfterRequests(40);
    String query =
        "SELECT (SELECT count(*) FROM %1$s) - (SELECT count(*) FROM b), row_count - (SELECT count(*) FROM b) FROM system.tables WHERE name = '%1$s'"
            .formatted(copy);
    assertThat(client.run(query)).isEqualTo(ownRows + "|" + ownRows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"system.nodes", "system.tables", "pg_class"})
  void ordinaryTablesBesideSystemTablesKeepTheirFilesUntilTheQueryEnds(String system) {
    other.run("CREATE TABLE a AS SELECT 1 AS k");
    List<FileId> files = cluster.manifest("a").files().stream().map(DataFile::id).toList();
    Supplier<List<FileId>> dead =
        () ->
            cluster
                .catalogWithoutHistory()
                .call(new CatalogQuery.FindGarbage(new WorkerId("w0"), 0, files))
                .dead();
    cluster
        .first()
        .before(
            JobCatalogCommand.Finish.class,
            () -> {
              other.run("DROP TABLE a");
              assertThat(dead.get()).isEmpty();
            });
    client.run("SET job_key = 'next'");
    assertThat(
            client.message("SELECT k FROM a WHERE (SELECT count(*) > 0 FROM %s)".formatted(system)))
        .isEqualTo("1");
    assertThat(dead.get()).isEqualTo(files);
    client.run("CREATE TABLE b (k INTEGER)");
    assertThat(client.run("SELECT target, job_key FROM system.jobs ORDER BY id DESC LIMIT 3"))
        .as("its rows are kept under the key, and the write after it has one too")
        .isEqualTo("b|next (next)\nNULL|next\na|NULL");
  }

  @Test
  void aQueryThatPinsFilesStillRunsAsideFromTheTasksOfJobs() {
    Set<Long> attempts = ConcurrentHashMap.newKeySet();
    cluster
        .engine()
        .observe(
            (stage, task) -> {
              attempts.add(stage.attempt());
              return OperatorObserverFactory.NONE.of(stage, task);
            });
    assertThat(client.run("SELECT DISTINCT k FROM s1000.t, system.nodes")).isEqualTo("1");
    assertThat(attempts)
        .isNotEmpty()
        .allMatch(attempt -> attempt >= ExecutionEngine.FIRST_UNLISTED_ATTEMPT);
  }

  @Test
  void aTransactionThatHasAppendedSeesWhatOthersHaveAppendedSince() {
    client.run("BEGIN; INSERT INTO s1000.t VALUES (2)");
    other.run("INSERT INTO s1000.t VALUES (3)");
    assertThat(client.run("SELECT count(*), max(row_count) FROM s1000.t, system.tables"))
        .isEqualTo("3|3");
    assertThat(client.run("COMMIT; SELECT count(*) FROM s1000.t")).isEqualTo("3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; INSERT INTO b VALUES (1); DELETE FROM audit; %s; COMMIT"})
  void aWriteThatReadsAListingDoesNotRaceWithAppends(String form) {
    other.run("CREATE TABLE a AS SELECT 1 AS k; CREATE TABLE b AS TABLE a");
    other.run("CREATE TABLE audit (n BIGINT)");
    appendToBothAfterRequests(Integer.MAX_VALUE);
    client.run(
        form.formatted(
            "INSERT INTO audit SELECT row_count - (SELECT count(*) FROM b) FROM system.tables WHERE name = 'b'"));
    assertThat(client.run("TABLE audit")).isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource({
    "false, INSERT INTO a VALUES (1)",
    "true, INSERT INTO a VALUES (1)",
    "false, DELETE FROM a",
    "false, CREATE OR REPLACE TABLE a AS SELECT 'x' AS other UNION ALL SELECT 'y'"
  })
  void aWriteSeesOneMomentWhateverFollowsItsBegin(boolean losesSnapshot, String change) {
    other.run("CREATE TABLE a AS SELECT 1 AS k");
    Thread writer = Thread.currentThread();
    List<Long> awaited = new ArrayList<>();
    AtomicBoolean hasBegun = new AtomicBoolean();
    cluster.first().interceptor =
        (request, call) -> {
          Object reply = call.get();
          if (request instanceof CatalogQuery.OpenListingSnapshotAtBegin) {
            awaited.add((Long) reply);
          } else if (request instanceof JobCatalogCommand.Submit
              && Thread.currentThread().equals(writer)
              && !hasBegun.getAndSet(true)) {
            other.run(change);
            if (losesSnapshot) {
              cluster.first().call(new CatalogQuery.CloseListingSnapshot(awaited.getLast()));
            }
            // As if the first answer had been lost.
            return call.get();
          }
          return reply;
        };
    client.run(
        "CREATE TABLE c AS SELECT row_count - (SELECT count(*) FROM a) FROM system.tables WHERE name = 'a'");
    assertThat(hasBegun).isTrue();
    assertThat(client.run("TABLE c")).isEqualTo("0");
    assertThat(cluster.first().call(new CatalogQuery.CloseListingSnapshot(awaited.getLast())))
        .isFalse();
  }

  /** Only this thread's requests count, since a session must not be used by two threads at once. */
  private void appendToBothAfterRequests(int limit) {
    Thread reader = Thread.currentThread();
    AtomicInteger commits = new AtomicInteger();
    cluster.first().interceptor =
        (_, call) -> {
          Object reply = call.get();
          if (Thread.currentThread().equals(reader) && commits.incrementAndGet() < limit) {
            other.run("BEGIN; INSERT INTO a VALUES (1); INSERT INTO b VALUES (1); COMMIT");
          }
          return reply;
        };
  }
}
