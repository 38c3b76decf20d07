package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Clients that DELETE, UPDATE and MERGE beside those of the {@link SimulationWorkload}. Their
 * MERGEs count in {@code tallies}, which shows lost and repeated updates. Their UPDATEs of {@code
 * entries} change no value, but race with its INSERTs, splits, second layouts and compactions, so
 * that a row which is deleted wrongly or comes back spoils its batch's digest.
 */
final class RowChangeWorkload {
  private static final int KEYS = 12;

  private static final List<String> LAYOUTS =
      List.of(
          "PARTITIONED BY HASH (k) SORTED BY (k)",
          "PARTITIONED BY HASH (n) PARTITIONS 2",
          "UNPARTITIONED PARTITIONS 2",
          "REPLICATED");

  private final SimulationEventLoop simulation;

  /** What the confirmed MERGEs have added to each key. */
  private final SortedMap<Long, Long> expected = new TreeMap<>();

  RowChangeWorkload(SimulationEventLoop simulation) {
    this.simulation = simulation;
  }

  /** The many rows with negative keys keep compaction from folding the deletes in at once. */
  void prepare(SimulatedSqlClient client) throws InterruptedException {
    String create =
        "CREATE TABLE tallies %s AS SELECT -k AS k, k AS n FROM generate_series(1::bigint, 200) AS s(k)"
            .formatted(simulation.anyOf(LAYOUTS));
    while (!client.write(create)) {
      client.pause();
    }
  }

  void step(SimulatedSqlClient client) throws InterruptedException {
    int some = simulation.random().nextInt(1, KEYS);
    switch (simulation.random().nextInt(8)) {
      case 0, 1 -> client.write("UPDATE entries SET v = v WHERE k %% %d = 0".formatted(some));
      case 2 -> client.write("DELETE FROM tallies WHERE k = -%d".formatted(some));
      case 3 -> client.write("ALTER TABLE tallies COMPACT");
      default -> increment(client, some);
    }
  }

  void verify(SimulatedSqlClient client) throws InterruptedException {
    SimulatedClientAnswer answer = client.ask("SELECT k, n FROM tallies WHERE k > 0 ORDER BY k");
    List<List<Long>> rows =
        expected.entrySet().stream().map(key -> List.of(key.getKey(), key.getValue())).toList();
    simulation.check(
        answer.equals(new SimulatedClientAnswer.Done(rows)),
        "a MERGE was lost or doubled",
        rows + " were confirmed, and the table has " + answer);
  }

  private void increment(SimulatedSqlClient client, int first) throws InterruptedException {
    String merge =
        """
        MERGE INTO tallies t USING generate_series(%d, %d) AS s(k) ON t.k = s.k
        WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (s.k, 1)"""
            .formatted(first, KEYS);
    if (client.write(merge)) {
      LongStream.rangeClosed(first, KEYS).forEach(key -> expected.merge(key, 1L, Long::sum));
    }
  }
}
