package io.stowage.bench.network;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/** The network under a cluster, as far as the benchmark can control and observe it. */
public interface ClusterNetworkLinks {
  /** The kernel's counters. Their bytes include protocol overhead and control messages. */
  record Counters(long bytes, @Nullable Long packets, @Nullable Long droppedPackets) {
    public Counters minus(Counters earlier) {
      return new Counters(
          bytes - earlier.bytes,
          difference(packets, earlier.packets),
          difference(droppedPackets, earlier.droppedPackets));
    }

    private static @Nullable Long difference(@Nullable Long now, @Nullable Long earlier) {
      return now == null || earlier == null ? null : now - earlier;
    }
  }

  /** The bytes a second that all the links can carry together, if that is known. */
  OptionalDouble capacity(int workers);

  /** The counters so far, or empty if they cannot be read. */
  Optional<Counters> counters() throws IOException;

  /** Limits the links to their capacity, if that is for the benchmark to do. */
  default void cap() throws IOException {}

  default void uncap() throws IOException {}

  static double bytesPerSecond(double megabits) {
    return megabits * 1e6 / Byte.SIZE;
  }
}
