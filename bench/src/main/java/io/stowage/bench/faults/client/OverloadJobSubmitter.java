package io.stowage.bench.faults.client;

import io.stowage.bench.faults.history.TimeSpan;
import io.stowage.bench.faults.history.WriteEffect;
import io.stowage.bench.freight.FreightWorkload;
import io.stowage.bench.workload.WorkloadJob;
import java.io.IOException;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Submits freight jobs at a given rate or concurrency, whatever the replies. It uses only jobs that
 * read no other job's output.
 */
public final class OverloadJobSubmitter implements AutoCloseable {
  /**
   * More than two coordinators can queue. Further arrivals wait, and the report then shows a lower
   * arrival rate.
   */
  private static final int MOST_IN_FLIGHT = 3_000;

  private static final int JOBS_DEALT = 400;

  /** One job in so many is read back at the end. The others replace one another's outputs. */
  private static final int JOBS_PER_KEPT = 25;

  private static final int REPLACED_TABLES = 64;

  private final RecordingClientFactory clients;
  private final List<WorkloadJob> jobs;
  private final Deque<RecordingClient> idle = new ConcurrentLinkedDeque<>();
  private final AtomicLong sent = new AtomicLong();

  public OverloadJobSubmitter(RecordingClientFactory clients, FreightWorkload freight, long seed) {
    this.clients = clients;
    jobs =
        freight.jobs("flood", JOBS_DEALT, seed).stream()
            .filter(job -> job.inputs().isEmpty())
            .toList();
  }

  /** Keeps so many jobs in flight, and returns when the last has ended. */
  public TimeSpan closedLoop(int inFlight, Duration length) throws InterruptedException {
    return send(inFlight, Double.POSITIVE_INFINITY, length);
  }

  /** Sends jobs at even intervals, and returns when the last has ended. */
  public TimeSpan openLoop(double perSecond, Duration length) throws InterruptedException {
    return send(MOST_IN_FLIGHT, perSecond, length);
  }

  private TimeSpan send(int inFlight, double perSecond, Duration length)
      throws InterruptedException {
    TimeSpan span = new TimeSpan(TimeSpan.now(), TimeSpan.now() + length.toMillis());
    Semaphore room = new Semaphore(inFlight);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long arrival = 0; TimeSpan.now() < span.to(); arrival++) {
        Thread.sleep(
            Math.max(0, span.from() + (long) (arrival * 1000 / perSecond) - TimeSpan.now()));
        room.acquire();
        threads.execute(
            () -> {
              sendNext();
              room.release();
            });
      }
    }
    return span;
  }

  private void sendNext() {
    long number = sent.getAndIncrement();
    WorkloadJob job = jobs.get((int) (number % jobs.size()));
    boolean kept = number % JOBS_PER_KEPT == 0;
    String table = kept ? "kept" + number : "flood" + number % REPLACED_TABLES;
    RecordingClient client = Objects.requireNonNullElseGet(idle.poll(), clients::open);
    try {
      client.submit(
          table,
          kept ? new WriteEffect.Create(job.query(), job.ordered()) : new WriteEffect.Unread(),
          "CREATE OR REPLACE TABLE %s %s AS\n%s".formatted(table, job.layout(), job.query()));
    } catch (IOException | InterruptedException e) {
      clients.recorder().recordProblem("a client gave up: " + e);
    }
    idle.add(client);
  }

  @Override
  public void close() {
    idle.forEach(RecordingClient::close);
  }
}
