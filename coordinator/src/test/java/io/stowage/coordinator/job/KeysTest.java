package io.stowage.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.Query;
import io.stowage.coordinator.admission.Capacity;
import io.stowage.coordinator.session.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class KeysTest extends OnCluster {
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
  void aFailureIsAnOutcomeToo() {
    String error = client.error(KEYED);
    makeT("");
    assertThat(client.error(KEYED)).isEqualTo(error).startsWith("42P01");
  }

  @Test
  void aQuerySentAgainNeverSeemsEmpty() {
    client.run("SET job_key = 'q'; SELECT 1");
    assertThat(client.error("SET job_key = 'q'; SELECT 1")).contains("results are not kept");
  }

  @Test
  void aJobWithAKeySurvivesItsClientAndASecondSendingWaitsForIt() {
    makeT("");
    CompletableFuture<String> second;
    try (var hold = cluster.holdTasks()) {
      var _ = client.start(KEYED);
      hold.awaitArrival();
      client.session().close();
      TestCluster.Node other = cluster.addCoordinator(0);
      AtomicBoolean waiting = new AtomicBoolean();
      other.before(Query.FindEnded.class, () -> waiting.set(true));
      second = other.connect("ann").start(KEYED);
      TestCluster.eventually(waiting::get);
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
      TestCluster.Node other = cluster.addCoordinator(0);
      AtomicBoolean waiting = new AtomicBoolean();
      other.before(Query.FindEnded.class, () -> waiting.set(true));
      Client impatient = other.connect("ann");
      var second = impatient.start(KEYED);
      TestCluster.eventually(waiting::get);
      impatient.session().close();
      TestCluster.eventually(second::isDone);
      assertThat(Client.errorOf(second)).startsWith("40003");
    }
    assertThat(first.join()).isEqualTo("INSERT 0 1000");
  }

  @Test
  void aJobEndsWhenItsClientCancelsItLeavesOrRunsOutOfTime() {
    makeT("");
    Map<String, Consumer<Session>> ends =
        Map.of(
            KEYED,
            Session::cancel,
            INSERT,
            Session::close,
            "SET statement_timeout = '300ms'; " + INSERT,
            _ -> {});
    ends.forEach(
        (sql, end) -> {
          Client own = cluster.connect();
          try (var _ = cluster.holdTasks()) {
            var job = own.start(sql);
            TestCluster.eventually(() -> job.isDone() || client.lastJob("state").equals("running"));
            end.accept(own.session());
            assertThat(Client.errorOf(job)).startsWith("57014");
          }
          assertThat(client.lastJob("state")).isEqualTo("cancelled");
        });
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("1000");
  }

  @Test
  void overloadIsRefusedOnRecordAndTheKeyMayBeSentAgain() {
    makeT("");
    TestCluster.Node small = cluster.addCoordinator(1);
    int capacity = Capacity.of(small.view.topology()).jobs();
    List<CompletableFuture<String>> admitted = new ArrayList<>();
    Client late = small.connect("ann");
    try (var hold = cluster.holdTasks()) {
      for (int i = 0; i <= capacity; i++) {
        admitted.add(small.connect("ann").start("SELECT count(*) FROM t"));
      }
      hold.awaitArrival();
      TestCluster.eventually(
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
}
