package io.stowage.bench.faults.client;

import com.google.common.collect.Lists;
import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.RecordedReply;
import io.stowage.bench.faults.history.WriteEffect;
import java.io.IOException;
import java.io.StringReader;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * Queries the system tables about the state of the whole cluster, for the fault injector and the
 * history.
 */
public final class ClusterStateProbe implements AutoCloseable {
  private static final int COPIES = 3;
  private static final int LAYOUT_COPIES = 2;
  private static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(1);
  private static final Duration SILENCE = Duration.ofSeconds(20);

  private final RecordingClient client;

  public ClusterStateProbe(RecordingClientFactory clients) {
    client = clients.open();
  }

  /** The fewest live machines that hold any one file of any table. */
  public long fewestCopies() throws IOException, InterruptedException {
    return single("SELECT min(min_copies) FROM system.tables");
  }

  public long clusterVersion() throws IOException, InterruptedException {
    return single("SELECT max(cluster_version) FROM system.nodes");
  }

  public long workersUp() throws IOException, InterruptedException {
    return single("SELECT count(*) FROM system.nodes WHERE role = 'worker' AND state = 'up'");
  }

  /**
   * The incarnation of each worker that is up, by name. A worker that was declared dead rejoins
   * with a higher one.
   */
  public Map<String, Long> workerIncarnations() throws IOException, InterruptedException {
    Map<String, Long> incarnations = new TreeMap<>();
    String up = "SELECT name, incarnation FROM system.nodes WHERE role = 'worker' AND state = 'up'";
    for (List<@Nullable Object> row : client.lookUp(up).values()) {
      incarnations.put(String.valueOf(row.getFirst()), number(row.getLast()));
    }
    return incarnations;
  }

  /**
   * Records a problem for each of these workers that has been declared dead since its incarnation
   * was read.
   */
  public void requireStillAlive(Map<String, Long> incarnations)
      throws IOException, InterruptedException {
    Map<String, Long> now = workerIncarnations();
    incarnations.forEach(
        (worker, incarnation) -> {
          if (!incarnation.equals(now.get(worker))) {
            client
                .clients()
                .recorder()
                .recordProblem(worker + " was declared dead for a slow network");
          }
        });
  }

  /** How many of the tasks of the job with this key were started again. */
  public long retriesOf(String key) throws IOException, InterruptedException {
    return single("SELECT sum(retries) FROM system.jobs WHERE job_key = '%s'".formatted(key));
  }

  /**
   * The bytes that the live tables and their second layouts should take on disk, with all their
   * replicas.
   */
  public long liveBytes(int workers) throws IOException, InterruptedException {
    return single(
        """
      SELECT (SELECT sum(bytes * CASE WHEN layout LIKE 'REPLICATED%%' THEN %d ELSE %d END) FROM system.tables)
        + (SELECT coalesce(sum(bytes), 0) * %d FROM system.layouts)"""
            .formatted(workers, COPIES, LAYOUT_COPIES));
  }

  /** Ends the history of all tables, after which none of its files may stay. */
  public void endHistory() throws IOException, InterruptedException {
    String names = "SELECT DISTINCT name FROM system.table_history WHERE kept_until IS NOT NULL";
    List<String> statements = new ArrayList<>();
    for (List<@Nullable Object> row : client.lookUp(names).values()) {
      statements.add("PURGE TABLE " + row.getFirst());
    }
    for (List<@Nullable Object> row : client.lookUp("SELECT name FROM system.tables").values()) {
      statements.add("ALTER TABLE %s SET RETENTION '0'".formatted(row.getFirst()));
    }
    for (List<String> some : Lists.partition(statements, 100)) {
      var _ =
          client.submit(
              "probe",
              new WriteEffect.Unread(),
              "BEGIN; %s; COMMIT".formatted(String.join("; ", some)));
    }
  }

  /** Sends a small job, which leaves a key and a time in the catalog. */
  public FaultHistoryEvent.Write sendProbe() throws IOException, InterruptedException {
    return client.submit(
        "probe", new WriteEffect.Unread(), "CREATE OR REPLACE TABLE probe (k INTEGER)");
  }

