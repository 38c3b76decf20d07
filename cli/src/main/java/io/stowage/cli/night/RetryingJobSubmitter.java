package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import io.stowage.cli.client.CoordinatorConnector;
import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.cli.client.SqlQuoting;
import io.stowage.coordinator.request.KeyMismatchException;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.SqlStatement.Select;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.PGConnection;

/**
 * Submits jobs under their idempotency keys, and retries them, also through other coordinators,
 * until each has an outcome.
 */
public final class RetryingJobSubmitter implements AutoCloseable {
  private static final long LONGEST_PAUSE_MILLIS = 5000;

  /** What the cluster says to a query that has succeeded before, alone or in its transaction. */
  private static final Pattern QUERY_HAS_RUN =
      Pattern.compile(
          "job \\d+( has run this query under the same key|, which has this key, has been committed)");

  private static final Pattern KEY_IS_TAKEN =
      Pattern.compile("job key \".*\" belongs to job (\\d+), which (.*)", Pattern.DOTALL);

  private final CoordinatorConnector coordinators;

  /** How long the cluster may be out of reach, or full, before a job is given up. */
  private final Duration patience;

  /** Idle connections. There are never more than the number of jobs that ran at once. */
  private final Queue<Connection> idle = new ConcurrentLinkedQueue<>();

  /** Fails at once if the cluster is out of reach from the start. */
  public RetryingJobSubmitter(CoordinatorConnector coordinators, Duration patience)
      throws SQLException {
    this.coordinators = coordinators;
    this.patience = patience;
    idle.add(coordinators.connect());
  }

  /** Call it before any job runs. */
  public ClusterNames clusterNames() throws SQLException {
    try (Statement statement = idle.element().createStatement()) {
      Multimap<String, String> inputs = ArrayListMultimap.create();
      try (ResultSet rows =
          statement.executeQuery("SELECT view_name, input FROM system.view_inputs")) {
        while (rows.next()) {
          inputs.put(rows.getString(1), rows.getString(2));
        }
      }
      try (ResultSet path = statement.executeQuery("SHOW search_path")) {
        path.next();
        return new ClusterNames(
            idle.element().getMetaData().getUserName(), path.getString(1), inputs);
      }
    }
  }

  /** The latest job under each of a night's keys. Call it before any job runs. */
  public Map<String, NightHistory.EarlierJob> statesOf(String night) throws SQLException {
    String query =
        """
        SELECT job_key, state, coalesce(error_code, '') FROM system.jobs
        WHERE user_name = current_user AND submitted_at > now() - INTERVAL '24 hours' AND job_key LIKE %s
        ORDER BY id"""
            .formatted(SqlQuoting.literal(night.replaceAll("[%_\\\\]", "\\\\$0") + "/%"));
    Map<String, NightHistory.EarlierJob> states = new HashMap<>();
    try (Statement statement = idle.element().createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        states.put(
            rows.getString(1), new NightHistory.EarlierJob(rows.getString(2), rows.getString(3)));
      }
    }
    return states;
  }

  /** Leaves a key in {@code system.jobs}, if the cluster takes it at once. */
  void note(String key, String text) {
    try (Connection connection = coordinators.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("SET job_key = " + SqlQuoting.literal(key));
      statement.execute("SELECT " + SqlQuoting.literal(text));
    } catch (SQLException _) {
      // Without its note, a resumed night sends the job under the same key, which is safe.
    }
  }

  /** Returns the number of rows that the job wrote or returned. */
  long submit(ScriptJob job, String key) throws SQLException, IOException, InterruptedException {
    boolean isQuery = job.statements().getFirst() instanceof Select;
    Optional<SQLException> unsettled = Optional.empty();
    long waited = 0;
    for (long pause = 100; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      boolean sent = false;
      try {
        // A query ends with its connection, and its key keeps that failure. It is safe to repeat.
        Connection connection = prepare(job, isQuery && unsettled.isPresent() ? "" : key);
        sent = true;
        return send(connection, job);
      } catch (SQLException e) {
        if (sent && SqlErrorClassifier.leavesOutcomeUnknown(e)) {
          unsettled = Optional.of(e);
        }
        boolean isTransient = SqlErrorClassifier.isWorthRetrying(e);
        if (!isTransient || waited > patience.toMillis()) {
          // Only the answer to the job itself says what became of an earlier sending.
          throw sent && !isTransient ? e : unsettled.orElse(e);
        }
      }
      waited += pause;
      Thread.sleep(ThreadLocalRandom.current().nextLong(pause / 2, pause * 3 / 2));
    }
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : idle) {
      connection.close();
    }
  }

  /** A connection with the job's settings and its key. */
  private Connection prepare(ScriptJob job, String key) throws SQLException {
    Connection spare = idle.poll();
    Connection connection = spare == null ? coordinators.connect() : spare;
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute("RESET ALL");
      for (SqlStatement setting : job.settings()) {
        statement.execute(setting.text());
      }
      statement.execute("SET job_key = " + SqlQuoting.literal(key));
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  private long send(Connection connection, ScriptJob job) throws SQLException, IOException {
    long rows = 0;
    try {
      for (SqlStatement next : job.statements()) {
        rows += execute(connection, next);
      }
    } catch (SQLException e) {
      connection.close();
      if (job.key().isPresent()) {
        throw e;
      }
      requireDoneBefore(e);
      return 0;
    }
    idle.add(connection);
    return rows;
  }

  private static long execute(Connection connection, SqlStatement next)
      throws SQLException, IOException {
    try (Statement statement = connection.createStatement()) {
      if (next instanceof Select query) {
        // Nobody reads its rows here, and as a result set the driver would hold them all.
        return connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (" + query.text() + ") TO STDOUT", OutputStream.nullOutputStream());
      }
      statement.setEscapeProcessing(false);
      statement.execute(next.text());
      return Math.max(0, statement.getLargeUpdateCount());
    } catch (SQLException e) {
      if ((next instanceof Select || next instanceof SqlStatement.Explain)
          && QUERY_HAS_RUN.matcher(SqlErrorClassifier.messageOf(e)).lookingAt()) {
        return 0;
      }
      throw e;
    }
  }

  /**
   * A job's key stands for its words. The cluster also compares their spelling, and the tables that
   * they meant, which later jobs of the night may have hidden. If nothing else differs, the job
   * that has the key is this one, and this returns only if that is done.
   */
  private void requireDoneBefore(SQLException error) throws SQLException {
    Matcher other = KEY_IS_TAKEN.matcher(SqlErrorClassifier.messageOf(error));
    if (!other.matches() || other.group(2).contains(KeyMismatchException.OTHER_CONTEXT)) {
      throw error;
    }
    String query = "SELECT state, error, error_code FROM system.jobs WHERE id = " + other.group(1);
    try (Connection connection = coordinators.connect();
        Statement statement = connection.createStatement();
        ResultSet holder = statement.executeQuery(query)) {
      if (!holder.next()) {
        throw error;
      }
      if (holder.getString(2) != null) {
        throw new SQLException(holder.getString(2), holder.getString(3), error);
      }
      if (!holder.getString(1).equals("done")) {
        throw new SQLException("an earlier sending is still running", "40003", error);
      }
    }
  }
}
