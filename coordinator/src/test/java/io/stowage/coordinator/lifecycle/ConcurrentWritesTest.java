package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConcurrentWritesTest extends InMemoryClusterTestBase {
  private static final String INSERT =
      "INSERT INTO t SELECT i, 0 FROM generate_series(1001, 2000) g(i)";
  private static final String UPDATE = "UPDATE t SET v = -1 WHERE k = 1";

  @Test
  void aResplitBetweenPlanningAndBeginCausesAReplan() {
    makeT("PARTITIONED BY HASH (k) SORTED BY (k)");
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(JobCatalogCommand.Submit.class, () -> other.run("ALTER TABLE t SPLIT PARTITION 2"));
    client.run("CREATE TABLE u AS SELECT a.k FROM t a JOIN t b ON a.k = b.k AND a.v <= b.v");
    assertThat(
            client.run(
                "SELECT replans, shuffled_bytes, inputs FROM system.jobs WHERE target = 'u'"))
        .isEqualTo("1|0|t@" + cluster.manifest("t").table().dataVersion());
    assertThat(client.run("SELECT count(*), sum(k) FROM u")).isEqualTo("1000|500500");
  }

  @Test
  void aJobThatKeepsGoingStaleStopsRelyingOnContents() {
    client.run("CREATE TABLE t AS SELECT DISTINCT i % 100 AS k FROM generate_series(1, 1000) g(i)");
    SessionTestClient other = elsewhere();
    // Each plan sees a unique key, which is gone by the time that it begins.
    cluster.first().interceptor =
        (request, call) -> {
          if (request instanceof CatalogQuery.ReadTables) {
            other.run("CREATE OR REPLACE TABLE t AS SELECT DISTINCT k FROM t");
          } else if (request instanceof JobCatalogCommand.Submit
              || request instanceof JobCatalogCommand.Begin) {
            other.run("INSERT INTO t VALUES (1)");
          }
          return call.get();
        };
    assertThat(client.run("SET job_key = 'd'; SELECT count(*) FROM (SELECT DISTINCT k FROM t) d"))
        .isEqualTo("100");
    assertThat(other.run("SELECT replans >= 2, retries FROM system.jobs WHERE job_key = 'd'"))
        .isEqualTo("t|0");
  }

  @Test
  void anInsertThatLosesToAResplitOrRelayoutIsWrittenAgain() {
    SessionTestClient other = elsewhere();
    for (String alter :
        List.of("SPLIT PARTITION 0", "SET PARTITIONED BY HASH (k) PARTITIONS 7 SORTED BY (v)")) {
      makeT("PARTITIONED BY HASH (k)");
      cluster
          .first()
          .before(JobCatalogCommand.Commit.class, () -> other.run("ALTER TABLE t " + alter));
      client.run("SET job_key = '%s'; %s".formatted(alter, INSERT));
      assertThat(
              client.run(
                  "SELECT retries, retry_bytes > 0 FROM system.jobs WHERE job_key = '%s'"
                      .formatted(alter)))
          .isEqualTo("1|t");
      assertThat(rowsInPlace("t")).isEqualTo("2000");
      client.run("DROP TABLE t");
    }
  }

  @Test
  void aResplitOrRelayoutThatLosesToAnInsertKeepsItsRows() {
    SessionTestClient other = elsewhere();
    for (String alter : List.of("SPLIT PARTITION 0", "SET PARTITIONED BY HASH (k) PARTITIONS 7")) {
      makeT("PARTITIONED BY HASH (k)");
      cluster.first().before(JobCatalogCommand.Commit.class, () -> other.run(INSERT));
      client.run("ALTER TABLE t " + alter);
      assertThat(rowsInPlace("t")).isEqualTo("2000");
      client.run("DROP TABLE t");
    }
  }

  @Test
  void aStreamOfInsertsCannotStarveARewrite() {
    makeT("PARTITIONED BY HASH (k)");
    InMemoryTestCluster.TestCoordinator inserter = cluster.addCoordinator(0);
    AtomicBoolean deferred = new AtomicBoolean();
    inserter.interceptor =
        (_, call) -> {
          Object reply = call.get();
          deferred.compareAndSet(false, reply instanceof CommitReply.Deferred);
          return reply;
        };
    List<CompletableFuture<String>> inserts = new ArrayList<>();
    cluster.first().interceptor =
        (request, call) -> {
          if (request instanceof JobCatalogCommand.Commit) {
            inserts.add(inserter.connect("bob").start(INSERT));
            InMemoryTestCluster.eventually(() -> inserts.getLast().isDone() || deferred.get());
          }
          return call.get();
        };
    client.run("ALTER TABLE t SET PARTITIONED BY HASH (k) PARTITIONS 5");
    cluster.first().interceptor = InMemoryTestCluster.CatalogInterceptor.NONE;
    assertThat(inserts)
        .map(CompletableFuture::join)
        .containsExactly("INSERT 0 1000", "INSERT 0 1000");
    assertThat(rowsInPlace("t")).isEqualTo("3000");
  }

  @Test
  void aStreamOfTransactionsCannotStarveAnUpdate() {
    makeT("PARTITIONED BY HASH (k)");
    InMemoryTestCluster.TestCoordinator loader = cluster.addCoordinator(0);
    AtomicInteger deferrals = new AtomicInteger();
    loader.interceptor =
        (_, call) -> {
          try {
            return call.get();
          } catch (StowageException e) {
            deferrals.addAndGet(e.state() == SqlState.OBJECT_IN_USE ? 1 : 0);
            throw e;
          }
        };
    List<CompletableFuture<String>> commits = new ArrayList<>();
    cluster.first().interceptor =
        (request, call) -> {
          if (request instanceof JobCatalogCommand.Commit) {
            SessionTestClient session = loader.connect("bob");
            session.run("BEGIN; INSERT INTO t VALUES (0, 0)");
            commits.add(session.start("COMMIT"));
            // A COMMIT that waits has been tried more than once.
            InMemoryTestCluster.eventually(() -> commits.getLast().isDone() || deferrals.get() > 1);
            loader.connect("bob").run("BEGIN; CREATE OR REPLACE TABLE u AS TABLE t; COMMIT");
          }
          return call.get();
        };
    assertThat(client.run(UPDATE)).isEqualTo("UPDATE 1");
    assertThat(commits).map(CompletableFuture::join).containsExactly("COMMIT", "COMMIT");
    assertThat(client.run("SELECT count(*), min(v) FROM t")).isEqualTo("1002|-1");
  }

  /** The job loses to the COMMITs of older transactions, as to a long queue of older jobs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostRacesCountOnlyOnceTheOlderWritersHaveEnded(boolean behindAnother) {
    makeT("UNPARTITIONED PARTITIONS 1");
    CompletableFuture<Boolean> reached = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    CompletableFuture<String> older = CompletableFuture.completedFuture("");
    if (behindAnother) {
      InMemoryTestCluster.TestCoordinator slow = cluster.addCoordinator(0);
      slow.before(
          JobCatalogCommand.Commit.class,
          () -> {
            reached.complete(true);
            released.join();
          });
      older = slow.connect("bob").start(INSERT);
      reached.join();
    }
    InMemoryTestCluster.TestCoordinator loader = cluster.addCoordinator(0);
    Deque<SessionTestClient> transactions = new ArrayDeque<>();
    for (int i = 0; i < 70; i++) {
      transactions.add(loader.connect("bob"));
      transactions.getLast().run("BEGIN; INSERT INTO t VALUES (0, 0)");
    }
    cluster.first().interceptor =
        (request, call) -> {
          if (request instanceof JobCatalogCommand.Commit && !transactions.isEmpty()) {
            transactions.remove().run("COMMIT");
          }
          return call.get();
        };
    try {
      if (behindAnother) {
        assertThat(client.run(UPDATE)).isEqualTo("UPDATE 1");
      } else {
        assertThat(client.error(UPDATE)).startsWith("40001").contains("64 races");
      }
    } finally {
      released.complete(true);
      older.join();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readersSeeWholeOutputsOnlyAndNoConfirmedWriteIsLost(boolean asOneMessage) {
    makeT("PARTITIONED BY HASH (k)");
    Function<String, CompletableFuture<String>> writer =
        sql -> asOneMessage ? elsewhere().startMessage(sql) : elsewhere().start(sql);
    List<CompletableFuture<String>> writers = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      writers.add(writer.apply((INSERT + ";").repeat(5)));
    }
    writers.add(
        writer.apply(
            "ALTER TABLE t SPLIT PARTITION 0; ALTER TABLE t SET PARTITIONED BY HASH (k) PARTITIONS 3;"
                .repeat(2)));
    writers.add(
        writer.apply(
            "CREATE OR REPLACE TABLE t PARTITIONED BY HASH (k) AS SELECT * FROM t;".repeat(2)));
    do {
      assertThat(client.run("SELECT count(*) % 1000, count(*) FILTER (WHERE k <= 1000) FROM t"))
          .isEqualTo("0|1000");
    } while (!writers.stream().allMatch(CompletableFuture::isDone));
    assertThat(writers).map(CompletableFuture::join).doesNotContainNull();
    assertThat(rowsInPlace("t")).isEqualTo("21000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          ALTER TABLE sums ADD tax INT DEFAULT 7;                       1|119|100|7
          ALTER TABLE sums RENAME gross TO total;                       40001
          CREATE OR REPLACE TABLE sums (id INT, gross INT, net INT);    1|119|100
          ALTER TABLE sums DROP gross, ADD tax INT;                     40001
          ALTER TABLE sums DROP net;                                    40001
          CREATE OR REPLACE TABLE sums (id INT, net INT, gross INT);    40001
          'CREATE OR REPLACE TABLE sums (id INT, net INT, gross INT); ALTER TABLE sums ADD tax INT'; 40001
          'CREATE OR REPLACE TABLE sums (id INT, fee INT, tip INT); ALTER TABLE sums ADD tax INT';   40001
          """)
  void aCopyFillsOnlyTheColumnsThatItBeganWith(String change, String expected) {
    client.run("CREATE TABLE sums (id INT, gross INT, net INT)");
    SessionTestClient other = elsewhere();
    cluster.first().before(JobCatalogCommand.Commit.class, () -> other.run(change));
    try {
      client.copy("COPY sums FROM STDIN (FORMAT csv)", "1,119,100\n");
    } catch (StowageException e) {
      assertThat(e.state().code()).isEqualTo(expected);
      assertThat(other.run("SELECT count(*) FROM sums")).isEqualTo("0");
      return;
    }
    assertThat(other.run("TABLE sums")).isEqualTo(expected);
  }

  @Test
  void ofTwoJobsThatCreateOneTableTheSecondFails() {
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(JobCatalogCommand.Commit.class, () -> other.run("CREATE TABLE t AS SELECT 7 AS k"));
    assertThat(client.error(MAKE_T.formatted(""))).startsWith("42P07");
    assertThat(client.run("TABLE t")).isEqualTo("7");
  }
}
