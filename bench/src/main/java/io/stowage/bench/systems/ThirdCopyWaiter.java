package io.stowage.bench.systems;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Waits until tables have all their replicas. A job is published at two copies, so a benchmark that
 * stopped its clock there would reward a system for putting the third off.
 *
 * @param progress is told every few seconds how many tables are left
 */
public record ThirdCopyWaiter(
    StowageSystemUnderTest cluster, Duration timeout, Consumer<String> progress) {
  public static final int COPIES = 3;

  /** A little longer than the hour for which a cluster lets third copies wait by default. */
  public static final int DEFAULT_TIMEOUT_SECONDS = 4000;

  private static final long SHORTEST_POLL_MILLIS = 50;
  private static final long LONGEST_POLL_MILLIS = 1000;
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

  public ThirdCopyWaiter(StowageSystemUnderTest cluster) {
    this(cluster, Duration.ofSeconds(DEFAULT_TIMEOUT_SECONDS), System.err::println);
  }

  /** Returns once every table has all its replicas, and throws if that takes too long. */
  public void await() throws SQLException, IOException, InterruptedException {
    if (!tryAwait()) {
      throw new IOException(
          "tables still lack copies after %d s, so the measurement does not count"
              .formatted(timeout.toSeconds()));
    }
  }

  /** As {@link #await}, but returns false if it took too long. */
  public boolean tryAwait() throws SQLException, InterruptedException {
    Stopwatch clock = Stopwatch.createStarted();
    Duration nextReport = REPORT_INTERVAL;
    for (int left = tablesLackingCopies().size(); left > 0; left = tablesLackingCopies().size()) {
      Duration waited = clock.elapsed();
      if (waited.compareTo(timeout) >= 0) {
        progress.accept("Gave up waiting for the copies of %d tables".formatted(left));
        return false;
      }
      if (waited.compareTo(nextReport) >= 0) {
        progress.accept("%d tables lack copies after %d s".formatted(left, waited.toSeconds()));
        nextReport = nextReport.plus(REPORT_INTERVAL);
      }
      // Each poll is two jobs, whose traffic the measured links carry too. So polls are few, and a
      // wait is overstated by up to a third, or a second.
      Thread.sleep(Math.clamp(waited.toMillis() / 3, SHORTEST_POLL_MILLIS, LONGEST_POLL_MILLIS));
    }
    return true;
  }

  /** Their names, as {@code system.tables} has them. */
  public Set<String> tablesLackingCopies() throws SQLException {
    long machines =
        cluster.number(
            "SELECT count(DISTINCT machine) FROM system.nodes WHERE role = 'worker' AND state = 'up'");
    String query =
        """
        SELECT name FROM system.tables
        WHERE files > 0 AND min_copies < CASE WHEN layout LIKE 'REPLICATED%%' THEN %d ELSE %d END"""
            .formatted(machines, Math.min(COPIES, machines));
    return cluster.query(query).values().stream()
        .map(row -> String.valueOf(row.getFirst()))
        .collect(Collectors.toSet());
  }
}
