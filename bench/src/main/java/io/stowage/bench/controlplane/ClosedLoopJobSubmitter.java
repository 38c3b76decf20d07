package io.stowage.bench.controlplane;

import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.WorkloadJob;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Runs clients that each submit their next job as soon as the previous one is published. */
final class ClosedLoopJobSubmitter {
  /** Makes a client's n-th job. */
  interface JobFactory {
    WorkloadJob of(int client, int n);
  }

  private ClosedLoopJobSubmitter() {}

  /** The milliseconds of each job that was published within the time. Any failure is thrown. */
  static List<Double> run(SystemUnderTest system, int clients, Duration time, JobFactory jobs)
      throws IOException, InterruptedException {
    long end = System.nanoTime() + time.toNanos();
    try (ExecutorService threads = Executors.newFixedThreadPool(clients)) {
      List<Future<List<Double>>> running =
          IntStream.range(0, clients)
              .mapToObj(client -> threads.submit(() -> send(system, client, end, jobs)))
              .toList();
      List<Double> times = new ArrayList<>();
      for (Future<List<Double>> client : running) {
        times.addAll(client.get());
      }
      return times;
    } catch (ExecutionException e) {
      throw new IOException("a job failed: " + e.getCause(), e);
    }
  }

  static WorkloadJob job(String table, String layout, String query) {
    return new WorkloadJob(table, table, "", layout, query, false, List.of());
  }

  private static List<Double> send(SystemUnderTest system, int client, long end, JobFactory jobs)
      throws SQLException {
    List<Double> times = new ArrayList<>();
    for (long start = System.nanoTime(); ; ) {
      system.run(jobs.of(client, times.size()));
      long now = System.nanoTime();
      if (now - end > 0) {
        return times;
      }
      times.add((now - start) / 1e6);
      start = now;
    }
  }
}
