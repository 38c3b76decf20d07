package io.stowage.gateway.server;

import java.time.Duration;

/**
 * The limits on what clients can use of a gateway.
 *
 * @param sessions the most authenticated connections. The same number of sessions may keep running
 *     a job after their clients have disconnected.
 * @param handshakes the most connections that have not authenticated yet. One more closes an old
 *     one, so that idle connections cannot block a login or a cancellation.
 * @param memoryBytes the memory that all sessions share, beyond a small allowance for each
 */
public record ConnectionLimits(
    int sessions, int handshakes, Duration handshakeTime, long memoryBytes) {
  public static final ConnectionLimits DEFAULT =
      new ConnectionLimits(
          2000, 1000, Duration.ofSeconds(30), Runtime.getRuntime().maxMemory() / 4);
}
