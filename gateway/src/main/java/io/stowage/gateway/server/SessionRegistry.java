package io.stowage.gateway.server;

import com.google.common.collect.Maps;
import io.stowage.coordinator.session.ClientSession;
import io.stowage.model.access.LoginAccount;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.pgcatalog.SessionDirectory;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The open sessions, by the secret keys with which their clients can cancel a statement from
 * another connection.
 *
 * <p>A job with a job key keeps its session alive after the client has disconnected. Those sessions
 * have a separate limit, or a queue full of them would lock out the very clients that reconnect to
 * ask for their outcome. Both limits also apply to each user, and the last 1% of the sessions is
 * reserved for superusers.
 */
public final class SessionRegistry {
  private final SecureRandom random = new SecureRandom();
  private final NavigableMap<Long, ClientSession> byKey = new TreeMap<>();
  private final NavigableMap<Long, Runnable> terminators = new TreeMap<>();
  private final Group connected = new Group();
  private final Group disconnected = new Group();
  private final int limit;

  /** Sessions by their keys, counted by user. */
  private static final class Group {
    private final Map<Long, String> users = new HashMap<>();
    private final Map<String, Integer> counts = new HashMap<>();

    void add(long key, String user) {
      users.put(key, user);
      counts.merge(user, 1, Integer::sum);
    }

    Optional<String> remove(long key) {
      Optional<String> user = Optional.ofNullable(users.remove(key));
      user.ifPresent(
          name -> counts.computeIfPresent(name, (_, count) -> count == 1 ? null : count - 1));
      return user;
    }

    /**
     * Refuses a session beyond the limits. The error is not PostgreSQL's 53300, which would tell a
     * client that resends a job that the job had failed.
     */
    void requireRoom(LoginAccount account, int limit) {
      String user = account.user().name();
      int most = account.superuser() ? limit : limit - limit / 100;
      if (users.size() >= most) {
        throw new StowageException(
            SqlState.CANNOT_CONNECT_NOW,
            "this coordinator has its most connections, %d; close some, or use another coordinator"
                .formatted(most));
      }
      if (!account.superuser() && counts.getOrDefault(user, 0) >= account.maxSessions()) {
        throw new StowageException(
            SqlState.CANNOT_CONNECT_NOW,
            "user \"%s\" has the %d sessions that max_sessions allows at this coordinator; close some"
                .formatted(user, account.maxSessions()));
      }
    }
  }

  SessionRegistry(int limit) {
    this.limit = limit;
  }

  /**
   * Registers a session and returns its key. Clients treat the key's upper half as a process id, so
   * that half is positive and unique.
   */
  public synchronized long add(ClientSession session, LoginAccount account) {
    connected.requireRoom(account, limit);
    disconnected.requireRoom(account, limit);
    long key;
    do {
      key = random.nextLong(1L << 32, Long.MAX_VALUE);
    } while (hasProcessId(processIdOf(key)));
    byKey.put(key, session);
    connected.add(key, account.user().name());
    return key;
  }

  /** Starts the thread on which a session's statements run, which the system can preempt. */
  public static void startThread(String name, Runnable work) {
    try {
      Thread.ofPlatform().name(name).daemon().start(work);
    } catch (OutOfMemoryError _) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW,
          "the coordinator's machine allows no more threads; close some sessions, or use another coordinator");
    }
  }

  /** Makes a connection known to the others by its process id, and them to it. */
  public synchronized SessionDirectory list(long key, Runnable closeConnection) {
    terminators.put(key, closeConnection);
    return new SessionDirectory() {
      @Override
      public int ownProcessId() {
        return processIdOf(key);
      }

      @Override
      public Map<Integer, String> users() {
        return usersByProcessId();
      }

      @Override
      public boolean signal(int processId, boolean terminate) {
        return SessionRegistry.this.signal(processId, terminate);
      }
    };
  }

  private synchronized Map<Integer, String> usersByProcessId() {
    return Maps.filterKeys(connected.users, terminators::containsKey).entrySet().stream()
        .collect(Collectors.toMap(user -> processIdOf(user.getKey()), Map.Entry::getValue));
  }

  private boolean signal(int processId, boolean terminate) {
    Optional<Map.Entry<Long, Runnable>> target;
    synchronized (this) {
      target =
          Optional.ofNullable(terminators.ceilingEntry(firstKeyOf(processId)))
              .filter(found -> processIdOf(found.getKey()) == processId);
    }
    target.flatMap(found -> find(found.getKey())).ifPresent(ClientSession::cancel);
    target.filter(_ -> terminate).ifPresent(found -> found.getValue().run());
    return target.isPresent();
  }

  private boolean hasProcessId(int processId) {
    return !byKey
        .subMap(firstKeyOf(processId), true, firstKeyOf(processId) | 0xffff_ffffL, true)
        .isEmpty();
  }

  private static int processIdOf(long key) {
    return (int) (key >>> Integer.SIZE);
  }

  private static long firstKeyOf(int processId) {
    return (long) processId << Integer.SIZE;
  }

  synchronized Optional<ClientSession> find(long key) {
    return Optional.ofNullable(byKey.get(key));
  }

  /** Tells a session that its client has gone, which may block. */
  void disconnect(long key) {
    synchronized (this) {
      connected.remove(key).ifPresent(user -> disconnected.add(key, user));
    }
    find(key).ifPresent(ClientSession::close);
  }

  public synchronized void remove(long key) {
    connected.remove(key);
    disconnected.remove(key);
    byKey.remove(key);
    terminators.remove(key);
  }
}
