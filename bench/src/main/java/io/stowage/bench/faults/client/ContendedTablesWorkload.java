package io.stowage.bench.faults.client;

import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.TaggedWriteSummary;
import io.stowage.bench.faults.history.WriteEffect;
import io.stowage.bench.workload.WorkloadTable;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * Small tables that several clients write, read and re-partition concurrently. Batches of rows are
 * appended to {@code ledger} and replace {@code bulletin}. {@code berths} and {@code cargo} keep
 * their rows. All but {@code bulletin} keep changing their layouts.
 *
 * <p>Each table is read through a join on {@code k} in which every row has a match. So a row that
 * is in the wrong partition or out of order is missing from the result.
 */
final class ContendedTablesWorkload {
  private static final int KEYS = 2_000;
  private static final int CARGO_PER_BERTH = 3;
  private static final int LARGEST_BATCH = 300;
  private static final int STRIDE = 37;
  private static final int MOST_PARTITIONS = 7;
  private static final int QUAYS = 17;
  private static final String LAYOUT = "PARTITIONED BY HASH (k) PARTITIONS 4 SORTED BY (k)";

  private static final List<String> REARRANGED = List.of("ledger", "berths", "cargo");
  private static final List<String> TALLIED = List.of("ledger", "bulletin");

  private final AtomicLong tags = new AtomicLong();
  private final AtomicLong joins = new AtomicLong();

  /** The two tables whose rows never change. */
  static List<WorkloadTable> fixed() {
    return List.of(
        new WorkloadTable.Computed(
            "berths",
            LAYOUT,
            "SELECT i AS k, i %% %d AS quay FROM %s".formatted(QUAYS, series(KEYS))),
        new WorkloadTable.Computed(
            "cargo",
            LAYOUT,
            "SELECT i %% %d AS k, i AS v FROM %s".formatted(KEYS, series(KEYS * CARGO_PER_BERTH))));
  }

  /** Creates the two tables that are written to. Returns whether that succeeded. */
  boolean open(ReadBackClient analyst) throws IOException, InterruptedException {
    TaggedWriteSummary first = nextBatch(analyst.random());
    return analyst
            .write("ledger", new WriteEffect.Append(first), replacing("ledger", first))
            .reply()
            .ok()
        && analyst
            .write("bulletin", new WriteEffect.Replace(first), replacing("bulletin", first))
            .reply()
            .ok();
  }

  void append(ReadBackClient analyst) throws IOException, InterruptedException {
    TaggedWriteSummary batch = nextBatch(analyst.random());
    analyst.write("ledger", new WriteEffect.Append(batch), "INSERT INTO ledger " + rows(batch));
  }

  void replace(ReadBackClient analyst) throws IOException, InterruptedException {
    TaggedWriteSummary batch = nextBatch(analyst.random());
    analyst.write("bulletin", new WriteEffect.Replace(batch), replacing("bulletin", batch));
  }

  void tally(ReadBackClient analyst) throws IOException, InterruptedException {
    for (String table : TALLIED) {
      analyst.client().tally(table, tallyOf(table));
    }
  }

  static String tallyOf(String table) {
    return "SELECT t.tag, count(*), sum(t.v) FROM %s t JOIN berths b ON b.k = t.k GROUP BY t.tag"
        .formatted(table);
  }

  void join(ReadBackClient analyst) throws IOException, InterruptedException {
    String table = "manifest" + joins.incrementAndGet();
    String query =
        """
        SELECT b.k, b.quay, count(*) AS items, max(c.v) AS last_item
        FROM berths b JOIN cargo c ON c.k = b.k WHERE b.quay <> %d GROUP BY b.k, b.quay"""
            .formatted(analyst.random().nextInt(QUAYS));
    analyst.create(table, "", query, false);
    analyst.drop(table);
  }

  /** The table that {@link #join} has most recently begun to create, and then drops. */
  String latestJoinOutput() {
    return "manifest" + joins.get();
  }

  void rearrange(ReadBackClient analyst) throws IOException, InterruptedException {
    Random random = analyst.random();
    String table = REARRANGED.get(random.nextInt(REARRANGED.size()));
    int partitions = 1 + random.nextInt(MOST_PARTITIONS);
    int bound = 1 + random.nextInt(KEYS / 2);
    String layout =
        switch (random.nextInt(4)) {
          case 0 -> "RANGE (k) BOUNDS (%d, %d) SORTED BY (k)".formatted(bound, 2 * bound);
          case 1 ->
              "HASH (%s) PARTITIONS %d"
                  .formatted(table.equals("berths") ? "quay" : "v", partitions);
          case 2 -> "HASH (k) PARTITIONS %d SORTED BY (k DESC)".formatted(partitions);
          default -> "HASH (k) PARTITIONS %d SORTED BY (k)".formatted(partitions);
        };
    String alter = "ALTER TABLE " + table;
    FaultHistoryEvent.Write change =
        analyst.write(table, new WriteEffect.Rearrange(), alter + " SET PARTITIONED BY " + layout);
    if (change.reply().ok() && layout.startsWith("HASH")) {
      analyst.write(
          table,
          new WriteEffect.Rearrange(),
          alter + " SPLIT PARTITION " + random.nextInt(partitions));
    }
  }

  TaggedWriteSummary nextBatch(Random random) {
    return batch(tags.incrementAndGet(), 1 + random.nextInt(LARGEST_BATCH));
  }

  private static TaggedWriteSummary batch(long tag, long rows) {
    return new TaggedWriteSummary(tag, rows, LongStream.range(0, rows).map(i -> tag + i * i).sum());
  }

  static String replacing(String table, TaggedWriteSummary batch) {
    return "CREATE OR REPLACE TABLE %s %s AS %s".formatted(table, LAYOUT, rows(batch));
  }

  static String rows(TaggedWriteSummary batch) {
    return "SELECT CAST(%1$d AS BIGINT) AS tag, (%1$d + i * %2$d) %% %3$d AS k, %1$d + i * i AS v FROM %4$s"
        .formatted(batch.tag(), STRIDE, KEYS, series(batch.rows()));
  }

  private static String series(long rows) {
    return "(SELECT CAST(i AS BIGINT) AS i FROM generate_series(0, %d) AS g(i)) AS series"
        .formatted(rows - 1);
  }
}
