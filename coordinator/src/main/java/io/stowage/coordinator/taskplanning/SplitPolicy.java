package io.stowage.coordinator.taskplanning;

import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;

/**
 * Decides into how many splits a stage's large tasks are cut, so that a free worker can take some
 * from a slow one, and a fault repeats little.
 *
 * @param splitRows the rows that one split should read
 */
record SplitPolicy(PhysicalPlan stage, long splitRows) {
  /** A shorter task ends before another worker could help with it. */
  private static final int FEWEST_SPLITS_OF_WORK = 4;

  /** Each task has a message and a report that the coordinator keeps. */
  private static final int MOST_TASKS = 1 << 14;

  /**
   * Each split of a write makes files of its own, so it must write this much for each of its rows.
   */
  private static final int WRITTEN_BYTES_PER_ROW = 64;

  /** Senders' runs on disk are seldom divided more finely, and would be written again. */
  private static final int MOST_SPLITS_TO_FIT = 32;

  /** Splits send the same groups again, but no more than one for this many rows that are read. */
  private static final int ROWS_FOR_EACH_REPEATED_GROUP = 1024;

  /**
   * The power of two that lets each split keep its share of these received bytes in memory. Their
   * senders have written them to disk already, and an operator that spilled would do so again. A
   * declared layout gets no more files for that, since every later reader would merge them.
   */
  int splitsToFit(long bytes, long splitBytes, int tasks) {
    boolean keepsRows =
        stage
            .nodes()
            .anyMatch(
                node ->
                    node.operator() instanceof Sort
                        || (node.operator() instanceof HashAggregate
                            && node.estimate().bytes() / tasks > splitBytes / 2));
    boolean isDeclared =
        stage.operator() instanceof TableWrite plan
            && (plan.write().partitioning().isPresent() || !plan.write().order().isEmpty());
    return keepsRows && !isDeclared
        ? Integer.highestOneBit(
            Math.clamp(
                2 * Math.ceilDiv(bytes, splitBytes) - 1,
                1,
                Math.clamp(MOST_TASKS / tasks, 1, MOST_SPLITS_TO_FIT)))
        : 1;
  }

  boolean isOff() {
    return splitRows == Long.MAX_VALUE;
  }

  /** For a task that reads so many rows, and is one of so many. */
  int splitsOf(long rows, int tasks) {
    if (rows / splitRows < FEWEST_SPLITS_OF_WORK) {
      return 1;
    }
    long most = MOST_TASKS / tasks;
    if (stage.operator() instanceof TableWrite) {
      most = Math.min(most, stage.estimate().bytes() / tasks / splitRows / WRITTEN_BYTES_PER_ROW);
    } else if (NaiveShuffleMeteringPoints.shrinks(stage.operator())
        && stage.estimate().rows() < stage.input().estimate().rows()) {
      most =
          Math.min(
              most,
              rows / ROWS_FOR_EACH_REPEATED_GROUP / Math.max(1, stage.estimate().rows() / tasks));
    }
    return (int) Math.max(1, Math.min(rows / splitRows, most));
  }
}
