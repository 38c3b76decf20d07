package io.stowage.acceptance.simulation.machine;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The simulation's clock, random numbers and event queue. Everything that happens, including every
 * step of every thread, is an event in this one queue, so a seed determines the whole run.
 */
public final class SimulationEventLoop {
  private static final Instant ORIGIN = Instant.parse("2030-01-01T00:00:00Z");
  private static @Nullable SimulationEventLoop current;

  private record Event(long at, long order, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
  private final Thread driver = Thread.currentThread();
  private final SplittableRandom random;
  private final boolean verbose;
  private final SortedMap<String, Long> counts = new TreeMap<>();
  private long now;
  private long scheduled;
  private long trace;
  private boolean faultsEnded;
  private volatile @Nullable AssertionError violation;
  @Nullable SimulatedProcess running;

  private SimulationEventLoop(long seed, boolean verbose) {
    this.random = new SplittableRandom(seed);
    this.verbose = verbose;
  }

  /**
   * Starts a new simulation, which the calling thread drives. The threads of the previous one never
   * run again.
   */
  public static SimulationEventLoop begin(long seed, boolean verbose) {
    current = new SimulationEventLoop(seed, verbose);
    return current;
  }

  public static SimulationEventLoop current() {
    return Objects.requireNonNull(current);
  }

  /** The node whose thread is calling. */
  public SimulatedProcess running() {
    return Objects.requireNonNull(running, "this is not a simulated thread");
  }

  public long nanos() {
    return now;
  }

  public Instant instant() {
    return ORIGIN.plusNanos(now);
  }

  public RandomGenerator random() {
    return random;
  }

  public boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  public <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /**
   * Returns a random duration with a log-uniform distribution, so that short and long ones are both
   * common.
   */
  public Duration between(Duration least, Duration most) {
    double ratio = (double) most.toNanos() / least.toNanos();
    return Duration.ofNanos((long) (least.toNanos() * StrictMath.pow(ratio, random.nextDouble())));
  }

  /** Ends the faults. From now on no message is lost, delayed or duplicated. */
  public void endFaults() {
    faultsEnded = true;
    note(() -> "the faults end");
  }

  public boolean faultsHaveEnded() {
    return faultsEnded;
  }

  /** The action runs between the steps of threads, and must not block. */
  public void after(Duration delay, Runnable action) {
    Thread caller = Thread.currentThread();
    if (caller.isVirtual() || caller.equals(driver)) {
      events.add(new Event(now + Math.max(0, delay.toNanos()), scheduled++, action));
    } else {
      fail(new AssertionError("the real thread " + caller.getName() + " woke a simulated one"));
    }
  }

  /** Runs until the condition holds, and tells whether it did within the limit. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    for (long end = now + limit.toNanos(); !condition.getAsBoolean(); ) {
      if (events.isEmpty() || events.element().at() > end) {
        now = end;
        return false;
      }
      Event next = events.remove();
      now = next.at();
      record(now);
      next.action().run();
      if (violation != null) {
        throw violation;
      }
    }
    return true;
  }

  public void runFor(Duration time) {
    runUntil(() -> false, time);
  }

  /**
   * Fails the run after the current step. It does not throw, because production code might swallow
   * the exception.
   */
  public void fail(AssertionError broken) {
    if (violation == null) {
      violation = broken;
    }
  }

  public void check(boolean promise, String otherwise, Object subject) {
    if (!promise) {
      fail(new AssertionError(otherwise + ": " + subject));
    }
  }

  /** Adds to the trace, which is a hash of the time of every event and of every message. */
  public void record(long fact) {
    trace = Long.rotateLeft(trace ^ fact, 23) * 0x9E3779B97F4A7C15L;
  }

  public long trace() {
    return trace;
  }

  public void note(Supplier<String> line) {
    if (verbose) {
      System.out.printf("%10.6f %-9s %s%n", now / 1e9, running == null ? "" : running, line.get());
    }
  }

  /** Counts a fault or an outcome, so that a test can tell that each kind occurs. */
  public void count(String what) {
    counts.merge(what, 1L, Long::sum);
  }

  public SortedMap<String, Long> counts() {
    return counts;
  }
}
