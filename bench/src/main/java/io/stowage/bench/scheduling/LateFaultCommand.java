package io.stowage.bench.scheduling;

import io.stowage.bench.network.WorkerMetricsScraper;
import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.runner.NamedFigures;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.NoNaiveFallbackAssertion;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.ThirdCopyWaiter;
import java.io.IOException;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code ./stowage bench late-fault}. One long job runs on a healthy cluster, with one slow worker,
 * while its coordinator is killed, and while a worker is killed. Every figure is a ratio to the
 * healthy run. The main one is what remained after the worse of the two kills.
 */
@Command(
    name = "late-fault",
    description =
        "Times a long job with one slow worker, and what remains of it when its coordinator or a worker is killed near its end.",
    showDefaultValues = true)
public final class LateFaultCommand implements Callable<Integer> {
  @Mixin OneCoreClusterOptions options;

  @Option(
      names = "--kill-at",
      paramLabel = "PERCENT",
      description = "Kills once the workers have sent this share of a healthy run's bytes.")
  int killAt = 85;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    options.require(killAt > 0 && killAt < 100, "--kill-at must be from 1 to 99.");
    options.require(
        options.workers > ThirdCopyWaiter.COPIES, "A kill must leave at least three workers.");
    JoinChainJob job = JoinChainJob.atScale(options.scale);
    try (TemporaryFolder scratch = options.premises.scratch();
        LocalClusterController controller = options.premises.cluster(scratch)) {
      OneCoreCluster cluster = OneCoreCluster.start(controller, options, 2);
      List<URI> survivor = List.of(cluster.urls().getLast());
      try (var _ = new NoNaiveFallbackAssertion(survivor);
          StowageSystemUnderTest admin = cluster.admin()) {
        options.progress("Loading the table");
        admin.load(job.table());
        new ThirdCopyWaiter(admin).await();
        WorkerMetricsScraper metrics = new WorkerMetricsScraper(controller.workerHttpAddresses());
        LongJobRunner runner = new LongJobRunner(cluster, admin, metrics, job, options);
        return options.report(measure(cluster, runner), runner.problems());
      }
    }
  }

  private NamedFigures measure(OneCoreCluster cluster, LongJobRunner runner)
      throws IOException, InterruptedException, SQLException {
    runner.run("Warming up", cluster.urls().reversed());
    cluster.pinWorkers();
    LongJobRunner.Run healthy = runner.run("Healthy", cluster.urls());
    double slowSeconds = Double.NaN;
    if (!cluster.cores().isEmpty()) {
      try (var _ = new BusyLoops(cluster.cores().getFirst())) {
        slowSeconds = runner.run("One slow worker", cluster.urls()).seconds();
      }
    }
    double killBytes = healthy.sentBytes() * killAt / 100;
    LongJobRunner.Run coordinatorKilled =
        runner.runAndKill(cluster.urls(), cluster.nodes("coordinator").getFirst(), killBytes);
    LongJobRunner.Run workerKilled =
        runner.runAndKill(cluster.urls().reversed(), cluster.nodes("worker").getLast(), killBytes);
    double afterCoordinator = coordinatorKilled.remainingSeconds() / healthy.seconds();
    double afterWorker = workerKilled.remainingSeconds() / healthy.seconds();
    return new NamedFigures()
        .add("remaining_ratio", Math.max(afterCoordinator, afterWorker))
        .add("cpu_ms_per_job", 1e3 * healthy.cpuSeconds())
        .add("mb_per_job", healthy.sentBytes() / 1e6)
        .add("after_coordinator", afterCoordinator)
        .add("after_worker", afterWorker)
        .add("slow_worker_ratio", slowSeconds / healthy.seconds())
        .add("healthy_s", healthy.seconds())
        .add("coordinator_detection_s", coordinatorKilled.detectionSeconds())
        .add("worker_detection_s", workerKilled.detectionSeconds());
  }
}
