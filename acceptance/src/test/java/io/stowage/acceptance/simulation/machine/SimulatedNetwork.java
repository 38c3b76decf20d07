package io.stowage.acceptance.simulation.machine;

import io.stowage.protocol.rpc.RpcDispatcher;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Links that lose, delay, repeat and reorder messages, or fail in one direction for a while. */
public final class SimulatedNetwork {
  private static final Duration FASTEST = Duration.ofNanos(50_000);
  private static final Duration SLOWEST = Duration.ofMillis(5);
  private static final Duration LATE = Duration.ofMillis(100);
  private static final Duration LATEST = Duration.ofSeconds(30);

  /** A process that listens, and what it answers. */
  public record Listener(SimulatedProcess node, RpcDispatcher services) {}

  private record Link(String from, String to) {}

  private final SimulationEventLoop simulation;
  private final Map<String, Listener> listeners = new HashMap<>();
  private final Map<Link, Long> cutUntil = new HashMap<>();
  private final double lossRate;
  private final double lateRate;
  private final double repeatRate;

  /**
   * The longest usual delay. On slow links, jobs last long enough to race each other and to be hit
   * by faults.
   */
  private final Duration slowest;

  /**
   * Each run draws its own fault rates, because frequent faults of one kind can hide the bugs that
   * others would expose.
   */
  public SimulatedNetwork(SimulationEventLoop simulation) {
    this.simulation = simulation;
    List<Double> rates = List.of(0.0, 0.001, 0.005, 0.02);
    lossRate = simulation.anyOf(rates);
    lateRate = simulation.anyOf(rates);
    repeatRate = 5 * simulation.anyOf(rates);
    slowest = SLOWEST.multipliedBy(simulation.anyOf(List.of(1, 20, 100)));
  }

  public void listen(Listener listener) {
    listeners.put(listener.node().name(), listener);
  }

  public Optional<Listener> listener(String name) {
    return Optional.ofNullable(listeners.get(name)).filter(found -> found.node().isAlive());
  }

  /** What is sent meanwhile is lost, or arrives when the link is back. */
  public void cut(String from, String to, Duration time) {
    cutUntil.merge(new Link(from, to), simulation.nanos() + time.toNanos(), Math::max);
  }

  /** Whether a connection could be opened now. A process that is paused still accepts one. */
  public boolean connects(String from, String to) {
    return listener(to).isPresent() && isWhole(from, to);
  }

  /** Whether a connection would be refused now, because the process has ended. */
  public boolean refuses(String from, String to) {
    return listener(to).isEmpty() && isWhole(from, to);
  }

  private boolean isWhole(String from, String to) {
    return Stream.of(new Link(from, to), new Link(to, from))
        .allMatch(link -> cutUntil.getOrDefault(link, 0L) <= simulation.nanos());
  }

  /**
   * Sends a message, which may be lost, delayed or duplicated. Returns whether it will be delivered
   * at least once.
   */
  public boolean send(String from, String to, Runnable delivery) {
    Duration delay = simulation.between(FASTEST, simulation.faultsHaveEnded() ? SLOWEST : slowest);
    if (!simulation.faultsHaveEnded() && !from.equals(to)) {
      long cut = cutUntil.getOrDefault(new Link(from, to), 0L) - simulation.nanos();
      if (happens(cut > 0 ? 0.5 : lossRate, "message lost")) {
        return false;
      }
      delay = delay.plusNanos(Math.max(0, cut));
      if (happens(lateRate, "message late")) {
        delay = delay.plus(simulation.between(LATE, LATEST));
      }
      if (happens(repeatRate, "message repeated")) {
        simulation.after(delay.plus(simulation.between(SLOWEST, LATEST)), delivery);
      }
    }
    simulation.after(delay, delivery);
    return true;
  }

  private boolean happens(double rate, String fault) {
    boolean happens = simulation.chance(rate);
    if (happens) {
      simulation.count(fault);
    }
    return happens;
  }
}
