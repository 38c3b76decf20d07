package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import io.stowage.cli.client.CoordinatorConnector;
import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.cli.client.SqlQuoting;
import io.stowage.coordinator.request.KeyMismatchException;
import io.stowage.coordinator.request.RowsNotKeptException;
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
import org.postgresql.PGConnection;
import org.postgresql.util.ServerErrorMessage;

/**
 * Submits jobs under their idempotency keys, and retries them, also through other coordinators,
 * until each has an outcome.
 */
public final class RetryingJobSubmitter implements AutoCloseable {
  private static final long LONGEST_PAUSE_MILLIS = 5000;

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
      if (SqlErrorClassifier.raisedBy(RowsNotKeptException.ROUTINE, e).isPresent()) {
        return 0;
      }
      throw e;
    }
  }

  /**
   * A job's key stands for its words. The cluster also compares their spelling. If nothing else
   * differs, the job that has the key is this one, and this returns only if that is done.
   */
  private void requireDoneBefore(SQLException error) throws SQLException {
    long job =
        SqlErrorClassifier.raisedBy(KeyMismatchException.SAME_CONTEXT_ROUTINE, error)
            .map(ServerErrorMessage::getConstraint)
            .map(Long::parseLong)
            .orElseThrow(() -> error);
    String query = "SELECT state, error, error_code FROM system.jobs WHERE id = " + job;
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
