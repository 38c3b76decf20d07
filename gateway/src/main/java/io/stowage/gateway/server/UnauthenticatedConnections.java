package io.stowage.gateway.server;

import java.net.InetAddress;
import java.net.Socket;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The connections that have not logged in yet. When there are too many, the oldest connection of
 * the host that has the most is closed. So an attacker on one machine cannot lock out a client on
 * another, however fast it connects.
 */
final class UnauthenticatedConnections {
  private final ConnectionLimits limits;
  private final Map<Socket, CompletableFuture<Boolean>> waiting = new LinkedHashMap<>();
  private final Map<InetAddress, Integer> countByHost = new HashMap<>();

  UnauthenticatedConnections(ConnectionLimits limits) {
    this.limits = limits;
  }

  /**
   * Adds a socket, which is closed unless {@link #release} is called for it within the time limit.
   */
  synchronized void add(Socket socket, Runnable close) {
    if (waiting.size() >= limits.handshakes()) {
      InetAddress busiest =
          Collections.max(countByHost.entrySet(), Map.Entry.comparingByValue()).getKey();
      Socket oldest =
          waiting.keySet().stream()
              .filter(other -> other.getInetAddress().equals(busiest))
              .findFirst()
              .orElseThrow();
      remove(oldest, true);
    }
    CompletableFuture<Boolean> evicted = new CompletableFuture<>();
    var _ =
        evicted
            .completeOnTimeout(true, limits.handshakeTime().toMillis(), TimeUnit.MILLISECONDS)
            .thenAccept(
                late -> {
                  if (late) {
                    close.run();
                  }
                });
    waiting.put(socket, evicted);
    countByHost.merge(socket.getInetAddress(), 1, Integer::sum);
  }

  synchronized void release(Socket socket) {
    remove(socket, false);
  }

  private void remove(Socket socket, boolean evict) {
    CompletableFuture<Boolean> evicted = waiting.remove(socket);
    if (evicted != null) {
      countByHost.computeIfPresent(
          socket.getInetAddress(), (_, count) -> count == 1 ? null : count - 1);
      evicted.complete(evict);
    }
  }
}
