package io.stowage.acceptance.simulation.machine;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * One process, from its start to its crash. It schedules its own virtual threads, and the threads
 * that they start, so that they run one at a time, each until it blocks.
 */
public final class SimulatedProcess {
  private static final Duration QUICKEST_WAKING = Duration.ofNanos(1000);
  private static final Duration SLOWEST_WAKING = Duration.ofMillis(2);
  private static final Duration LONGEST_STALL = Duration.ofSeconds(3);
  private static final double STALLS = 0.002;

  private final SimulationEventLoop simulation;
  private final String name;
  private final Optional<SimulatedDisk> disk;
  private final SimulatedNetwork network;
  private final Thread.Builder threads = VirtualThreadStepper.scheduledBy(this::wake);
  private final SequencedSet<Runnable> crashListeners = new LinkedHashSet<>();
  private long pausedUntil;
  private boolean alive = true;

  public SimulatedProcess(
      SimulationEventLoop simulation,
      SimulatedNetwork network,
      String name,
      Optional<SimulatedDisk> disk) {
    this.simulation = simulation;
    this.network = network;
    this.name = name;
    this.disk = disk;
  }

  public String name() {
    return name;
  }

  public SimulatedNetwork network() {
    return network;
  }

  public Optional<SimulatedDisk> disk() {
    return disk;
  }

  public boolean isAlive() {
    return alive;
  }

  /** Runs work on a new thread, which may block. */
  public void start(Runnable work) {
    threads.start(work);
  }

  /**
   * As {@link SimulationEventLoop#after}, but it waits while the process is paused, and dies with
   * it.
   */
  public void after(Duration delay, Runnable action) {
    simulation.after(
        delay,
        () -> {
          if (alive && pausedUntil > simulation.nanos()) {
            after(Duration.ofNanos(pausedUntil - simulation.nanos()), action);
          } else if (alive) {
            simulation.running = this;
            action.run();
            simulation.running = null;
          }
        });
  }

  public void pause(Duration time) {
    pausedUntil = Math.max(pausedUntil, simulation.nanos() + time.toNanos());
  }

  /**
   * Crashes the process. None of its threads takes another step, not even to run a {@code finally}
   * block.
   */
  public void crash() {
    alive = false;
    List.copyOf(crashListeners).forEach(Runnable::run);
    crashListeners.clear();
  }

  /** Calls the listener when the process crashes. Running the result removes the listener. */
  public Runnable watch(Runnable listener) {
    if (alive) {
      crashListeners.add(listener);
    } else {
      listener.run();
    }
    return () -> crashListeners.remove(listener);
  }

  /** Threads that are ready together run in any order, and now and then one is very slow. */
  private void wake(Runnable step) {
    if (!VirtualThreadStepper.continues(step)) {
      boolean stalls = !simulation.faultsHaveEnded() && simulation.chance(STALLS);
      after(
          simulation.between(QUICKEST_WAKING, stalls ? LONGEST_STALL : SLOWEST_WAKING),
          () -> VirtualThreadStepper.take(step));
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
