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
 * Further clients that send transactions and renames, and a model of what they may see.
 *
 * <p>A transfer inserts one batch into {@code debits} and into {@code credits}, by way of a
 * temporary table, so a reader must find the same batches in both. It reads them through a view
 * that joins a table which is renamed back and forth. The table {@code edition} is swapped for its
 * successor as dbt does it, so its number shows lost and repeated transactions. The table {@code
 * parts} gets batches that are cut into one transaction for each row.
 */
final class TransactionWorkload {
  private static final String BALANCE =
      """
      CREATE VIEW balance AS
      SELECT batch, count(*) AS n, CAST(sum(e.v * w.v) AS BIGINT) AS total, side
      FROM (SELECT 0 AS side, * FROM debits UNION ALL SELECT 1, * FROM credits) e
      JOIN rates_0 w ON e.k = w.k GROUP BY batch, side""";

  private static final String SWAP =
      """
      BEGIN; ALTER TABLE edition RENAME TO edition_old;
      CREATE TABLE edition_new AS SELECT n + 1 AS n FROM edition_old;
      ALTER TABLE edition_new RENAME TO edition; DROP TABLE edition_old; COMMIT""";

  private final SimulationEventLoop simulation;
  private final Set<Long> confirmed = new TreeSet<>();
  private final Set<Long> neverPublished = new TreeSet<>();
  private final Set<Long> seen = new TreeSet<>();
  private final Map<Long, Boolean> cutBatches = new TreeMap<>();
  private long batches;
  private long editions;
  private long erasuresBegun;
  private long erasuresEnded;
  private int renames;
  private boolean renaming;

  TransactionWorkload(SimulationEventLoop simulation) {
    this.simulation = simulation;
  }

  void prepare(SimulatedSqlClient client) throws InterruptedException {
    String tables =
        """
        BEGIN; CREATE TABLE debits (batch BIGINT, k BIGINT, v BIGINT) PARTITIONED BY HASH (k);
        CREATE TABLE credits (batch BIGINT, k BIGINT, v BIGINT) UNPARTITIONED PARTITIONS 2;
        CREATE TABLE rates_0 PARTITIONED BY HASH (k) AS SELECT * FROM weights;
        CREATE TABLE parts (batch BIGINT, part BIGINT);
        CREATE TABLE edition AS SELECT CAST(0 AS BIGINT) AS n; %s; COMMIT"""
            .formatted(BALANCE);
    while (!client.write(tables)) {
      client.pause();
    }
  }

  void step(SimulatedSqlClient client) throws InterruptedException {
    switch (simulation.random().nextInt(13)) {
      case 0, 1, 2 -> transfer(client);
      case 3 -> rollBackTransfer(client);
      case 4, 5 -> {
        if (client.write(SWAP)) {
          editions++;
        }
      }
      case 6 -> renameRates(client);
      case 7 -> {
        erasuresBegun++;
        client.write("ALTER TABLE debits COMPACT");
        erasuresEnded++;
      }
      case 10 -> {
        long batch = ++batches;
        cutBatches.put(batch, client.write("INSERT INTO parts VALUES (%d, $1)".formatted(batch)));
      }
      case 11 -> {
        long earlier = erasuresEnded;
        client.queryUnderKey("SELECT count(*) FROM debits", () -> erasuresBegun > earlier);
      }
      case 12 -> {
        neverPublished.add(++batches);
        client.sendKeyLate(transferOf(batches));
      }
      default -> read(client);
    }
  }

  /** Once every transaction has its outcome, the tables must be exactly what those outcomes say. */
  void verify(SimulatedSqlClient client) throws InterruptedException {
    simulation.check(read(client), "a query failed after the faults had ended", BALANCE);
    simulation.check(seen.equals(confirmed), "a transaction was lost", seen);
    SimulatedClientAnswer edition = client.ask("SELECT n FROM edition");
    simulation.check(
        edition.equals(new SimulatedClientAnswer.Done(List.of(List.of(editions)))),
        "a swap was lost or doubled",
        editions + " were confirmed, and the table has " + edition);
    verifyParts(client);
  }

  /** A batch that failed has stored the parts before the failure. */
  private void verifyParts(SimulatedSqlClient client) throws InterruptedException {
    SimulatedClientAnswer answer = client.ask("SELECT batch, part FROM parts ORDER BY batch, part");
    simulation.check(
        answer instanceof SimulatedClientAnswer.Done,
        "a query failed after the faults had ended",
        answer);
    List<List<Long>> rows = ((SimulatedClientAnswer.Done) answer).rows();
    cutBatches.forEach(
        (batch, isConfirmed) -> {
          List<Long> parts =
              rows.stream().filter(row -> row.getFirst().equals(batch)).map(List::getLast).toList();
          simulation.check(
              parts.equals(LongStream.rangeClosed(1, parts.size()).boxed().toList())
                  && isConfirmed == (parts.size() == SimulatedSqlClient.BATCH_PARTS),
              "a part of a batch was lost or doubled",
              batch + " has " + parts);
        });
  }

  private void transfer(SimulatedSqlClient client) throws InterruptedException {
    long batch = ++batches;
    (client.write(transferOf(batch) + "SELECT count(*) FROM credits; COMMIT")
            ? confirmed
            : neverPublished)
        .add(batch);
    simulation.check(
        Collections.disjoint(seen, neverPublished), "a failed transaction was seen", batch);
  }

  /** Half of these end in a ROLLBACK, and the others by closing the session. */
  private void rollBackTransfer(SimulatedSqlClient client) throws InterruptedException {
    long batch = ++batches;
    neverPublished.add(batch);
    client.ask(transferOf(batch) + (simulation.chance(0.5) ? "ROLLBACK" : ""));
  }

  private static String transferOf(long batch) {
    return """
    BEGIN; CREATE TEMP TABLE staged (batch, k, v) AS %s;
    INSERT INTO debits SELECT * FROM staged; INSERT INTO credits SELECT * FROM staged;
    """
        .formatted(SimulationWorkload.rowsOfBatch(batch));
  }

  private void renameRates(SimulatedSqlClient client) throws InterruptedException {
    if (!renaming) {
      renaming = true;
      if (client.write("ALTER TABLE rates_%d RENAME TO rates_%d".formatted(renames, renames + 1))) {
        renames++;
        simulation.count("table renamed under a view");
      }
      renaming = false;
    }
  }

  /** Returns whether the query succeeded. */
  private boolean read(SimulatedSqlClient client) throws InterruptedException {
    Set<Long> due = Set.copyOf(Sets.union(confirmed, seen));
    if (!(client.ask("SELECT * FROM balance")
        instanceof SimulatedClientAnswer.Done(List<List<Long>> rows))) {
      return false;
    }
    List<Set<Long>> sides = List.of(new TreeSet<>(), new TreeSet<>());
    for (List<Long> row : rows) {
      long batch = row.getFirst();
      sides.get(row.getLast().intValue()).add(batch);
      simulation.check(
          row.subList(0, 3).equals(SimulationWorkload.digestOf(batch)), "a wrong answer", rows);
      simulation.check(!neverPublished.contains(batch), "a failed transaction was seen", batch);
    }
    simulation.check(
        sides.getFirst().equals(sides.getLast()), "half a transaction was seen", sides);
    simulation.check(sides.getFirst().containsAll(due), "a transaction was lost", sides);
    seen.addAll(sides.getFirst());
    return true;
  }
}
