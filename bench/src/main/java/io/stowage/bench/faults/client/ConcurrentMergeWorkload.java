package io.stowage.bench.faults.client;

import io.stowage.bench.faults.history.TaggedWriteSummary;
import io.stowage.bench.faults.history.WriteEffect;
import java.io.IOException;
import java.util.List;

/**
 * A table into which several clients MERGE at once, while another inserts, deletes, compacts and
 * re-splits. For each key, {@code accounts} has entries, which carry their write's tag, and one
 * balance, which has the tag 0. One MERGE inserts a batch of entries, and adds them to their
 * balances or opens those.
 *
 * <p>The tally joins each entry to a balance that equals the sum of its key's entries. So a lost
 * update hides entries, and a balance that was opened twice or not deleted doubles them.
 */
final class ConcurrentMergeWorkload {
  private static final String TABLE = "accounts";

  private static final String TALLY =
      """
      SELECT e.tag, count(*), sum(e.v)
      FROM (SELECT *, sum(v) OVER (PARTITION BY k) AS total FROM accounts WHERE tag > 0) e
      JOIN accounts b ON b.k = e.k AND b.tag = 0 AND b.v = e.total GROUP BY e.tag""";

  /** Statements that change neither an entry nor a balance. Rows with the tag -1 are ignored. */
  private static final List<String> DISTURBANCES =
      List.of(
          "INSERT INTO accounts SELECT -1, i, i FROM generate_series(1, 50) AS g(i)",
          "DELETE FROM accounts WHERE tag = -1 AND k % 3 > 0",
          "UPDATE accounts SET v = v WHERE k % 50 = 7",
          "ALTER TABLE accounts COMPACT",
          "ALTER TABLE accounts SPLIT PARTITION 0",
          "ALTER TABLE accounts SET PARTITIONED BY HASH (k) PARTITIONS 3 SORTED BY (k, tag)",
          "ALTER TABLE accounts SET UNPARTITIONED PARTITIONS 3");

  private final ContendedTablesWorkload batches;

  ConcurrentMergeWorkload(ContendedTablesWorkload batches) {
    this.batches = batches;
  }

  /** Creates the table. Returns whether that succeeded. */
  boolean open(ReadBackClient analyst) throws IOException, InterruptedException {
    String create =
        "CREATE TABLE accounts (tag BIGINT, k BIGINT, v BIGINT) PARTITIONED BY HASH (k) SORTED BY (k)";
    return analyst.write(TABLE, new WriteEffect.Maintain(false), create).reply().ok();
  }

  void merge(ReadBackClient analyst) throws IOException, InterruptedException {
    TaggedWriteSummary batch = batches.nextBatch(analyst.random());
    analyst.write(
        TABLE,
        new WriteEffect.Append(batch),
        """
      WITH entries AS (%s)
      MERGE INTO accounts t
      USING (SELECT * FROM entries UNION ALL SELECT 0, k, v FROM entries) s ON t.k = s.k AND t.tag = s.tag
      WHEN MATCHED THEN UPDATE SET v = t.v + s.v
      WHEN NOT MATCHED THEN INSERT VALUES (s.tag, s.k, s.v)"""
            .formatted(ContendedTablesWorkload.rows(batch)));
  }

  void disturb(ReadBackClient analyst) throws IOException, InterruptedException {
    analyst.write(
        TABLE,
        new WriteEffect.Maintain(false),
        DISTURBANCES.get(analyst.random().nextInt(DISTURBANCES.size())));
    tally(analyst);
  }

  void tally(ReadBackClient analyst) throws IOException, InterruptedException {
    analyst.client().tally(TABLE, TALLY);
  }
}
