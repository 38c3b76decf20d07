package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.job.JobCrashHistory;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.worker.core.OperatorObserverFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Jobs that kill the nodes which run them, and jobs that only seem to. */
class PoisonJobsTest {
  private static final String ONE_TASK = "SELECT sum(i) FROM generate_series(1, 100) g(i)";

  private final List<WorkerId> killed = new CopyOnWriteArrayList<>();
  private final AtomicInteger bidsForIsolation = new AtomicInteger();
  private InMemoryTestCluster cluster;
  private SessionTestClient client;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new InMemoryTestCluster(folder, 8);
    client = cluster.connect();
    cluster.first().interceptor =
        (request, call) -> {
          bidsForIsolation.addAndGet(request instanceof JobCatalogCommand.Isolate ? 1 : 0);
          return call.get();
        };
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aTaskThatKillsEveryWorkerItRunsOnFailsItsJobAtTheFourth() {
    atEachTask(this::killUnderTask);
    CompletableFuture<String> job = client.start(ONE_TASK);
    InMemoryTestCluster.eventually(() -> bidsForIsolation.get() > 2);
    assertThat(killed).hasSize(3);

    cluster.advanceClock(JobCrashHistory.WAIT_FOR_LAST_TRY);
    assertThat(SessionTestClient.errorOf(job))
        .startsWith("58000 the nodes that ran this job kept dying");
    assertThat(killed).hasSize(4);
    assertThat(client.lastJob("state")).isEqualTo("failed");
  }

  @Test
  void aJobThatWasUnluckyTwiceSucceedsInIsolation() {
    killTwoWorkers();
    assertThat(client.run(ONE_TASK)).isEqualTo("5050");
    assertThat(bidsForIsolation).hasValue(1);
  }

  @Test
  void aSuspectKeepsTheStagesThatItHasFinished() {

    AtomicInteger lastStageRuns = new AtomicInteger();
    Set<Long> attempts = ConcurrentHashMap.newKeySet();
    cluster
        .engine()
        .observe(
            (stage, task) -> {
              attempts.add(stage.attempt());
              if (!stage.senders().isEmpty() && lastStageRuns.incrementAndGet() <= 2) {
                killUnderTask(task.worker());
              }
              return OperatorObserverFactory.NONE.of(stage, task);
            });

    assertThat(client.run("SELECT count(*) FROM generate_series(1, 5000000) g(i)"))
        .isEqualTo("5000000");
    assertThat(bidsForIsolation).hasValue(1);
    assertThat(attempts).hasSize(1);
  }

  @Test
  void aTaskThatSucceedsAtItsLastTryLeavesNothingAgainstItsJob() {
    atEachTask(
        worker -> {
          if (killed.size() < 3) {
            killUnderTask(worker);
          }
        });
    cluster.first().interceptor =
        (request, call) -> {
          Object reply = call.get();
          if (request instanceof JobCatalogCommand.ReportCrash) {
            cluster.advanceClock(JobCrashHistory.WAIT_FOR_LAST_TRY);
          }
          return reply;
        };

    try (var _ = ((StatementReply.Rows) client.reply(ONE_TASK)).rows()) {
      assertThat(killed).hasSize(3);
      assertThat(cluster.catalog().allJobs().filter(job -> !job.ended()))
          .singleElement()
          .matches(job -> !job.crashHistory().needsIsolation());
    }
  }

  @Test
  void aSuspectWhoseRowsAreNotReadLetsTheNextOneRun() {
    killTwoWorkers();

    try (var _ = ((StatementReply.Rows) client.reply(ONE_TASK)).rows()) {
      assertThat(bidsForIsolation).hasValue(1);
      assertThat(cluster.catalog().allJobs().filter(job -> !job.ended()))
          .singleElement()
          .matches(job -> !job.crashHistory().isolated());
    }
  }

  @Test
  void aLateCopyOfItsBidDoesNotIsolateItAgain() {
    List<JobCatalogCommand.Isolate> bids = new CopyOnWriteArrayList<>();
    cluster.first().interceptor =
        (request, call) -> {
          if (request instanceof JobCatalogCommand.Isolate bid) {
            bids.add(bid);
          }
          return call.get();
        };
    killTwoWorkers();

    try (var _ = ((StatementReply.Rows) client.reply(ONE_TASK)).rows()) {
      assertThat(cluster.catalog().call(bids.getFirst()).crashHistory().isolated()).isFalse();
    }
  }

