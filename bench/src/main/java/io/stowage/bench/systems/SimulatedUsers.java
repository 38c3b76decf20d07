package io.stowage.bench.systems;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.net.URI;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ordinary database users who submit a benchmark's jobs. Each has its own connections, which it
 * opens when it first needs them, and they start at different coordinators.
 */
public final class SimulatedUsers implements AutoCloseable {
  private static final int CREATED_AT_ONCE = 16;

  private final String password = UUID.randomUUID().toString();
  private final List<URI> coordinators;
  private final String planner;
  private final List<User> users;

  private SimulatedUsers(List<URI> coordinators, int count, String planner) {
    this.coordinators = List.copyOf(coordinators);
    this.planner = planner;
    users = IntStream.range(0, count).mapToObj(User::new).toList();
  }

  /** Creates the users. Those of an earlier run get a new password. */
  public static SimulatedUsers create(
      StowageSystemUnderTest admin, List<URI> coordinators, int count, String planner)
      throws SQLException, IOException, InterruptedException {
    Set<String> known =
        admin.query("SELECT name FROM system.users").values().stream()
            .map(row -> String.valueOf(row.getFirst()))
            .collect(Collectors.toSet());
    SimulatedUsers created = new SimulatedUsers(coordinators, count, planner);
    ConcurrentSteps.forEach(
        created.users,
        CREATED_AT_ONCE,
        user ->
            admin.submit(
                "%s USER %s PASSWORD '%s'"
                    .formatted(
                        known.contains(user.name) ? "ALTER" : "CREATE",
                        user.name,
                        created.password)));
    return created;
  }

  /** Lets every user read the tables that a benchmark's own schema has now, and add others. */
  public static void share(StowageSystemUnderTest admin, String schema) throws SQLException {
    admin.submit("GRANT ALL ON SCHEMA %s TO PUBLIC".formatted(schema));
    admin.submit("GRANT SELECT ON ALL TABLES IN SCHEMA %s TO PUBLIC".formatted(schema));
  }

  public String nameOf(int user) {
    return users.get(user).name;
  }

  /** The cluster as the user with this number, from 0, reaches it. */
  public StowageSystemUnderTest session(int user) throws SQLException {
    return users.get(user).session();
  }

  /**
   * Closes the idle connections of the users who have sent nothing for so long. There may be more
   * users than the coordinators take sessions.
   */
  public void disconnectIdle(Duration quiet) throws SQLException {
    for (User user : users) {
      user.disconnectIfIdle(quiet);
    }
  }

  @Override
  public void close() throws SQLException {
    disconnectIdle(Duration.ZERO);
  }

  private final class User {
    private final int number;
    private final String name;
    private final ReentrantLock lock = new ReentrantLock();
    private final Stopwatch sinceLastUse = Stopwatch.createStarted();
    private @Nullable StowageSystemUnderTest session;

    User(int number) {
      this.number = number;
      name = "analyst_" + number;
    }

    StowageSystemUnderTest session() throws SQLException {
      lock.lock();
      try {
        sinceLastUse.reset().start();
        if (session == null) {
          List<URI> urls = new ArrayList<>(coordinators.stream().map(this::withLogin).toList());
          Collections.rotate(urls, number);
          session =
              UnknownOutcomeRetrier.IN_REAL_TIME.untilKnown(
                  () -> new StowageSystemUnderTest(urls, planner));
        }
        return session;
      } finally {
        lock.unlock();
      }
    }

    void disconnectIfIdle(Duration quiet) throws SQLException {
      if (!lock.tryLock()) {
        return;
      }
      try {
        if (session != null && sinceLastUse.elapsed().compareTo(quiet) >= 0) {
          session.close();
        }
      } finally {
        lock.unlock();
      }
    }

    private URI withLogin(URI url) {
      return URI.create(
          url.toString().replaceFirst("://([^/]*@)?", "://%s:%s@".formatted(name, password)));
    }
  }
}
