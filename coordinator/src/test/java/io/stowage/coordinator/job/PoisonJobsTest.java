package io.stowage.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.Suspicion;
import io.stowage.catalog.request.JobCommand;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.worker.core.Observers;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
  private TestCluster cluster;
  private Client client;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(folder, 8);
    client = cluster.connect();
    cluster.first().tap =
        (request, call) -> {
          bidsForIsolation.addAndGet(request instanceof JobCommand.Isolate ? 1 : 0);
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
    TestCluster.eventually(() -> bidsForIsolation.get() > 2);
    assertThat(killed).hasSize(3);

    cluster.skip(Suspicion.WAIT_FOR_LAST_TRY);
    assertThat(Client.errorOf(job)).startsWith("58000 the nodes that ran this job kept dying");
    assertThat(killed).hasSize(4);
    assertThat(client.lastJob("state")).isEqualTo("failed");
  }

  @Test
  void aJobThatWasUnluckyTwiceSucceedsInIsolation() {
    atEachTask(
        worker -> {
          if (killed.size() < 2) {
            killUnderTask(worker);
          }
        });
    assertThat(client.run(ONE_TASK)).isEqualTo("5050");
    assertThat(bidsForIsolation).hasValue(1);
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
    TestCluster.Node fourth;
    try (var _ = cluster.holdTasks()) {
      var _ = client.start("CREATE TABLE poison AS " + ONE_TASK);
      TestCluster.eventually(() -> count(JobState.RUNNING) == 1);
      var _ = cluster.connect().start("CREATE TABLE innocent AS " + ONE_TASK);
      TestCluster.eventually(() -> count(JobState.RUNNING) == 2);

      TestCluster.Node second = succeed(cluster.first(), TestCluster.Tap.NONE);
      TestCluster.eventually(() -> count(JobState.RUNNING) == 2);

      long innocent = jobs().getLast().id();
      AtomicInteger refusedBids = new AtomicInteger();
      TestCluster.Node third =
          succeed(
              second,
              (request, call) -> {
                if (request instanceof JobCommand.Isolate bid && bid.job() == innocent) {
                  TestCluster.eventually(
                      () -> count(JobState.RUNNING) == 1 || refusedBids.get() > 0);
                  refusedBids.incrementAndGet();
                }
                return call.get();
              });
      TestCluster.eventually(() -> refusedBids.get() > 1);
      assertThat(jobs()).map(Job::state).containsExactly(JobState.RUNNING, JobState.QUEUED);

      fourth = succeed(third, TestCluster.Tap.NONE);
    }
    TestCluster.eventually(() -> count(JobState.DONE) == 1);
    assertThat(jobs()).map(Job::state).containsExactly(JobState.QUEUED, JobState.DONE);

    try (var _ = cluster.holdTasks()) {
      cluster.skip(Suspicion.WAIT_FOR_LAST_TRY);
      TestCluster.eventually(() -> count(JobState.RUNNING) == 1);
      succeed(fourth, TestCluster.Tap.NONE);
    }
    assertThat(jobs().getFirst().failure()).contains(Suspicion.VERDICT);
  }

  /** Has a new coordinator take over from one that is declared dead. */
  private TestCluster.Node succeed(TestCluster.Node dead, TestCluster.Tap tap) {
    cluster.catalog().call(new NodeCommand.DeclareCoordinatorDead(dead.view.self()));
    TestCluster.Node heir = cluster.addCoordinator(JobOptions.DEFAULT_MAX_QUEUED);
    heir.tap = tap;
    heir.tend();
    return heir;
  }

  private List<Job> jobs() {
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
              return Observers.NONE.of(stage, task);
            });
  }

  /** The task ends as a broken connection does, and the worker is back at once. */
  private void killUnderTask(WorkerId worker) {
    killed.add(worker);
    throw new StowageException(SqlState.CONNECTION_FAILURE, "killed");
  }
}
