package io.stowage.bench.systems;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Sends a statement again while its outcome is unknown. That is safe for a read, and for a job that
 * has a key.
 *
 * @param pause is told how long to wait
 */
record UnknownOutcomeRetrier(Consumer<Duration> pause) {
  static final UnknownOutcomeRetrier IN_REAL_TIME =
      new UnknownOutcomeRetrier(Uninterruptibles::sleepUninterruptibly);

  /** With the pauses, this outlasts an outage of some three minutes. */
  static final int MOST_SENDS = 200;

  private static final long FIRST_PAUSE_MILLIS = 10;
  private static final long LONGEST_PAUSE_MILLIS = 1000;

  interface Send<T, E extends Exception> {
    T send() throws SQLException, E;
  }

  <T, E extends Exception> T untilKnown(Send<T, E> statement) throws SQLException, E {
    long pauseMillis = FIRST_PAUSE_MILLIS;
    for (int sends = 1; ; sends++) {
      try {
        return statement.send();
      } catch (SQLException e) {
        if (!leavesOutcomeUnknown(e) || sends == MOST_SENDS) {
          throw e;
        }
      }
      pause.accept(Duration.ofMillis(pauseMillis));
      pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
    }
  }

  private static boolean leavesOutcomeUnknown(SQLException error) {
    String state = Objects.requireNonNullElse(error.getSQLState(), "");
    return state.startsWith("08") || state.startsWith("57P0") || state.equals("40003");
  }
}
