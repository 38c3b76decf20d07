package io.stowage.catalog.table;

import java.util.List;

/**
 * Chooses which of one partition's runs to merge, from their sizes alone.
 *
 * <p>A minor compaction is size-tiered. It merges the smallest runs, at least four of them, and
 * includes a run only if the result is at least twice as large as that run. For example, of runs
 * with 1, 1, 1, 1, 4 and 100 MB it merges the first five into 8 MB. It would not touch 1, 1, 1 and
 * 4 MB. Each rewrite of a row therefore at least doubles the size of the run that holds it, so a
 * row is rewritten at most log2(table size / size of its INSERT) times, and a partition keeps a
 * logarithmic number of runs. journal/compaction.md compares this with other policies.
 */
public enum CompactionPolicy {
  /** Merges only where the runs saved are worth the bytes rewritten. */
  MINOR(4),

  /** Merges all runs, up to the limit on the size of one merge. */
  MAJOR(2);

  /** Runs up to this size are merged whatever their ratio: rewriting one costs less than a task. */
  private static final long TINY_RUN_BYTES = 16 << 10;

  /** One task performs a merge, so this bounds how long it occupies a core and a link. */
  private static final long MAX_MERGE_BYTES = 1L << 30;

  /** A minor compaction rewrites a run in which one row in this many is deleted. */
  private static final int PURGE_AT_ONE_IN = 10;

  private final int minRuns;

  CompactionPolicy(int minRuns) {
    this.minRuns = minRuns;
  }

  /** The fewest runs that this policy merges. */
  int minRuns() {
    return minRuns;
  }

  /** Whether a run is rewritten just to get rid of its deleted rows. */
  public boolean purges(long deletedRows, long storedRows) {
    return deletedRows > 0 && (this == MAJOR || deletedRows * PURGE_AT_ONE_IN >= storedRows);
  }

  /** Returns how many of the smallest runs to merge, which may be none. */
  int runsToMerge(List<Long> ascendingSizes) {
    int chosen = 0;
    long total = 0;
    for (int count = 1; count <= ascendingSizes.size(); count++) {
      long largest = ascendingSizes.get(count - 1);
      total += largest;
      boolean worthwhile = this == MAJOR || largest <= TINY_RUN_BYTES || 2 * largest <= total;
      if (count >= minRuns && total <= MAX_MERGE_BYTES && worthwhile) {
        chosen = count;
      }
    }
    return chosen;
  }
}
