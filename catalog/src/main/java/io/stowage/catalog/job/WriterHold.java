package io.stowage.catalog.job;

/**
 * Until when, by the catalog's clock, the writers of a table wait for a background job that
 * rewrites it. It ends with that job's attempt at the latest.
 *
 * @param commitsUntil for the commits of jobs outside transactions
 * @param transactionsUntil for the transactions that have not changed the table yet
 */
public record WriterHold(long commitsUntil, long transactionsUntil) {
  public static final WriterHold NONE = new WriterHold(0, 0);

  /** One that lasts at least so many milliseconds more. */
  public WriterHold extended(long commitsMs, long transactionsMs, long now) {
    return new WriterHold(
        commitsMs == 0 ? commitsUntil : Math.max(commitsUntil, now + commitsMs),
        transactionsMs == 0
            ? transactionsUntil
            : Math.max(transactionsUntil, now + transactionsMs));
  }
}
