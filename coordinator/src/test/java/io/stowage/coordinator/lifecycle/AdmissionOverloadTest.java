package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.job.JobState;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.admission.AdmissionCapacity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionOverloadTest extends InMemoryClusterTestBase {
  private static final String COUNT = "SELECT count(*) FROM t";

  /** Expected to sort far more than the workers' memory, though it finds only ten rows. */
  private static final String HEAVY =
      "CREATE TABLE %s AS SELECT a.v AS x, b.v AS y, c.v AS z FROM wide a, wide b, wide c"
          + " WHERE a.k + b.k + c.k < 6 ORDER BY 1, 2, 3";

  private static String keyed(Object key, String sql) {
    return "SET job_key = 'k%s'; %s".formatted(key, sql);
  }

  private long jobs(JobState state) {
    return cluster.catalog().allJobs().filter(job -> job.state() == state).count();
  }

  private void awaitJobs(JobState state, int count) {
    InMemoryTestCluster.eventually(() -> jobs(state) == count);
  }

  /** A coordinator without a queue, whose every place is taken while tasks are held. */
  private InMemoryTestCluster.TestCoordinator full() {
    InMemoryTestCluster.TestCoordinator node = cluster.addCoordinator(0);
    int capacity = AdmissionCapacity.of(node.view.topology()).jobs();
    for (int i = 0; i < capacity; i++) {
      var _ = node.connect("ann").start(keyed("-running" + i, COUNT));
    }
    awaitJobs(JobState.RUNNING, capacity);
    return node;
  }

  @Test
  void concurrentRefusalsShareALogEntryAndEachHasItsRow() {
    makeT("");
    try (var _ = cluster.holdTasks()) {
      InMemoryTestCluster.TestCoordinator node = full();
      AtomicInteger entries = new AtomicInteger();
      node.interceptor =
          (request, call) -> {
            entries.addAndGet(request instanceof JobCatalogCommand ? 1 : 0);
            return call.get();
          };
      List<CompletableFuture<String>> flood =
          IntStream.range(0, 400)
              .mapToObj(i -> node.connect("ann").start(keyed(i, COUNT)))
              .toList();
      assertThat(flood)
          .map(SessionTestClient::errorOf)
          .allMatch(error -> error.startsWith("53000"));
      assertThat(jobs(JobState.REFUSED)).isEqualTo(400);
      assertThat(entries).hasValueLessThan(200);
    }
  }

  @Test
  void aBusyCoordinatorBorrowsTheCapacityOfAnIdleOne() {
    makeT("");
    try (var _ = cluster.holdTasks()) {
      InMemoryTestCluster.TestCoordinator busy = cluster.addCoordinator(100);
      int own = AdmissionCapacity.of(busy.view.topology()).jobs();
      for (int i = 0; i < 3 * own; i++) {
        var _ = busy.connect("ann").start(keyed(i, COUNT));
      }
      awaitJobs(JobState.QUEUED, 2 * own);
      awaitJobs(JobState.RUNNING, own);

      busy.jobs.tick();

      awaitJobs(JobState.RUNNING, 2 * own);
    }
  }

  @Test
  void aFullCoordinatorAnswersForAKeyThatHasAJob() {
    String create = keyed("-done", MAKE_T.formatted(""));
    client.run(create);
    try (var _ = cluster.holdTasks()) {
      SessionTestClient late = full().connect("ann");
      assertThat(late.run(create)).isEqualTo("SELECT 1000");
      assertThat(late.error(keyed("-running0", "DROP TABLE t"))).contains("different statement");
    }
  }

  @Test
  void aRepeatThatFillsATemporaryTableWaitsForRoomInAFullQueue() {
    makeT("");
    String load =
        keyed(
            "-load",
            "BEGIN; CREATE TEMP TABLE stage AS TABLE t; INSERT INTO t TABLE stage; COMMIT");
    client.run(load);
    CompletableFuture<String> repeat;
    try (var _ = cluster.holdTasks()) {
      repeat = full().connect("ann").start(load);
      InMemoryTestCluster.eventually(() -> jobs(JobState.REFUSED) > 1 || repeat.isDone());
      assertThat(repeat).isNotDone();
    }
    assertThat(repeat.join()).isEqualTo("COMMIT");
    assertThat(client.run("RESET job_key; " + COUNT)).isEqualTo("2000");
  }

  /** More jobs are older than the running one than are taken over at once. */
  @Test
  void aRunningJobThatPassedManyOthersKeepsItsPoolsOnlyPlaceAfterATakeover() {
    makeT("");
    cluster
        .first()
        .connect("bob")
        .run("CREATE POOL single WITH (max_jobs = 1); ALTER USER ann SET pool = single");
    String create = "CREATE TABLE %s AS TABLE t";
    InMemoryTestCluster.TestCoordinator heir;
    InMemoryTestCluster.PausePoint first = cluster.holdTasks();
    var _ = cluster.connect().start("SELECT count(*) FROM generate_series(1, 9)");
    first.awaitArrival();
    for (int i = 0; i < 20; i++) {
      var _ = cluster.connect().start(create.formatted("waiting" + i));
    }
    awaitJobs(JobState.QUEUED, 20);
    var _ = cluster.connect().start("SET priority = high; " + create.formatted("urgent"));
    awaitJobs(JobState.QUEUED, 21);
    try (var urgent = cluster.holdTasks()) {
      first.close();
      urgent.awaitArrival();
      awaitJobs(JobState.QUEUED, 20);
      heir = cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
      SessionTestClient watcher = heir.connect("bob");
      cluster.declareDead(cluster.first());

      awaitJobsWaitingForPool(heir, watcher, "single", 20);
      assertThat(
              watcher.run(
                  "SELECT target FROM system.jobs WHERE user_name = 'ann' AND state = 'running'"))
          .isEqualTo("urgent");
    }
    InMemoryTestCluster.eventually(
        () -> {
          heir.tick();
          return jobs(JobState.QUEUED) + jobs(JobState.RUNNING) == 0;
        });
    assertThat(heir.connect("ann").run("SELECT count(*) FROM system.tables")).isEqualTo("22");
  }

  @Test
  void aWriteAdmittedUnparsedIsRecordedAsFailedIfItIsInvalid() {
    makeT("");
    String unsound = "CREATE TABLE u AS SELECT FROM WHERE";
    SessionTestClient late;
    SqlStatement skimmed;
    try (var _ = cluster.holdTasks()) {
      late = full().connect("ann");
      assertThat(late.error("DROP TABLE t; " + unsound)).startsWith("42601");
      skimmed = late.session().parse(unsound).getFirst();
    }
    awaitJobs(JobState.RUNNING, 0);
    assertThatThrownBy(() -> late.session().execute(skimmed, List.of()))
        .hasFieldOrPropertyWithValue("state", SqlState.SYNTAX_ERROR);
    assertThat(late.lastJob("state, sql_text")).isEqualTo("failed|" + unsound);
  }

  @Test
  void aRefusalThatCannotBeRecordedIsAnUnknownOutcome() {
    makeT("");
    try (var _ = cluster.holdTasks()) {
      InMemoryTestCluster.TestCoordinator node = full();
      node.interceptor =
          (_, _) -> {
            throw new StowageException(SqlState.STATEMENT_COMPLETION_UNKNOWN, "no quorum");
          };
      assertThat(node.connect("ann").error(COUNT)).startsWith("40003");
      node.interceptor = InMemoryTestCluster.CatalogInterceptor.NONE;
      assertThat(node.connect("ann").error(COUNT)).startsWith("53000");
    }
  }

  @Test
  void aHeavyJobWaitsForMemoryOnRecordWhileALightOnePasses() {
    makeT("");
    client.run(
        "CREATE TABLE wide PARTITIONED BY HASH (k) AS SELECT k, repeat('x', 500) || v AS v FROM t WHERE k <= 250");
    List<CompletableFuture<String>> jobs;
    try (var _ = cluster.holdTasks()) {
      var first = cluster.connect().start(HEAVY.formatted("first"));
      awaitJobs(JobState.RUNNING, 1);
      SessionTestClient impatient = cluster.connect();
      var cancelled = impatient.start(HEAVY.formatted("cancelled"));
      awaitJobs(JobState.QUEUED, 1);
      jobs =
          List.of(
              first,
              cluster.connect().start(HEAVY.formatted("later")),
              cluster.connect().start(COUNT));
      awaitJobs(JobState.QUEUED, 2);
      awaitJobs(JobState.RUNNING, 2);
      impatient.session().cancel();
      assertThat(SessionTestClient.errorOf(cancelled)).startsWith("57014");
    }
    assertThat(jobs).map(CompletableFuture::join).containsExactly("SELECT 10", "SELECT 10", "1000");
  }
}
