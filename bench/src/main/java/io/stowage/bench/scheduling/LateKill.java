package io.stowage.bench.scheduling;

import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.ProcessCpuTime;
import io.stowage.bench.systems.StowageSystemUnderTest;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * The death of a node in the middle of a job.
 *
 * <p>The time that the cluster needs to notice the death is not the scheduler's, and is left out of
 * the ratio. But work may go on, or begin again, before the death is declared. So detection is only
 * that part of the wait in which every surviving worker was idle.
 *
 * @param nanos when the node was killed, by {@link System#nanoTime}
 */
record LateKill(long nanos, double detectionSeconds) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A worker is idle while it uses less than this share of its core. */
  private static final double IDLE_SHARE = 0.25;

  /** Kills the node now, and returns when it is declared down or the job has ended. */
  static LateKill of(
      LocalClusterController.Node victim,
      OneCoreCluster cluster,
      StowageSystemUnderTest admin,
      BooleanSupplier jobEnded)
      throws SQLException, InterruptedException {
    List<ProcessHandle> killed = cluster.status().processes(victim::equals);
    List<ProcessHandle> survivors =
        cluster.status().processes(node -> node.role().equals("worker") && !node.equals(victim));
    killed.forEach(ProcessHandle::destroyForcibly);
    long nanos = System.nanoTime();
    String isUp =
        "SELECT count(*) FROM system.nodes WHERE state = 'up' AND name = '%s'"
            .formatted(victim.name());
    double idleSeconds = 0;
    Sample before = Sample.of(survivors);
    while (admin.number(isUp) > 0) {
      Thread.sleep(POLL_INTERVAL);
      Sample now = Sample.of(survivors);
      if (jobEnded.getAsBoolean()) {
        break;
      }
      idleSeconds += now.idleSecondsSince(before);
      before = now;
    }
    return new LateKill(nanos, idleSeconds);
  }

  private record Sample(long nanos, List<Double> cpuSeconds) {
    static Sample of(List<ProcessHandle> workers) {
      return new Sample(
          System.nanoTime(),
          workers.stream().map(worker -> ProcessCpuTime.seconds(List.of(worker))).toList());
    }

    /** The time between the samples if every worker was idle, and otherwise 0. */
    double idleSecondsSince(Sample earlier) {
      double seconds = (nanos - earlier.nanos) / 1e9;
      boolean allIdle =
          IntStream.range(0, cpuSeconds.size())
              .allMatch(i -> cpuSeconds.get(i) - earlier.cpuSeconds.get(i) < IDLE_SHARE * seconds);
      return allIdle ? seconds : 0;
    }
  }
}
