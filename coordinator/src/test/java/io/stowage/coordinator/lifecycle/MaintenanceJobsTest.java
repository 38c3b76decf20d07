package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.job.JobState;
import io.stowage.coordinator.admission.AdmissionCapacity;
import io.stowage.coordinator.maintenance.MaintenanceJob;
import io.stowage.coordinator.maintenance.MaintenanceJobGenerator;
import io.stowage.coordinator.maintenance.MaintenanceRunner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Background jobs of the user {@code system}, with a planner that asks for what the test says. */
class MaintenanceJobsTest extends InMemoryClusterTestBase {
  private static final MaintenanceJobGenerator SPLIT_T =
      () -> List.of(MaintenanceJob.alterTable("t", "SPLIT PARTITION 0"));

  private Duration now = Duration.ZERO;

  @Test
  void onlyTheLongestServingCoordinatorRunsThemAndTheyAreRecorded() {
    makeT("PARTITIONED BY HASH (k) PARTITIONS 4");

    var _ = runner(cluster.addCoordinator(1)).step(SPLIT_T);
    assertThat(systemJobs()).isZero();

    var _ = runner(cluster.first()).step(SPLIT_T);
    assertThat(
            cluster.first().connect("bob").lastJob("user_name, state, target, replica_bytes > 0"))
        .isEqualTo("system|done|t|t");
    assertThat(client.run("SELECT owner, partitions FROM system.tables")).isEqualTo("ann|5");
  }

  @Test
  void theyNeitherWaitInAFullQueueNorTakeAUsersTurn() {
    makeT("PARTITIONED BY HASH (k) PARTITIONS 4");
    client.run("CREATE TABLE empty (k INT) PARTITIONED BY HASH (k)");
    int capacity = AdmissionCapacity.of(cluster.first().view.topology()).jobs();
    List<CompletableFuture<?>> all = new ArrayList<>();
    Runnable maintain =
        () -> {
          var _ = runner(cluster.first()).step(SPLIT_T);
        };
    try (var _ = cluster.holdTasks()) {
      all.add(CompletableFuture.runAsync(maintain, Thread::startVirtualThread));
      InMemoryTestCluster.eventually(() -> count(JobState.RUNNING) == 1);
      for (int i = 0; i <= capacity; i++) {
        all.add(cluster.connect().start("SELECT count(*) FROM generate_series(1, 9)"));
      }
      InMemoryTestCluster.eventually(
          () -> count(JobState.RUNNING) == capacity + 1 && count(JobState.QUEUED) == 1);

      var _ =
          runner(cluster.first())
              .step(() -> List.of(MaintenanceJob.alterTable("empty", "SPLIT PARTITION 0")));
      maintain.run();
      assertThat(systemJobs()).as("one at a time on a table").isEqualTo(2);
      assertThat(count(JobState.QUEUED)).isEqualTo(1);
    }
    all.forEach(CompletableFuture::join);
  }

  @Test
  void aJobThatFailsIsRetriedEverMoreRarely() {
    MaintenanceRunner runner = runner(cluster.first());
    for (; now.toSeconds() < 60; now = now.plusSeconds(1)) {
      var _ = runner.step(SPLIT_T);
    }

    assertThat(systemJobs()).as("at 0, 5, 15 and 35 s").isEqualTo(4);
  }

  private MaintenanceRunner runner(InMemoryTestCluster.TestCoordinator coordinator) {
    return new MaintenanceRunner(coordinator, coordinator.view, coordinator.jobs, () -> now);
  }

  private long systemJobs() {
    return cluster
        .catalog()
        .allJobs()
        .filter(job -> job.submission().user().equals("system"))
        .count();
  }

  private long count(JobState state) {
    return cluster.catalog().allJobs().filter(job -> job.state() == state).count();
  }
}
