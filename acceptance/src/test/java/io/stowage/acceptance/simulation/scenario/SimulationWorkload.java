package io.stowage.acceptance.simulation.scenario;

import com.google.common.collect.Sets;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * The clients' statements, and a model that every answer is checked against. Batches of rows are
 * inserted into {@code entries} while it is split and given new layouts. Queries join it to {@code
 * weights}, so that a row which is missed, duplicated or misrouted changes its batch's count or
 * sum. The table {@code counter} is incremented by replacing itself, which shows lost and repeated
 * updates.
 */
final class SimulationWorkload {
  private static final int KEYS = 24;
  private static final List<String> LAYOUTS =
      List.of(
          "PARTITIONED BY HASH (k) SORTED BY (k)",
          "PARTITIONED BY HASH (k) PARTITIONS 2",
          "PARTITIONED BY HASH (v) PARTITIONS 3 SORTED BY (k)",
          "PARTITIONED BY RANGE (k) BOUNDS (8, 16) SORTED BY (k)");
  private static final String DIGEST =
      "SELECT batch, count(*) AS n, CAST(sum(e.v * w.v) AS BIGINT) AS total"
          + " FROM entries e JOIN weights w ON e.k = w.k GROUP BY batch";

  /** The same answer, by way of a recursion of two rounds that collects the factors in an array. */
  private static final String DIGEST_IN_ROUNDS =
"""
WITH RECURSIVE factors AS (
  SELECT batch, k, ARRAY[v::bigint] AS vs FROM entries
  UNION ALL SELECT batch, k, vs || w.v::bigint FROM factors JOIN weights w USING (k) WHERE cardinality(vs) = 1)
SELECT batch, count(*) AS n, CAST(sum(vs[1] * weight) AS BIGINT) AS total FROM factors, unnest(vs[2:]) weight GROUP BY batch
""";

  private final SimulationEventLoop simulation;
  private final Set<Long> sent = new TreeSet<>();
  private final Set<Long> confirmed = new TreeSet<>();
  private final Set<Long> failed = new TreeSet<>();
  private final Set<Long> seen = new TreeSet<>();

  /**
   * For each table that stores the result of the digest query, the batches that it must contain.
   */
  private final Map<String, Set<Long>> digests = new TreeMap<>();

  private final Set<String> neverMade = new TreeSet<>();

  /** Each run uses only a few kinds of step, so that in some runs one kind often races itself. */
  private final List<Integer> mix;

  private long increments;
  private int names;
  private int reads;

  SimulationWorkload(SimulationEventLoop simulation) {
    this.simulation = simulation;
    this.mix = simulation.random().ints(4, 0, 10).boxed().toList();
  }

  void prepare(SimulatedSqlClient client) throws InterruptedException {
    String weightsLayout = simulation.chance(0.2) ? "REPLICATED" : simulation.anyOf(LAYOUTS);
    for (String sql :
        List.of(
            "CREATE TABLE entries (batch BIGINT, k BIGINT, v BIGINT) " + simulation.anyOf(LAYOUTS),
            "CREATE TABLE weights %s AS SELECT k, k * k AS v FROM %s"
                .formatted(weightsLayout, keys()),
            "CREATE TABLE counter AS SELECT CAST(0 AS BIGINT) AS n")) {
      while (!client.write(sql)) {
        client.pause();
      }
    }
  }

  void step(SimulatedSqlClient client) throws InterruptedException {
    switch (simulation.chance(0.2) ? 0 : simulation.anyOf(mix)) {
      case 0, 1 -> insert(client);
      case 2, 3 -> {
        client.write("ALTER TABLE entries SET " + simulation.anyOf(LAYOUTS));
        if (simulation.chance(0.3)) {
          client.write(
              "ALTER TABLE entries ALTER v TYPE "
                  + simulation.anyOf(List.of("NUMERIC(20)", "BIGINT")));
        }
      }
      case 4 ->
          client.write(
              "ALTER TABLE %s SPLIT PARTITION 0"
                  .formatted(simulation.anyOf(List.of("entries", "weights"))));
      case 5 -> store(client);
      case 6, 7 -> increment(client);
      default -> read(client);
    }
  }