  @Test
  void brokenConnectionsToLiveWorkersAreNoDeaths() {
    AtomicInteger breaks = new AtomicInteger();
    atEachTask(
        _ -> {
          if (breaks.incrementAndGet() <= 4) {
            breakConnection();
          }
        });

    assertThat(client.run(ONE_TASK)).isEqualTo("5050");
    assertThat(bidsForIsolation).hasValue(0);
  }

  @Test
  void workersThatDieTogetherAreOneDeath() {
    atEachTask(
        worker -> {
          if (killed.isEmpty()) {
            List<WorkerId> rack =
                cluster.engine().workers().stream()
                    .filter(other -> !other.equals(worker))
                    .skip(1)
                    .toList();
            rack.forEach(cluster.engine()::kill);
            killUnderTask(worker);
          }
        });
    assertThat(client.run(ONE_TASK)).isEqualTo("5050");
    assertThat(bidsForIsolation).hasValue(0);
  }

  @Test
  void ofTwoWritesThatOutliveTwoCoordinatorsOnlyTheOneThatKillsTwoMoreFails() {
    InMemoryTestCluster.TestCoordinator fourth;
    try (var _ = cluster.holdTasks()) {
      var _ = client.start("CREATE TABLE poison AS " + ONE_TASK);
      InMemoryTestCluster.eventually(() -> count(JobState.RUNNING) == 1);
      var _ = cluster.connect().start("CREATE TABLE innocent AS " + ONE_TASK);
      InMemoryTestCluster.eventually(() -> count(JobState.RUNNING) == 2);

      InMemoryTestCluster.TestCoordinator second =
          succeed(cluster.first(), InMemoryTestCluster.CatalogInterceptor.NONE);
      InMemoryTestCluster.eventually(() -> count(JobState.RUNNING) == 2);

      long innocent = jobs().getLast().id();
      AtomicInteger refusedBids = new AtomicInteger();
      InMemoryTestCluster.TestCoordinator third =
          succeed(
              second,
              (request, call) -> {
                if (request instanceof JobCatalogCommand.Isolate bid && bid.job() == innocent) {
                  InMemoryTestCluster.eventually(
                      () -> count(JobState.RUNNING) == 1 || refusedBids.get() > 0);
                  refusedBids.incrementAndGet();
                }
                return call.get();
              });
      InMemoryTestCluster.eventually(() -> refusedBids.get() > 1);
      assertThat(jobs()).map(JobRecord::state).containsExactly(JobState.RUNNING, JobState.QUEUED);

      fourth = succeed(third, InMemoryTestCluster.CatalogInterceptor.NONE);
    }
    InMemoryTestCluster.eventually(() -> count(JobState.DONE) == 1);
    assertThat(jobs()).map(JobRecord::state).containsExactly(JobState.QUEUED, JobState.DONE);

    try (var _ = cluster.holdTasks()) {
      cluster.advanceClock(JobCrashHistory.WAIT_FOR_LAST_TRY);
      InMemoryTestCluster.eventually(() -> count(JobState.RUNNING) == 1);
      succeed(fourth, InMemoryTestCluster.CatalogInterceptor.NONE);
    }
    assertThat(jobs().getFirst().failure()).contains(JobCrashHistory.TOO_MANY_CRASHES);
  }

  /** Has a new coordinator take over from one that is declared dead. */
  private InMemoryTestCluster.TestCoordinator succeed(
      InMemoryTestCluster.TestCoordinator dead, InMemoryTestCluster.CatalogInterceptor tap) {
    cluster.declareDead(dead);
    InMemoryTestCluster.TestCoordinator successor =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    successor.interceptor = tap;
    successor.tick();
    return successor;
  }

  private List<JobRecord> jobs() {
    return cluster.catalog().allJobs().filter(job -> job.target().isPresent()).toList();
  }

  private long count(JobState state) {
    return jobs().stream().filter(job -> job.state() == state).count();
  }

  private void atEachTask(Consumer<WorkerId> action) {
    cluster
        .engine()
        .observe(
            (stage, task) -> {
              action.accept(task.worker());
              return OperatorObserverFactory.NONE.of(stage, task);
            });
  }

  /** The task ends as a broken connection does. The worker misses one ping, and is then back. */
  private void killUnderTask(WorkerId worker) {
    killed.add(worker);
    cluster.loseNextPing(worker);
    breakConnection();
  }

  private static void breakConnection() {
    throw new StowageException(SqlState.CONNECTION_FAILURE, "the connection has closed");
  }

  private void killTwoWorkers() {
    atEachTask(
        worker -> {
          if (killed.size() < 2) {
            killUnderTask(worker);
          }
        });
  }
}
