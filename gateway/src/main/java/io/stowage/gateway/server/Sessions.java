package io.stowage.gateway.server;

import io.stowage.coordinator.session.Session;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The open sessions, under the secret keys by which their clients may cancel from another
 * connection.
 *
 * <p>A job with a key keeps its session after its client has gone. Those sessions have a limit of
 * their own, or a queue full of them would keep out the very clients that come to send them again.
 */
final class Sessions {
  private final SecureRandom random = new SecureRandom();
  private final Map<Long, Session> byKey = new HashMap<>();
  private final Set<Long> connected = new HashSet<>();
  private final int limit;

  Sessions(int limit) {
    this.limit = limit;
  }

  /** Clients take the key's upper half for a process id, so it is positive. */
  synchronized long add(Session session) {
    if (connected.size() >= limit || byKey.size() - connected.size() >= limit) {
      // Not PostgreSQL's 53300, which would tell a client that resends a job that it had failed.
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW,
          "this coordinator has its most connections, %d; close some, or use another coordinator"
              .formatted(limit));
    }
    long key;
    do {
      key = random.nextLong(1L << 32, Long.MAX_VALUE);
    } while (byKey.putIfAbsent(key, session) != null);
    connected.add(key);
    return key;
  }

  synchronized Optional<Session> find(long key) {
    return Optional.ofNullable(byKey.get(key));
  }

  /** Tells a session that its client has gone, which may block. */
  void disconnect(long key) {
    synchronized (this) {
      connected.remove(key);
    }
    find(key).ifPresent(Session::close);
  }

  synchronized void remove(long key) {
    connected.remove(key);
    byKey.remove(key);
  }
}
