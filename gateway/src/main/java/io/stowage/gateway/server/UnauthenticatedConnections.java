package io.stowage.gateway.server;

import java.net.InetAddress;
import java.time.Duration;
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
public final class UnauthenticatedConnections {
  private record Waiting(InetAddress host, CompletableFuture<Boolean> evicted) {}

  private final int limit;
  private final Duration timeLimit;
  private final Map<Object, Waiting> waiting = new LinkedHashMap<>();
  private final Map<InetAddress, Integer> countByHost = new HashMap<>();

  public UnauthenticatedConnections(int limit, Duration timeLimit) {
    this.limit = limit;
    this.timeLimit = timeLimit;
  }

  /**
   * Adds a socket, which is closed unless {@link #release} is called for it within the time limit.
   */
  public synchronized void add(Object socket, InetAddress host, Runnable close) {
    if (waiting.size() >= limit) {
      InetAddress busiest =
          Collections.max(countByHost.entrySet(), Map.Entry.comparingByValue()).getKey();
      Object oldest =
          waiting.entrySet().stream()
              .filter(other -> other.getValue().host().equals(busiest))
              .findFirst()
              .orElseThrow()
              .getKey();
      remove(oldest, true);
    }
    CompletableFuture<Boolean> evicted = new CompletableFuture<>();
    var _ =
        evicted
            .completeOnTimeout(true, timeLimit.toMillis(), TimeUnit.MILLISECONDS)
            .thenAccept(
                late -> {
                  if (late) {
                    close.run();
                  }
                });
    waiting.put(socket, new Waiting(host, evicted));
    countByHost.merge(host, 1, Integer::sum);
  }

  public synchronized void release(Object socket) {
    remove(socket, false);
  }

  private void remove(Object socket, boolean evict) {
    Waiting removed = waiting.remove(socket);
    if (removed != null) {
      countByHost.computeIfPresent(removed.host(), (_, count) -> count == 1 ? null : count - 1);
      removed.evicted().complete(evict);
    }
  }
}