  void read(SimulatedSqlClient client) throws InterruptedException {
    query(client, DIGEST);
    if (++reads % 4 == 0) {
      query(client, DIGEST_IN_ROUNDS);
    }
  }

  /** Once every write has its outcome, the tables must be exactly what those outcomes say. */
  void verify(SimulatedSqlClient client) throws InterruptedException {
    verify(client, DIGEST);
    for (var digest : digests.entrySet()) {
      checkDigest(rowsOf(client, "SELECT * FROM " + digest.getKey()), digest.getValue());
    }
    List<List<Long>> counter = rowsOf(client, "SELECT n FROM counter");
    simulation.check(
        counter.equals(List.of(List.of(increments))),
        "an increment was lost or doubled",
        increments + " were confirmed, and the table has " + counter);
  }

  /** Checks a query that gives the digest of {@code entries}, once every write has its outcome. */
  void verify(SimulatedSqlClient client, String digest) throws InterruptedException {
    checkDigest(rowsOf(client, digest), confirmed);
  }

  /** The tables whose jobs were reported failed. */
  Set<String> neverMade() {
    return neverMade;
  }

  void insert(SimulatedSqlClient client) throws InterruptedException {
    long batch = sent.size() + 1L;
    sent.add(batch);
    (client.write("INSERT INTO entries " + rowsOfBatch(batch)) ? confirmed : failed).add(batch);
    simulation.check(Collections.disjoint(seen, failed), "rows of a failed job were seen", batch);
  }

  private void store(SimulatedSqlClient client) throws InterruptedException {
    String table = "digest" + names++;
    Set<Long> due = requiredBatches();
    if (client.write("CREATE TABLE %s AS %s".formatted(table, DIGEST))) {
      digests.put(table, due);
    } else {
      neverMade.add(table);
    }
  }

  private void increment(SimulatedSqlClient client) throws InterruptedException {
    if (client.write("CREATE OR REPLACE TABLE counter AS SELECT n + 1 AS n FROM counter")) {
      increments++;
    }
  }

  /** Checks a query that gives the digest of {@code entries}, if it succeeds. */
  void query(SimulatedSqlClient client, String digest) throws InterruptedException {
    Set<Long> due = requiredBatches();
    if (client.ask(digest) instanceof SimulatedClientAnswer.Done(List<List<Long>> rows)) {
      checkDigest(rows, due);
    }
  }

  /** The batches that a job which starts now must see. */
  private Set<Long> requiredBatches() {
    return Set.copyOf(Sets.union(confirmed, seen));
  }

  private void checkDigest(List<List<Long>> rows, Set<Long> due) {
    Set<Long> batches = new TreeSet<>();
    for (List<Long> row : rows) {
      long batch = row.getFirst();

      simulation.check(batches.add(batch) && row.equals(digestOf(batch)), "a wrong answer", rows);
      simulation.check(
          sent.contains(batch) && !failed.contains(batch), "rows of a failed job were seen", batch);
    }
    simulation.check(
        batches.containsAll(due), "confirmed rows were lost", Sets.difference(due, batches));
    seen.addAll(batches);
  }

  private List<List<Long>> rowsOf(SimulatedSqlClient client, String sql)
      throws InterruptedException {
    SimulatedClientAnswer answer = client.ask(sql);
    if (answer instanceof SimulatedClientAnswer.Done(List<List<Long>> rows)) {
      return rows;
    }
    throw new AssertionError("a query failed after the faults had ended: " + answer);
  }

  static String rowsOfBatch(long batch) {
    return "SELECT %d, k, k + %d FROM %s".formatted(batch, batch, keys());
  }

  /** A batch's row in the digest: its number, its count of rows and a weighted sum. */
  static List<Long> digestOf(long batch) {
    return List.of(
        batch, (long) KEYS, LongStream.rangeClosed(1, KEYS).map(k -> (k + batch) * k * k).sum());
  }

  private static String keys() {
    return "(SELECT CAST(i AS BIGINT) AS k FROM generate_series(1, %d) AS s(i)) AS keys"
        .formatted(KEYS);
  }
}
