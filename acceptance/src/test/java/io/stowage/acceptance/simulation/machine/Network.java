package io.stowage.acceptance.simulation.machine;

import io.stowage.protocol.rpc.Switchboard;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Links that lose, delay, repeat and reorder messages, or fail in one direction for a while. */
public final class Network {
  private static final Duration FASTEST = Duration.ofNanos(50_000);
  private static final Duration SLOWEST = Duration.ofMillis(5);
  private static final Duration LATE = Duration.ofMillis(100);
  private static final Duration LATEST = Duration.ofSeconds(30);

  /** A process that listens, and what it answers. */
  public record Listener(Node node, Switchboard services) {}

  private record Link(String from, String to) {}

  private final World world;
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
  public Network(World world) {
    this.world = world;
    List<Double> rates = List.of(0.0, 0.001, 0.005, 0.02);
    lossRate = world.anyOf(rates);
    lateRate = world.anyOf(rates);
    repeatRate = 5 * world.anyOf(rates);
    slowest = SLOWEST.multipliedBy(world.anyOf(List.of(1, 20, 100)));
  }

  public void listen(Listener listener) {
    listeners.put(listener.node().name(), listener);
  }

  public Optional<Listener> listener(String name) {
    return Optional.ofNullable(listeners.get(name)).filter(found -> found.node().isAlive());
  }

  /** What is sent meanwhile is lost, or arrives when the link is back. */
  public void cut(String from, String to, Duration time) {
    cutUntil.merge(new Link(from, to), world.nanos() + time.toNanos(), Math::max);
  }

  /** Whether a connection could be opened now. A process that is paused still accepts one. */
  public boolean connects(String from, String to) {
    return listener(to).isPresent()
        && Stream.of(new Link(from, to), new Link(to, from))
            .allMatch(link -> cutUntil.getOrDefault(link, 0L) <= world.nanos());
  }

  /**
   * Sends a message, which may be lost, delayed or duplicated. Returns whether it will be delivered
   * at least once.
   */
  public boolean send(String from, String to, Runnable delivery) {
    Duration delay = world.between(FASTEST, world.isCalm() ? SLOWEST : slowest);
    if (!world.isCalm() && !from.equals(to)) {
      long cut = cutUntil.getOrDefault(new Link(from, to), 0L) - world.nanos();
      if (happens(cut > 0 ? 0.5 : lossRate, "message lost")) {
        return false;
      }
      delay = delay.plusNanos(Math.max(0, cut));
      if (happens(lateRate, "message late")) {
        delay = delay.plus(world.between(LATE, LATEST));
      }
      if (happens(repeatRate, "message repeated")) {
        world.after(delay.plus(world.between(SLOWEST, LATEST)), delivery);
      }
    }
    world.after(delay, delivery);
    return true;
  }

  private boolean happens(double rate, String fault) {
    boolean happens = world.chance(rate);
    if (happens) {
      world.count(fault);
    }
    return happens;
  }
}
