package io.stowage.gateway.server;

import io.stowage.coordinator.session.Session;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The open sessions, under the secret keys by which their clients may cancel from another
 * connection.
 */
final class Sessions {
  private final SecureRandom random = new SecureRandom();
  private final Map<Long, Session> byKey = new HashMap<>();
  private final int limit;

  Sessions(int limit) {
    this.limit = limit;
  }

  /** Clients take the key's upper half for a process id, so it is positive. */
  synchronized long add(Session session) {
    if (byKey.size() >= limit) {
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
    return key;
  }

  synchronized Optional<Session> find(long key) {
    return Optional.ofNullable(byKey.get(key));
  }

  synchronized void remove(long key) {
    byKey.remove(key);
  }
}
