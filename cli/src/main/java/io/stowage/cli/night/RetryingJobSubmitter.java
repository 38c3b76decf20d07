package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import io.stowage.cli.client.CoordinatorConnector;
import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.cli.client.SqlQuoting;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.SqlStatement.Select;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.postgresql.PGConnection;

/**
 * Submits jobs under their idempotency keys, and retries them, also through other coordinators,
 * until each has an outcome.
 */
public final class RetryingJobSubmitter implements AutoCloseable {
  /** How long the cluster may be out of reach, or full, before a job is given up. */
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(10);

  private static final long LONGEST_PAUSE_MILLIS = 5000;

  private final CoordinatorConnector coordinators;

  /** Idle connections. There are never more than the number of jobs that ran at once. */
  private final Queue<Connection> idle = new ConcurrentLinkedQueue<>();

  /** Fails at once if the cluster is out of reach from the start. */
  public RetryingJobSubmitter(CoordinatorConnector coordinators) throws SQLException {
    this.coordinators = coordinators;
    idle.add(coordinators.connect());
  }

  /** The tables and views that each of the cluster's views names. Call it before any job runs. */
  public Multimap<String, String> storedViews() {
    Multimap<String, String> inputs = ArrayListMultimap.create();
    try (Statement statement = idle.element().createStatement();
        ResultSet rows =
            statement.executeQuery("SELECT view_name, input FROM system.view_inputs")) {
      while (rows.next()) {
        inputs.put(rows.getString(1), rows.getString(2));
      }
    } catch (SQLException e) {
      // A coordinator of the previous release has neither this table nor any views.
      if (!SqlState.UNDEFINED_TABLE.code().equals(e.getSQLState())) {
        throw new StowageException(
            SqlState.IO_ERROR, "the cluster's views could not be read: " + e.getMessage(), e);
      }
    }
    return inputs;
  }

  /** Returns the number of rows that the job wrote or returned. */
  long submit(ScriptJob job, String key) throws SQLException, IOException, InterruptedException {
    long waited = 0;
    for (long pause = 100; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      try {
        return send(job, key);
      } catch (SQLException e) {
        if (!SqlErrorClassifier.isWorthRetrying(e) || waited > RETRY_TIMEOUT.toMillis()) {
          throw e;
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

  private long send(ScriptJob job, String key) throws SQLException, IOException {
    Connection spare = idle.poll();
    Connection connection = spare == null ? coordinators.connect() : spare;
    long rows;
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);

      statement.execute("RESET ALL");
      for (String setting : job.settings()) {
        statement.execute(setting);
      }

      if (job.statement() instanceof Select query) {
        // Nobody reads a query's rows here, and as a result set the driver would hold them all. It
        // needs no key, being safe to repeat.
        rows =
            connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (" + query.text() + ") TO STDOUT", OutputStream.nullOutputStream());
      } else {
        statement.execute("SET job_key = " + SqlQuoting.literal(key));
        statement.execute(job.statement().text());
        rows = Math.max(0, statement.getLargeUpdateCount());
      }
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
    idle.add(connection);
    return rows;
  }
}