  /**
   * Sends an earlier job again, for the checker to see if it runs twice, and requires that the
   * catalog's time is right.
   */
  public void checkTimeSince(FaultHistoryEvent.Write earlier)
      throws IOException, InterruptedException {
    client.repeat(earlier);
    long from = Instant.now().minus(CLOCK_TOLERANCE).getEpochSecond();
    long stamped =
        single(
            "SELECT max(CAST(extract(epoch FROM submitted_at) AS BIGINT)) FROM system.jobs WHERE job_key = '%s'"
                .formatted(sendProbe().key()));
    if (stamped < from || stamped > Instant.now().plus(CLOCK_TOLERANCE).getEpochSecond()) {
      client
          .clients()
          .recorder()
          .recordProblem("the catalog's time is still " + Instant.ofEpochSecond(stamped));
    }
  }

  /** Sends a statement once, through one coordinator, without recording it. Thread-safe. */
  public RecordedReply attempt(int coordinator, String sql) throws IOException {
    return attempt(coordinator, (_, statement) -> statement.execute(sql));
  }

  /** As above, for a COPY of one row into a table that only this coordinator writes. */
  public RecordedReply attemptCopy(int coordinator) throws IOException {
    String table = "copied_" + coordinator;
    return attempt(
        coordinator,
        (connection, statement) -> {
          statement.execute("CREATE OR REPLACE TABLE %s (k INTEGER)".formatted(table));
          return connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY %s FROM STDIN (FORMAT csv)".formatted(table), new StringReader("1\n"));
        });
  }

  private RecordedReply attempt(int coordinator, FailoverConnection.Operation<?> operation)
      throws IOException {
    try (FailoverConnection failoverConnection = client.clients().connectionTo(coordinator)) {
      failoverConnection.use(SILENCE, operation);
      return RecordedReply.OK;
    } catch (SQLException e) {
      return RecordedReply.of(e);
    }
  }

  public void recordJobs() throws IOException, InterruptedException {
    RecordingClientFactory clients = client.clients();
    String ofThisRun = "(job_key IS NULL OR job_key LIKE '%s%%')".formatted(clients.keyPrefix());
    String jobs =
        """
      SELECT id, job_key, state, coordinator, planning_ms, shuffled_bytes, naive_bytes, replans, retries
      FROM system.jobs WHERE %s"""
            .formatted(ofThisRun);
    for (List<@Nullable Object> row : client.lookUp(jobs).values()) {
      clients
          .recorder()
          .add(
              new FaultHistoryEvent.JobRow(
                  number(row.get(0)),
                  Objects.toString(row.get(1), ""),
                  String.valueOf(row.get(2)),
                  String.valueOf(row.get(3)),
                  number(row.get(4)),
                  number(row.get(5)),
                  number(row.get(6)),
                  number(row.get(7)),
                  number(row.get(8))));
    }
    String compactions =
        "SELECT count(*) FROM system.jobs WHERE state = 'done' AND output_rows > 0 AND sql_text LIKE 'ALTER TABLE %% COMPACT%%' AND user_name %s 'system'";
    clients
        .recorder()
        .add(
            new FaultHistoryEvent.Compactions(
                single(compactions.formatted("<>")), single(compactions.formatted("="))));
    String fallbacks =
        "SELECT id, fallback FROM system.jobs WHERE fallback IS NOT NULL AND %s"
            .formatted(ofThisRun);
    for (List<@Nullable Object> row : client.lookUp(fallbacks).values()) {
      clients
          .recorder()
          .add(new FaultHistoryEvent.Fallback(number(row.get(0)), String.valueOf(row.get(1))));
    }
  }

  /** NULL counts as 0. */
  static long number(@Nullable Object value) {
    return value == null ? 0 : ((Number) value).longValue();
  }

  private long single(String sql) throws IOException, InterruptedException {
    return number(client.lookUp(sql).values().getFirst().getFirst());
  }

  @Override
  public void close() {
    client.close();
  }
}
