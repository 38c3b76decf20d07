package io.stowage.bench.scheduling;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.ProcessStopper;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Option;

/**
 * Brings one kind of fault upon a local cluster's workers, again and again, until it is closed.
 * Closing waits for the fault that is under way, so every worker runs again afterwards.
 */
final class WorkerFaultLoop implements AutoCloseable {
  enum Kind {
    /** The same few workers run for only a quarter of the time. */
    SLOW,
    /** One worker after another stops for a while, as in a long garbage collection. */
    PAUSES,
    /** One after another gets SIGKILL, and is started again on its folder. */
    KILLS,
    /** One after another gets SIGTERM, and is started again once it has ended. */
    RESTARTS;

    String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The sizes of the faults. */
  static final class Options {
    @Option(names = "--slow-workers", paramLabel = "N", description = "Workers that are slowed.")
    int slowWorkers = 3;

    @Option(
        names = "--every",
        paramLabel = "SECONDS",
        description = "From one pause, kill or restart to the next. They never overlap.")
    double everySeconds = 20;

    @Option(names = "--pause", paramLabel = "SECONDS", description = "The length of a pause.")
    double pauseSeconds = 10;

    void validate(OneCoreClusterOptions cluster) {
      cluster.require(
          everySeconds > 0 && pauseSeconds > 0, "--every and --pause must be positive.");
      cluster.require(
          slowWorkers > 0 && slowWorkers <= cluster.workers,
          "--slow-workers must be from 1 to --workers.");
    }
  }

  private static final int LONGEST_STOP_SECONDS = 120;

  private final LocalClusterController controller;
  private final Options options;
  private final List<String> victims;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final AtomicInteger faults = new AtomicInteger();
  private final FutureTask<Integer> loop;
  private OneCoreCluster cluster;

  /**
   * @param limitSeconds after which the faults end by themselves, so that jobs which make no
   *     progress under them still end
   */
  WorkerFaultLoop(
      Kind kind,
      Options options,
      LocalClusterController controller,
      OneCoreCluster started,
      Random random,
      double limitSeconds)
      throws IOException {
    this.controller = controller;
    this.options = options;
    cluster = started.withCurrentProcesses(controller);
    victims =
        new ArrayList<>(
            cluster.nodes("worker").stream().map(LocalClusterController.Node::name).toList());
    Collections.shuffle(victims, random);
    loop = new FutureTask<>(() -> repeat(kind, limitSeconds));
    Thread.startVirtualThread(loop);
  }

  /** How many faults have begun. Each second of slowness counts as one. */
  int faults() {
    return faults.get();
  }

  private int repeat(Kind kind, double limitSeconds)
      throws IOException, InterruptedException, ExecutionException {
    long interval = kind == Kind.SLOW ? 0 : (long) (1e9 * options.everySeconds);
    long start = System.nanoTime();
    long next = start + interval / 2;
    while (!closed.await(next - System.nanoTime(), NANOSECONDS)) {
      long now = System.nanoTime();
      if ((now - start) / 1e9 > limitSeconds) {
        break;
      }
      next = now + interval;
      String victim = victims.get(faults.getAndIncrement() % victims.size());
      switch (kind) {
        case SLOW -> ProcessStopper.slow(pids(victims.subList(0, options.slowWorkers)), 1);
        case PAUSES -> ProcessStopper.pause(pids(List.of(victim)), options.pauseSeconds);
        case KILLS, RESTARTS -> restart(victim, kind == Kind.KILLS);
      }
    }
    return faults();
  }

  private List<Long> pids(List<String> workers) {
    return cluster.nodes("worker").stream()
        .filter(node -> workers.contains(node.name()))
        .map(LocalClusterController.Node::pid)
        .toList();
  }

  private void restart(String worker, boolean kill)
      throws IOException, InterruptedException, ExecutionException {
    ProcessHandle process =
        cluster.status().processes(node -> node.name().equals(worker)).stream()
            .findFirst()
            .orElseThrow(() -> new IOException(worker + " has ended by itself"));
    if (!(kill ? process.destroyForcibly() : process.destroy())) {
      throw new IOException(worker + " could not be signalled");
    }
    try {
      process.onExit().get(LONGEST_STOP_SECONDS, SECONDS);
    } catch (TimeoutException e) {
      throw new IOException(
          "%s had not ended after %d s".formatted(worker, LONGEST_STOP_SECONDS), e);
    }
    controller.grow(List.of());
    cluster = cluster.withCurrentProcesses(controller);
    cluster.pinWorkers(node -> node.name().equals(worker));
  }

  @Override
  public void close() throws IOException {
    closed.countDown();
    try {
      loop.get();
    } catch (ExecutionException e) {
      throw new IOException("a fault could not be made: " + e.getCause(), e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while a fault was under way");
    }
  }
}
