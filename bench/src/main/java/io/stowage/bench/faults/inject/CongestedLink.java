package io.stowage.bench.faults.inject;

import io.stowage.bench.network.SharedCappedLink;
import java.io.IOException;

/**
 * Makes a sandbox's loopback slow, and fills it with other traffic, until this is closed. Every
 * node and client is affected.
 */
public final class CongestedLink implements AutoCloseable {
  private static final double MEGABITS = 10;
  private static final int COMPETING_STREAMS = 32;

  private final SharedCappedLink link = new SharedCappedLink(MEGABITS);
  private final CompetingTcpTraffic traffic;

  public CongestedLink() throws IOException {
    link.cap();
    traffic = new CompetingTcpTraffic(COMPETING_STREAMS);
  }

  /** Evidence that the link has been congested so far, or the empty string if there is none. */
  public String observed() throws IOException {
    Long dropped = link.counters().orElseThrow().droppedPackets();
    return dropped != null && dropped > 0 ? dropped + " packets overflowed the link's queue" : "";
  }

  @Override
  public void close() throws IOException {
    traffic.close();
    link.uncap();
  }
}
