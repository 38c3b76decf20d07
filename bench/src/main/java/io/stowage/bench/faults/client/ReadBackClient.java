package io.stowage.bench.faults.client;

import com.google.common.base.Splitter;
import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.TimeSpan;
import io.stowage.bench.faults.history.WriteEffect;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A client that verifies its writes: it reads each table back, counts its replicas, and sometimes
 * resends a finished job. Not thread-safe.
 */
final class ReadBackClient implements AutoCloseable {
  private static final int JOBS_PER_REPEAT = 8;
  private static final int TRIES_PER_TABLE = 3;
  private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(1);

  private final RecordingClient client;
  private final Random random;

  ReadBackClient(RecordingClient client, Random random) {
    this.client = client;
    this.random = random;
  }

  RecordingClient client() {
    return client;
  }

  Random random() {
    return random;
  }

  /**
   * Runs a job, records how many machines hold its table, and sometimes resends it under the same
   * key.
   */
  FaultHistoryEvent.Write write(String table, WriteEffect effect, String sql)
      throws IOException, InterruptedException {
    FaultHistoryEvent.Write job = client.submit(table, effect, sql);
    if (!job.reply().ok()) {
      Thread.sleep(AFTER_A_FAILURE);
    } else if (!(effect instanceof WriteEffect.Drop
        || effect instanceof WriteEffect.NaiveTwin
        || effect.equals(new WriteEffect.Maintain(true)))) {
      sampleCopies(job);
    }
    if (random.nextInt(JOBS_PER_REPEAT) == 0) {
      client.repeat(job);
    }
    return job;
  }

  /** Makes a table and reads it back, also after each failure. Returns the key that made it. */
  Optional<String> create(String table, String layout, String query, boolean ordered)
      throws IOException, InterruptedException {
    for (int tries = 0; tries < TRIES_PER_TABLE; tries++) {
      FaultHistoryEvent.Write job =
          write(
              table,
              new WriteEffect.Create(query, ordered),
              "CREATE TABLE %s %s AS\n%s".formatted(table, layout, query));
      client.export(table);
      if (job.reply().ok()) {
        return Optional.of(job.key());
      }
    }
    return Optional.empty();
  }

  void drop(String table) throws IOException, InterruptedException {
    write(table, new WriteEffect.Drop(), "DROP TABLE IF EXISTS " + table);
  }

  private void sampleCopies(FaultHistoryEvent.Write job) throws IOException, InterruptedException {
    // One statement, so that the three readings are close together.
    String sql =
        """
      SELECT 'table', '', min_copies, layout_version FROM system.tables WHERE name = '%1$s'
      UNION ALL SELECT 'partition', machines, 0, 0 FROM system.partitions WHERE table_name = '%1$s' AND row_count > 0
      UNION ALL SELECT 'down', name, 0, 0 FROM system.nodes WHERE role = 'worker' AND state <> 'up'"""
            .formatted(job.table());
    long from = TimeSpan.now();
    int machines = Integer.MAX_VALUE;
    long layoutVersion = -1;
    List<String> down = new ArrayList<>();
    for (List<@Nullable Object> row : client.lookUp(sql).values()) {
      String names = String.valueOf(row.get(1));
      switch (String.valueOf(row.get(0))) {
        case "table" -> {
          machines = Math.min(machines, (int) ClusterStateProbe.number(row.get(2)));
          layoutVersion = ClusterStateProbe.number(row.get(3));
        }
        case "partition" ->
            machines =
                Math.min(machines, Splitter.on(',').omitEmptyStrings().splitToList(names).size());
        default -> down.add(names);
      }
    }
    client
        .clients()
        .recorder()
        .add(
            new FaultHistoryEvent.Copies(
                TimeSpan.since(from),
                job.key(),
                layoutVersion < 0 ? 0 : machines,
                layoutVersion,
                down));
  }

  @Override
  public void close() {
    client.close();
  }
}
