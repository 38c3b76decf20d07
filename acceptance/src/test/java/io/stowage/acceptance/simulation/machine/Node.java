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
public final class Node {
  private static final Duration QUICKEST_WAKING = Duration.ofNanos(1000);
  private static final Duration SLOWEST_WAKING = Duration.ofMillis(2);
  private static final Duration LONGEST_STALL = Duration.ofSeconds(3);
  private static final double STALLS = 0.002;

  private final World world;
  private final String name;
  private final Optional<Disk> disk;
  private final Network network;
  private final Thread.Builder threads = Steps.scheduledBy(this::wake);
  private final SequencedSet<Runnable> mourners = new LinkedHashSet<>();
  private long pausedUntil;
  private boolean alive = true;

  public Node(World world, Network network, String name, Optional<Disk> disk) {
    this.world = world;
    this.network = network;
    this.name = name;
    this.disk = disk;
  }

  public String name() {
    return name;
  }

  public Network network() {
    return network;
  }

  public Optional<Disk> disk() {
    return disk;
  }

  public boolean isAlive() {
    return alive;
  }

  /** Runs work on a new thread, which may block. */
  public void start(Runnable work) {
    threads.start(work);
  }

  /** As {@link World#after}, but it waits while the process is paused, and dies with it. */
  public void after(Duration delay, Runnable action) {
    world.after(
        delay,
        () -> {
          if (alive && pausedUntil > world.nanos()) {
            after(Duration.ofNanos(pausedUntil - world.nanos()), action);
          } else if (alive) {
            world.running = this;
            action.run();
            world.running = null;
          }
        });
  }

  public void pause(Duration time) {
    pausedUntil = Math.max(pausedUntil, world.nanos() + time.toNanos());
  }

  /**
   * Crashes the process. None of its threads takes another step, not even to run a {@code finally}
   * block.
   */
  public void crash() {
    alive = false;
    List.copyOf(mourners).forEach(Runnable::run);
    mourners.clear();
  }

  /** Calls the listener when the process crashes. Running the result removes the listener. */
  public Runnable watch(Runnable mourner) {
    if (alive) {
      mourners.add(mourner);
    } else {
      mourner.run();
    }
    return () -> mourners.remove(mourner);
  }

  /** Threads that are ready together run in any order, and now and then one is very slow. */
  private void wake(Runnable step) {
    if (!Steps.continues(step)) {
      boolean stalls = !world.isCalm() && world.chance(STALLS);
      after(
          world.between(QUICKEST_WAKING, stalls ? LONGEST_STALL : SLOWEST_WAKING),
          () -> Steps.take(step));
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
