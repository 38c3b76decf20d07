package io.stowage.bench.faults.client;

import io.stowage.bench.faults.history.Batch;
import io.stowage.bench.faults.history.Effect;
import io.stowage.bench.faults.history.Event;
import io.stowage.bench.faults.history.Reply;
import io.stowage.bench.faults.history.Reply.Outcome;
import io.stowage.bench.faults.history.Span;
import io.stowage.bench.reference.Rows;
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
public final class Client implements AutoCloseable {
  /**
   * How long a request is retried. It is longer than any fault and its recovery, so reaching it
   * ends the test.
   */
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /**
   * The first socket timeout. It is shorter than the longest pauses, so that two coordinators
   * sometimes have the same job key at once.
   */
  private static final Duration FIRST_SILENCE = Duration.ofSeconds(6);

  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(60);
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);

  private interface Try {
    /** Returns whether the request got a final answer. */
    boolean make(Duration silence) throws IOException;
  }

  private final Clients clients;
  private final Line line;

  Client(Clients clients, Line line) {
    this.clients = clients;
    this.line = line;
  }

  /** Runs a job, and returns the attempt whose reply gave its outcome. */
  public Event.Write submit(String table, Effect effect, String sql)
      throws IOException, InterruptedException {
    if (effect instanceof Effect.Create) {
      clients.tables().add(table);
    }
    Event.Write settled = settle(clients.newKey(), table, effect, sql);
    if (effect instanceof Effect.Drop && settled.reply().ok()) {
      clients.tables().remove(table);
    }
    return settled;
  }

  /** Resends a finished job through another coordinator, which must not run it again. */
  void repeat(Event.Write job) throws IOException, InterruptedException {
    if (job.reply().outcome() != Outcome.REFUSED) {
      line.moveOn();
      settle(job.key(), job.table(), job.effect(), job.sql());
    }
  }

  /** Reads a whole table into the record, or learns that there is none. */
  void export(String table) throws IOException, InterruptedException {
    String file = clients.recorder().newExport(table);
    Path path = clients.recorder().folder().resolve(file);
    String copy = "COPY (SELECT * FROM " + table + ") TO STDOUT (FORMAT csv)";
    persist(
        "a read of " + table,
        silence -> {
          long from = Span.now();
          Reply reply;
          try (OutputStream out =
              new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(path)))) {
            reply =
                run(
                    silence,
                    (connection, _) ->
                        connection.unwrap(PGConnection.class).getCopyAPI().copyOut(copy, out));
          }
          return record(new Event.Export(Span.since(from), table, reply, file));
        });
  }

  /** Records the result of a query that gives a tag, a count and a sum for each batch. */
  void tally(String table, String sql) throws IOException, InterruptedException {
    persist(
        "a tally of " + table,
        silence -> {
          long from = Span.now();
          List<Batch> batches = new ArrayList<>();
          Reply reply =
              run(
                  silence,
                  (_, statement) -> {
                    try (ResultSet rows = statement.executeQuery(sql)) {
                      while (rows.next()) {
                        batches.add(new Batch(rows.getLong(1), rows.getLong(2), rows.getLong(3)));
                      }
                      return batches;
                    }
                  });
          return record(new Event.Tally(Span.since(from), table, reply, batches));
        });
  }

  /** Reads system tables. It is for the caller to record what matters of them. */
  Rows lookUp(String sql) throws IOException, InterruptedException {
    List<Rows> result = new ArrayList<>();
    persist(
        sql,
        silence ->
            run(silence, (_, statement) -> result.add(Rows.read(statement.executeQuery(sql))))
                .ok());
    return result.getLast();
  }

  Clients clients() {
    return clients;
  }

  private Event.Write settle(String key, String table, Effect effect, String sql)
      throws IOException, InterruptedException {
    String planner = effect instanceof Effect.NaiveTwin ? "naive" : "aware";
    List<Event.Write> sendings = new ArrayList<>();
    persist(
        "the job " + key,
        silence -> {
          long from = Span.now();
          Reply reply =
              run(
                  silence,
                  (_, statement) -> {
                    statement.execute(
                        "SET planner = '%s'; SET job_key = '%s'".formatted(planner, key));
                    return statement.execute(sql);
                  });
          sendings.add(
              new Event.Write(
                  Span.since(from), line.coordinator(), key, sql, table, effect, reply));
          clients.recorder().add(sendings.getLast());
          return reply.outcome() != Outcome.UNKNOWN;
        });
    return sendings.getLast();
  }

  private boolean record(Event.Read read) throws IOException {
    clients.recorder().add(read);
    return read.reply().ok() || read.reply().noSuchTable();
  }

  private Reply run(Duration silence, Line.Use<?> use) throws IOException {
    try {
      line.use(silence, use);
      return Reply.OK;
    } catch (SQLException e) {
      return Reply.of(e);
    }
  }

  private void persist(String what, Try next) throws IOException, InterruptedException {
    long deadline = Span.now() + PATIENCE.toMillis();
    Duration silence = FIRST_SILENCE;
    while (!next.make(silence)) {
      if (Span.now() > deadline) {
        throw new IOException(
            "%s had no answer in %d minutes".formatted(what, PATIENCE.toMinutes()));
      }
      line.moveOn();
      silence = Collections.min(List.of(silence.plus(FIRST_SILENCE), LONGEST_SILENCE));
      Thread.sleep(BETWEEN_TRIES);
    }
  }

  @Override
  public void close() {
    line.close();
  }
}
