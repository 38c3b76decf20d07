package io.stowage.gateway.server;

import java.time.Duration;

/**
 * What clients may take of a gateway.
 *
 * @param sessions connections that have logged in; as many sessions again may outlive their clients
 * @param handshakes those that have not; when there is one more, an old one is closed, so that idle
 *     strangers cannot keep a user or a cancellation out
 * @param memoryBytes for what all sessions together hold, beside a small allowance for each
 */
public record Limits(int sessions, int handshakes, Duration handshakeTime, long memoryBytes) {
  public static final Limits DEFAULT =
      new Limits(2000, 1000, Duration.ofSeconds(30), Runtime.getRuntime().maxMemory() / 4);
}
