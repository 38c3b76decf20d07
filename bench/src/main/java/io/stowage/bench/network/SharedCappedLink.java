package io.stowage.bench.network;

import io.stowage.bench.systems.SubprocessRunner;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalDouble;

/**
 * Turns loopback into one slow link with Ethernet's packet size. All nodes and clients share it,
 * heartbeats included, so it is harsher than a real network. The process must be in a network
 * namespace of its own.
 */
public final class SharedCappedLink implements ClusterNetworkLinks {
  private final double megabits;

  public SharedCappedLink(double megabits) throws IOException {
    this.megabits = megabits;
    SubprocessRunner.shell("ip link set lo mtu 1500");
  }

  @Override
  public OptionalDouble capacity(int workers) {
    return OptionalDouble.of(ClusterNetworkLinks.bytesPerSecond(megabits));
  }

  @Override
  public Optional<Counters> counters() throws IOException {
    return Optional.of(LinuxTokenBucketFilter.counters());
  }

  @Override
  public void cap() throws IOException {
    SubprocessRunner.shell(LinuxTokenBucketFilter.add("lo", megabits));
  }

  @Override
  public void uncap() throws IOException {
    SubprocessRunner.shell(LinuxTokenBucketFilter.delete("lo"));
  }
}
