package io.stowage.cli.progress;

import io.stowage.cli.client.CoordinatorConnector;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Shows how far a statement has come, or why it waits, by reading {@code system.jobs} over a second
 * connection. PostgreSQL's protocol does not tell a client its job's id, so this follows the user's
 * newest unfinished job that has the statement's text. A statement that ends within a second costs
 * nothing.
 */
public final class JobProgressBar {
  private static final long FIRST_POLL_MILLIS = 1000;
  private static final long POLL_MILLIS = 500;
  private static final int COMPARED_CHARACTERS = 200;
  private static final String UNFINISHED_JOBS =
      """
      SELECT sql_text, percent_done, waiting_for, scanned_rows, queued_ms + running_ms AS elapsed_ms
      FROM system.jobs WHERE state IN ('queued', 'running') AND user_name = session_user ORDER BY id DESC LIMIT 100""";

  private final CoordinatorConnector coordinators;
  private final ProgressLine line;

  /** Work on a database. */
  public interface SqlWork<T> {
    T run() throws SQLException, IOException;
  }

  public JobProgressBar(CoordinatorConnector coordinators, ProgressLine line) {
    this.coordinators = coordinators;
    this.line = line;
  }

  /** Shows the progress of a statement while {@code work} runs it. */
  public <T> T follow(String sql, SqlWork<T> work) throws SQLException, IOException {
    return follow(
        text -> text.regionMatches(0, sql, 0, Math.min(sql.length(), COMPARED_CHARACTERS)), work);
  }

  /** Likewise, for a job that is recognized by its text. */
  public <T> T follow(Predicate<String> isOwnText, SqlWork<T> work)
      throws SQLException, IOException {
    CountDownLatch ended = new CountDownLatch(1);
    if (line.isVisible()) {
      Thread.startVirtualThread(() -> poll(isOwnText, ended));
    }
    try {
      return work.run();
    } finally {
      synchronized (line) {
        ended.countDown();
        line.close();
      }
    }
  }

  private void poll(Predicate<String> isOwnText, CountDownLatch ended) {
    try {
      if (!ended.await(FIRST_POLL_MILLIS, TimeUnit.MILLISECONDS)) {
        try (Connection connection = coordinators.connect()) {
          do {
            showLatest(connection, isOwnText, ended);
          } while (!ended.await(POLL_MILLIS, TimeUnit.MILLISECONDS));
        }
      }
    } catch (SQLException | InterruptedException _) {
      // The statement goes on without a progress bar, as when its user may open no more
      // connections.
    }
  }

  private void showLatest(Connection connection, Predicate<String> isOwnText, CountDownLatch ended)
      throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet jobs = statement.executeQuery(UNFINISHED_JOBS)) {
      while (jobs.next()) {
        if (isOwnText.test(jobs.getString("sql_text"))) {
          String waitingFor = jobs.getString("waiting_for");
          String remark =
              String.format(
                  Locale.ROOT,
                  "%d s, %s",
                  jobs.getLong("elapsed_ms") / 1000,
                  waitingFor == null
                      ? String.format(Locale.ROOT, "%,d rows scanned", jobs.getLong("scanned_rows"))
                      : "waiting for " + waitingFor);
          int percent = jobs.getInt("percent_done");
          synchronized (line) {
            if (ended.getCount() > 0) {
              line.show(percent, remark);
            }
          }
          return;
        }
      }
    }
  }
}
