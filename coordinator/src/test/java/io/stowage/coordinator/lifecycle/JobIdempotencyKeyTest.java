package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.admission.AdmissionCapacity;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.session.ClientSession;
import io.stowage.model.error.StowageException;
import io.stowage.sql.bind.ParameterValue;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class JobIdempotencyKeyTest extends InMemoryClusterTestBase {
  private static final String INSERT = "INSERT INTO t SELECT * FROM t";
  private static final String KEYED = "SET job_key = 'k'; " + INSERT;

  @Test
  void aKeyServesOneJobThroughAnyCoordinator() {
    String create = "SET job_key = 'c'; SELECT count(*) FROM system.jobs; " + MAKE_T.formatted("");
    assertThat(List.of(client.run(create), elsewhere().run(create))).containsOnly("SELECT 1000");
    assertThat(client.error(MAKE_T.formatted(""))).startsWith("42P07");
    assertThat(client.error("SET job_key = 'c'; DROP TABLE t")).contains("different statement");
    assertThat(client.run("SELECT count(*) FROM system.jobs WHERE job_key = 'c'")).isEqualTo("1");
  }

  @Test
  void aKeyStandsForItsParametersToo() {
    client.run("CREATE TABLE t (a TEXT, b TEXT)");
    String insert = "SET job_key = 'p'; INSERT INTO t VALUES ($1, $2)";
    assertThat(client.run(insert, text("ab"), text("c"))).isEqualTo("INSERT 0 1");
    assertThat(elsewhere().run(insert, text("ab"), text("c"))).isEqualTo("INSERT 0 1");
    assertConflict(() -> client.run(insert, text("a"), text("bc")));
    assertConflict(
        () -> client.run(insert, text("ab"), new ParameterValue.Untyped(Optional.empty())));
    assertThat(client.run("SELECT * FROM t")).isEqualTo("ab|c");
  }

  @Test
  void aKeyStandsForTheRowsOfItsCopyHoweverTheyAreCut() {
    client.run("CREATE TABLE t (k INTEGER)");
    assertThat(keyedCopy("1\n2\n")).isEqualTo("COPY 2");
    assertThat(keyedCopy("1", "\n2", "\n")).isEqualTo("COPY 2");
    assertConflict(() -> keyedCopy("1\n3\n"));
    assertThat(client.run("SELECT sum(k) FROM t")).isEqualTo("3");

    client.run("DROP TABLE t");
    assertThat(keyedCopy("1\n2\n")).isEqualTo("COPY 2");
    assertConflict(() -> keyedCopy("1\n3\n"));
  }

  @Test
  void largeParametersWorkButStayOutOfTheCatalog() {
    client.run("CREATE TABLE t (a TEXT)");
    String insert = "SET job_key = 'p'; INSERT INTO t VALUES ($1)";
    String large = "x".repeat(2 * JobSubmission.MAX_CHARS);
    List<Long> sent = new CopyOnWriteArrayList<>();
    cluster.first().interceptor =
        (request, call) -> {
          if (request instanceof JobCatalogCommand.NewJob newJob) {
            sent.add(newJob.submission().chars());
          }
          return call.get();
        };
    assertThat(client.run(insert, text(large))).isEqualTo("INSERT 0 1");
    assertThat(client.run(insert, text(large))).isEqualTo("INSERT 0 1");
    assertConflict(() -> client.run(insert, text(large + "y")));
    assertThat(sent).isNotEmpty().allMatch(chars -> chars < 100);
    assertThat(client.run("SELECT length(a) FROM t")).isEqualTo("" + large.length());
  }

  @Test
  void aFailureIsAnOutcomeToo() {
    String error = client.error(KEYED);
    makeT("");
    assertThat(client.error(KEYED)).isEqualTo(error).startsWith("42P01");
  }

  @Test
  void aJobWithAKeySurvivesItsClientAndASecondSendingWaitsForIt() {
    makeT("");
    CompletableFuture<String> second;
    try (var hold = cluster.holdTasks()) {
      var _ = client.start(KEYED);
      hold.awaitArrival();
      client.session().close();
      InMemoryTestCluster.TestCoordinator other = cluster.addCoordinator(0);
      AtomicBoolean waiting = new AtomicBoolean();
      other.before(CatalogQuery.FindEndedJobs.class, () -> waiting.set(true));
      second = other.connect("ann").start(KEYED);
      InMemoryTestCluster.eventually(waiting::get);
    }
    assertThat(second.join()).isEqualTo("INSERT 0 1000");
    assertThat(cluster.connect().run("SELECT count(*) FROM t")).isEqualTo("2000");
  }

  @Test
  void aSecondSendingStopsWaitingWhenItsClientLeavesAndTheJobRunsOn() {
    makeT("");
    CompletableFuture<String> first;
    try (var hold = cluster.holdTasks()) {
      first = client.start(KEYED);
      hold.awaitArrival();
      InMemoryTestCluster.TestCoordinator other = cluster.addCoordinator(0);
      AtomicBoolean waiting = new AtomicBoolean();
      other.before(CatalogQuery.FindEndedJobs.class, () -> waiting.set(true));
      SessionTestClient impatient = other.connect("ann");
      var second = impatient.start(KEYED);
      InMemoryTestCluster.eventually(waiting::get);
      impatient.session().close();
      InMemoryTestCluster.eventually(second::isDone);
      assertThat(SessionTestClient.errorOf(second)).startsWith("40003");
    }
    assertThat(first.join()).isEqualTo("INSERT 0 1000");
  }

  @Test
  void aJobEndsWhenItsClientCancelsItLeavesOrRunsOutOfTime() {
    makeT("");
    Map<String, Consumer<ClientSession>> ends =
        Map.of(
            KEYED,
            ClientSession::cancel,
            INSERT,
            ClientSession::close,
            "SET statement_timeout = '300ms'; " + INSERT,
            _ -> {});
    ends.forEach(
        (sql, end) -> {
          SessionTestClient own = cluster.connect();
          try (var _ = cluster.holdTasks()) {
            var job = own.start(sql);
            InMemoryTestCluster.eventually(
                () -> job.isDone() || client.lastJob("state").equals("running"));
            end.accept(own.session());
            assertThat(SessionTestClient.errorOf(job)).startsWith("57014");
          }
          assertThat(client.lastJob("state")).isEqualTo("cancelled");
        });
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("1000");
  }

  @Test
  void overloadIsRefusedOnRecordAndTheKeyMayBeSentAgain() {
    makeT("");
    InMemoryTestCluster.TestCoordinator small = cluster.addCoordinator(1);
    int capacity = AdmissionCapacity.of(small.view.topology()).jobs();
    List<CompletableFuture<String>> admitted = new ArrayList<>();
    SessionTestClient late = small.connect("ann");
    try (var hold = cluster.holdTasks()) {
      for (int i = 0; i <= capacity; i++) {
        admitted.add(small.connect("ann").start("SELECT count(*) FROM t"));
      }
      hold.awaitArrival();
      InMemoryTestCluster.eventually(
          () ->
              client
                  .run("SELECT state FROM system.jobs WHERE id > 3 ORDER BY state")
                  .equals("queued" + "\nrunning".repeat(capacity)));
      assertThat(late.error(KEYED)).startsWith("53000").contains("retry in");
      assertThat(late.lastJob("state, job_key")).isEqualTo("refused|k");
    }
    assertThat(admitted).map(CompletableFuture::join).containsOnly("1000");
    assertThat(late.run(KEYED)).isEqualTo("INSERT 0 1000");
  }

  private String keyedCopy(String... messages) {
    client.run("SET job_key = 'rows'");
    try (CopyInSink sink =
        ((StatementReply.CopyIn) client.reply("COPY t FROM STDIN (FORMAT csv)")).sink()) {
      for (String message : messages) {
        sink.write(StandardCharsets.UTF_8.encode(message));
      }
      return sink.finish().toString();
    }
  }

  private static ParameterValue text(String value) {
    return new ParameterValue.Untyped(Optional.of(value));
  }

  private static void assertConflict(Runnable sending) {
    assertThatThrownBy(sending::run)
        .hasMessageContaining("different parameters or rows")
        .isInstanceOfSatisfying(
            StowageException.class, e -> assertThat(e.state().code()).isEqualTo("22023"));
  }
}
