package io.stowage.bench.network;

import io.stowage.bench.systems.Commands;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalDouble;

/**
 * Turns loopback into one slow link with Ethernet's packet size. All nodes and clients share it,
 * heartbeats included, so it is harsher than a real network. The process must be in a network
 * namespace of its own.
 */
public final class SharedLink implements Links {
  private final double megabits;

  public SharedLink(double megabits) throws IOException {
    this.megabits = megabits;
    Commands.shell("ip link set lo mtu 1500");
  }

  @Override
  public OptionalDouble capacity(int workers) {
    return OptionalDouble.of(Links.bytesPerSecond(megabits));
  }

  @Override
  public Optional<Counters> counters() throws IOException {
    return Optional.of(TokenBuckets.counters());
  }

  @Override
  public void cap() throws IOException {
    Commands.shell(TokenBuckets.add("lo", megabits));
  }

  @Override
  public void uncap() throws IOException {
    Commands.shell(TokenBuckets.delete("lo"));
  }
}
