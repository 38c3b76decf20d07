package io.stowage.bench.scheduling;

import io.stowage.bench.network.WorkerMetricsScraper;
import io.stowage.bench.runner.NamedFigures;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.ProcessCpuTime;
import io.stowage.bench.systems.StowageSystemUnderTest;
import java.io.IOException;
import java.net.URI;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Runs a {@link JoinChainJob} under a key, may kill a node under it, and checks its output. */
final class LongJobRunner {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int SMALLEST_MODULUS = 1000;

  /**
   * What one run cost. It ends when the output is published: that is one row, and after a worker's
   * death the copies that are missing are those of the input, which repair makes.
   *
   * @param cpuSeconds of the nodes that were not killed
   * @param remainingSeconds from the kill to the end, without {@code detectionSeconds}. Both are 0
   *     if there was no kill.
   */
  record Run(
      double seconds,
      double cpuSeconds,
      double sentBytes,
      double remainingSeconds,
      double detectionSeconds) {}

  private final OneCoreCluster cluster;
  private final StowageSystemUnderTest admin;
  private final WorkerMetricsScraper metrics;
  private final JoinChainJob job;
  private final OneCoreClusterOptions options;
  private final List<String> problems = new ArrayList<>();
  private long modulus;

  LongJobRunner(
      OneCoreCluster cluster,
      StowageSystemUnderTest admin,
      WorkerMetricsScraper metrics,
      JoinChainJob job,
      OneCoreClusterOptions options) {
    this.cluster = cluster;
    this.admin = admin;
    this.metrics = metrics;
    this.job = job;
    this.options = options;
    modulus = new Random(options.seed).nextLong(SMALLEST_MODULUS, 2L * SMALLEST_MODULUS);
  }

  /** Sends the job to the first of the {@code coordinators}. */
  Run run(String title, List<URI> coordinators)
      throws SQLException, IOException, InterruptedException {
    return run(title, coordinators, Optional.empty(), Double.POSITIVE_INFINITY);
  }

  /** Kills the {@code victim} once the workers have sent so many bytes for the job. */
  Run runAndKill(List<URI> coordinators, LocalClusterController.Node victim, double atBytes)
      throws SQLException, IOException, InterruptedException {
    return run(victim.name() + " killed", coordinators, Optional.of(victim), atBytes);
  }

  /** A line for each wrong answer so far. */
  List<String> problems() {
    return List.copyOf(problems);
  }

  private Run run(
      String title,
      List<URI> coordinators,
      Optional<LocalClusterController.Node> victim,
      double atBytes)
      throws SQLException, IOException, InterruptedException {
    CheckedQuery query = job.query(modulus++);
    try (StowageSystemUnderTest client = new StowageSystemUnderTest(coordinators, "aware")) {
      List<ProcessHandle> spared =
          cluster.status().processes(node -> !victim.equals(Optional.of(node)));
      double cpuBefore = ProcessCpuTime.seconds(spared);
      double bytesBefore = sentBytes();
      long start = System.nanoTime();
      Future<Long> published = submit(client, query);
      // Runs without a kill are watched too, so that all bear the same cost.
      while (!published.isDone() && sentBytes() - bytesBefore < atBytes) {
        Thread.sleep(POLL_INTERVAL);
      }
      if (victim.isPresent() && published.isDone()) {
        await(published);
        throw new IOException("the job ended before the kill; use a larger --scale");
      }
      LateKill kill =
          victim.isEmpty() ? null : LateKill.of(victim.get(), cluster, admin, published::isDone);
      long end = await(published);
      double cpuSeconds = ProcessCpuTime.seconds(spared) - cpuBefore;
      double bytes = sentBytes() - bytesBefore;
      Run run =
          kill == null
              ? new Run((end - start) / 1e9, cpuSeconds, bytes, 0, 0)
              : new Run(
                  (end - start) / 1e9,
                  cpuSeconds,
                  bytes,
                  (end - kill.nanos()) / 1e9 - kill.detectionSeconds(),
                  kill.detectionSeconds());
      query.problem(client.query("SELECT * FROM " + JoinChainJob.OUTPUT)).ifPresent(problems::add);
      options.progress(title + ": " + figures(run));
      return run;
    }
  }

  /** The result is the time of the publication, by {@link System#nanoTime}. */
  private static Future<Long> submit(StowageSystemUnderTest client, CheckedQuery query) {
    FutureTask<Long> published =
        new FutureTask<>(
            () -> {
              client.submit(
                  "CREATE OR REPLACE TABLE %s AS %s".formatted(JoinChainJob.OUTPUT, query.sql()));
              return System.nanoTime();
            });
    Thread.startVirtualThread(published);
    return published;
  }

  private static long await(Future<Long> published) throws IOException, InterruptedException {
    try {
      return published.get();
    } catch (ExecutionException e) {
      throw new IOException("the job failed: " + e.getCause(), e);
    }
  }

  private double sentBytes() {
    return metrics.sentBytes().orElseThrow();
  }

  private static NamedFigures figures(Run run) {
    return new NamedFigures()
        .add("seconds", run.seconds())
        .add("cpu_s", run.cpuSeconds())
        .add("sent_mb", run.sentBytes() / 1e6)
        .add("remaining_s", run.remainingSeconds())
        .add("detection_s", run.detectionSeconds());
  }
}
