package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.job.JobRecord;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.WorkerId;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that are lost while a client reads a query's rows. */
class LostResultTest extends InMemoryClusterTestBase {
  private static final String COPY = "COPY t TO STDOUT";

  @ParameterizedTest
  @ValueSource(strings = {"w0", "w1", "w2", "w3"})
  void theRestIsComputedAgainWhetherOrNotItsFirstRowsWereSent(String victim) {
    requireAllRowsDespite(() -> cluster.killAndDeclareDead(new WorkerId(victim)));
  }

  @Test
  void workersThatHaveRestartedComputeTheRest() {
    requireAllRowsDespite(() -> cluster.engine().workers().forEach(cluster::restart));
  }

  @Test
  void theRestIsComputedWhereRepairHasTakenTheFiles() {
    requireAllRowsDespite(
        () -> {
          for (String worker : List.of("w0", "w1", "w2")) {
            cluster.repair();
            cluster.killAndDeclareDead(new WorkerId(worker));
          }
          cluster.first().view.refresh();
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT code, max(v) FROM t GROUP BY code",
        "SELECT code % 7, repeat('x', 200), nullif(count(*), 1) FROM t GROUP BY code",
        "SELECT v FROM t ORDER BY code",
        "SELECT t.code, max(v), sum(w) FROM t JOIN u USING (k) GROUP BY t.code"
      })
  void theRestComesFromTheSameSnapshotOfTheTableIfItsSecondLayoutIsLost(String query) {
    client.run(
        """
        CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT i AS k, i * 7 AS code, repeat(md5(i::text), 2) AS v FROM generate_series(1, 150000) g(i);
        CREATE TABLE u PARTITIONED BY HASH (k) AS SELECT k, k % 5 AS w FROM t
        """);
    client.run(
        "ALTER TABLE t ADD LAYOUT by_code %s PARTITIONED BY %s (code) SORTED BY (code)"
            .formatted(
                query.contains("JOIN") ? "(code, v, u.w) JOIN u USING (k)" : "",
                query.contains("ORDER") ? "RANGE" : "HASH"));
    cluster.repair();
    assertThat(client.run("EXPLAIN " + query)).contains("by_code");
    String copy = "COPY (%s) TO STDOUT".formatted(query);
    String whole = client.run(copy);
    ResultRowStream rows = ((StatementReply.CopyOut) client.reply(copy)).rows();
    ByteArrayOutputStream read = new ByteArrayOutputStream();
    while (read.size() < whole.length() / 10) {
      rows.next().orElseThrow().forEach(read::write);
    }

    cluster.connect().run("INSERT INTO t VALUES (1, -1, 'later')");
    List<DataFile> files = cluster.manifest("t").part(new TablePart.InLayout("by_code")).files();
    files.getLast().holders().forEach(cluster::killAndDeclareDead);
    read.writeBytes(SessionTestClient.copied(rows));

    Function<String, List<String>> lines =
        text -> (query.contains("ORDER") ? text.lines() : text.lines().sorted()).toList();
    assertThat(lines.apply(read.toString(StandardCharsets.UTF_8)).equals(lines.apply(whole)))
        .isTrue();
  }

  private void requireAllRowsDespite(Runnable fault) {
    client.run(
        "CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT i AS k, repeat(md5(i::text), 8) AS v FROM generate_series(1, 60000) g(i)");
    String whole = client.run(COPY);
    ResultRowStream rows = ((StatementReply.CopyOut) client.reply(COPY)).rows();
    ByteArrayOutputStream read = new ByteArrayOutputStream();
    rows.next().orElseThrow().forEach(read::write);

    fault.run();
    read.writeBytes(SessionTestClient.copied(rows));

    assertThat(read.toString(StandardCharsets.UTF_8).equals(whole)).isTrue();
  }

  @Test
  void theMedianThatASplitLooksForIsComputedAgainToo() {
    makeT("PARTITIONED BY RANGE (k) BOUNDS (500)");
    cluster.killsNextHolderOfRows.set(true);

    client.run("ALTER TABLE t SPLIT PARTITION 0");

    assertThat(cluster.killsNextHolderOfRows).isFalse();
    assertThat(client.run("SELECT count(*), sum(k) FROM t")).isEqualTo("1000|500500");
  }

  @Test
  void onlyTheFirstOfSeveralResultsThatAreClosedWaitsForASilentCatalog() {
    makeT("");
    List<ResultRowStream> open =
        Stream.generate(() -> ((StatementReply.CopyOut) client.reply(COPY)).rows())
            .limit(3)
            .toList();
    Thread session = Thread.currentThread();
    AtomicInteger waits = new AtomicInteger();
    cluster.first().interceptor =
        (_, _) -> {
          waits.addAndGet(Thread.currentThread().equals(session) ? 1 : 0);
          throw new StowageException(SqlState.STATEMENT_COMPLETION_UNKNOWN, "no majority");
        };
    open.getFirst().close();
    waits.set(0);

    open.forEach(ResultRowStream::close);

    assertThat(waits).hasValue(0);
    cluster.first().interceptor = InMemoryTestCluster.CatalogInterceptor.NONE;
    InMemoryTestCluster.eventually(() -> cluster.catalog().allJobs().allMatch(JobRecord::ended));
  }
}
