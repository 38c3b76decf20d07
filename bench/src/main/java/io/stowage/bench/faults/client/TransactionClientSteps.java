package io.stowage.bench.faults.client;

import io.stowage.bench.faults.history.TaggedWriteSummary;
import io.stowage.bench.faults.history.WriteEffect;
import java.io.IOException;

/**
 * Clients that send transactions. A transfer appends half of a batch of rows to {@code debits} and
 * the other half to {@code credits}, and a reader adds both up through a view, so that half a
 * transaction shows as a partial batch. One client replaces {@code gazette} by two renames, as dbt
 * does. Each transaction has a job key, and is sent again under it like any job.
 */
final class TransactionClientSteps {
  private final ContendedTablesWorkload batches;
  private volatile boolean open;

  TransactionClientSteps(ContendedTablesWorkload batches) {
    this.batches = batches;
  }

  /** Only one client may do this. It also creates the tables, once the cluster's version allows. */
  void swap(ReadBackClient analyst) throws IOException, InterruptedException {
    TaggedWriteSummary batch = batches.nextBatch(analyst.random());
    if (open) {
      analyst.write(
          "gazette",
          new WriteEffect.Replace(batch),
          """
      BEGIN; %s;
      ALTER TABLE IF EXISTS gazette RENAME TO gazette_old; ALTER TABLE gazette_new RENAME TO gazette;
      DROP TABLE IF EXISTS gazette_old; COMMIT"""
              .formatted(ContendedTablesWorkload.replacing("gazette_new", batch)));
    } else {
      String sql =
          """
      BEGIN; %s; CREATE TABLE credits (tag BIGINT, k BIGINT, v BIGINT) PARTITIONED BY HASH (v);
      CREATE VIEW postings AS SELECT * FROM debits UNION ALL SELECT * FROM credits; COMMIT"""
              .formatted(ContendedTablesWorkload.replacing("debits", batch));
      open = analyst.write("debits", new WriteEffect.Append(batch), sql).reply().ok();
    }
  }

  /** One transfer in four is rolled back, and no reader may ever see its rows. */
  void transfer(ReadBackClient analyst) throws IOException, InterruptedException {
    if (open) {
      TaggedWriteSummary batch = batches.nextBatch(analyst.random());
      String writes =
          """
      BEGIN; CREATE TEMP TABLE staged AS %s;
      INSERT INTO debits SELECT * FROM staged WHERE v %% 2 = 0;
      INSERT INTO credits SELECT * FROM staged WHERE v %% 2 = 1;
      DROP TABLE staged;"""
              .formatted(ContendedTablesWorkload.rows(batch));
      if (analyst.random().nextInt(4) == 0) {
        analyst.client().sendUnrecorded(writes + "ROLLBACK");
      } else {
        analyst.write("debits", new WriteEffect.Append(batch), writes + "COMMIT");
      }
    }
  }

  void tally(ReadBackClient analyst) throws IOException, InterruptedException {
    if (open) {
      analyst.client().tally("debits", ContendedTablesWorkload.tallyOf("postings"));
      analyst.client().tally("gazette", ContendedTablesWorkload.tallyOf("gazette"));
    }
  }
}
