package io.stowage.bench.faults.client;

import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.RecordedReply;
import io.stowage.bench.faults.history.RecordedReply.Outcome;
import io.stowage.bench.faults.history.TaggedWriteSummary;
import io.stowage.bench.faults.history.TimeSpan;
import io.stowage.bench.faults.history.WriteEffect;
import io.stowage.bench.reference.JdbcResultRows;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.postgresql.PGConnection;

/**
 * A client that follows the public interface and records every request and reply. It sends each job
 * under a job key, and resends it through another coordinator until it knows the outcome. Not
 * thread-safe.
 */
public final class RecordingClient implements AutoCloseable {
  /**
   * How long a request is retried. It is longer than any fault and its recovery, so reaching it
   * ends the test.
   */
  private static final Duration RETRY_DEADLINE = Duration.ofMinutes(3);

  /**
   * The first socket timeout. It is shorter than the longest pauses, so that two coordinators
   * sometimes have the same job key at once.
   */
  private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration LONGEST_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);

  private interface Attempt {
    /** Returns whether the request got a final answer. */
    boolean make(Duration timeout) throws IOException;
  }

  private final RecordingClientFactory clients;
  private final FailoverConnection connection;

  RecordingClient(RecordingClientFactory clients, FailoverConnection failoverConnection) {
    this.clients = clients;
    this.connection = failoverConnection;
  }

  /** Runs a job, and returns the attempt whose reply gave its outcome. */
  public FaultHistoryEvent.Write submit(String table, WriteEffect effect, String sql)
      throws IOException, InterruptedException {
    if (effect instanceof WriteEffect.Create) {
      clients.tables().add(table);
    }
    FaultHistoryEvent.Write settled = sendUntilOutcomeKnown(clients.newKey(), table, effect, sql);
    if (effect instanceof WriteEffect.Drop && settled.reply().ok()) {
      clients.tables().remove(table);
    }
    return settled;
  }

  /** Resends a finished job through another coordinator, which must not run it again. */
  void repeat(FaultHistoryEvent.Write job) throws IOException, InterruptedException {
    if (job.reply().outcome() != Outcome.REFUSED) {
      connection.switchCoordinator();
      sendUntilOutcomeKnown(job.key(), job.table(), job.effect(), job.sql());
    }
  }

  /** Reads a whole table into the record, or learns that there is none. */
  void export(String table) throws IOException, InterruptedException {
    String file = clients.recorder().newExport(table);
    Path path = clients.recorder().folder().resolve(file);
    String copy = "COPY (SELECT * FROM " + table + ") TO STDOUT (FORMAT csv)";
    retryUntilAnswered(
        "a read of " + table,
        timeout -> {
          long from = TimeSpan.now();
          RecordedReply reply;
          try (OutputStream out =
              new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(path)))) {
            reply =
                run(
                    timeout,
                    (connection, _) ->
                        connection.unwrap(PGConnection.class).getCopyAPI().copyOut(copy, out));
          }
          return record(new FaultHistoryEvent.Export(TimeSpan.since(from), table, reply, file));
        });
  }

  /** Records the result of a query that gives a tag, a count and a sum for each batch. */
  void tally(String table, String sql) throws IOException, InterruptedException {
    retryUntilAnswered(
        "a tally of " + table,
        timeout -> {
          long from = TimeSpan.now();
          List<TaggedWriteSummary> batches = new ArrayList<>();
          RecordedReply reply =
              run(
                  timeout,
                  (_, statement) -> {
                    try (ResultSet rows = statement.executeQuery(sql)) {
                      while (rows.next()) {
                        batches.add(
                            new TaggedWriteSummary(
                                rows.getLong(1), rows.getLong(2), rows.getLong(3)));
                      }
                      return batches;
                    }
                  });
          return record(new FaultHistoryEvent.Tally(TimeSpan.since(from), table, reply, batches));
        });
  }

  /** Reads system tables. It is for the caller to record what matters of them. */
  JdbcResultRows lookUp(String sql) throws IOException, InterruptedException {
    List<JdbcResultRows> result = new ArrayList<>();
    retryUntilAnswered(
        sql,
        timeout ->
            run(
                    timeout,
                    (_, statement) -> result.add(JdbcResultRows.read(statement.executeQuery(sql))))
                .ok());
    return result.getLast();
  }

  /** Sends statements that must leave no trace, once and without a key, whatever comes of them. */
  void sendUnrecorded(String sql) throws IOException {
    if (!run(FIRST_TIMEOUT, (_, statement) -> statement.execute(sql)).ok()) {
      connection.switchCoordinator();
    }
  }

  RecordingClientFactory clients() {
    return clients;
  }

  private FaultHistoryEvent.Write sendUntilOutcomeKnown(
      String key, String table, WriteEffect effect, String sql)
      throws IOException, InterruptedException {
    String planner = effect instanceof WriteEffect.NaiveTwin ? "naive" : "aware";
    List<FaultHistoryEvent.Write> attempts = new ArrayList<>();
    retryUntilAnswered(
        "the job " + key,
        timeout -> {
          long from = TimeSpan.now();
          List<Long> rowCounts = new ArrayList<>();
          RecordedReply told =
              run(
                  timeout,
                  (_, statement) -> {
                    statement.execute(
                        "SET planner = '%s'; SET job_key = '%s'".formatted(planner, key));
                    for (boolean hasRows = statement.execute(sql);
                        hasRows || statement.getLargeUpdateCount() >= 0;
                        hasRows = statement.getMoreResults()) {
                      rowCounts.add(statement.getLargeUpdateCount());
                    }
                    return rowCounts;
                  });
          RecordedReply reply = told.ok() ? RecordedReply.of(rowCounts) : told;
          attempts.add(
              new FaultHistoryEvent.Write(
                  TimeSpan.since(from), connection.coordinator(), key, sql, table, effect, reply));
          clients.recorder().add(attempts.getLast());
          return reply.outcome() != Outcome.UNKNOWN;
        });
    return attempts.getLast();
  }

  private boolean record(FaultHistoryEvent.Read read) throws IOException {
    clients.recorder().add(read);
    return read.reply().ok() || read.reply().noSuchTable();
  }

  private RecordedReply run(Duration timeout, FailoverConnection.Operation<?> operation)
      throws IOException {
    try {
      connection.use(timeout, operation);
      return RecordedReply.OK;
    } catch (SQLException e) {
      return RecordedReply.of(e);
    }
  }

  private void retryUntilAnswered(String what, Attempt next)
      throws IOException, InterruptedException {
    long deadline = TimeSpan.now() + RETRY_DEADLINE.toMillis();
    Duration timeout = FIRST_TIMEOUT;
    while (!next.make(timeout)) {
      if (TimeSpan.now() > deadline) {
        throw new IOException(
            "%s had no answer in %d minutes".formatted(what, RETRY_DEADLINE.toMinutes()));
      }
      connection.switchCoordinator();
      timeout = Collections.min(List.of(timeout.plus(FIRST_TIMEOUT), LONGEST_TIMEOUT));
      Thread.sleep(BETWEEN_TRIES);
    }
  }

  @Override
  public void close() {
    connection.close();
  }
}
