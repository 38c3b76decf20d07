package io.stowage.coordinator.taskplanning;

import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;

/**
 * Decides into how many splits a stage's large tasks are cut, so that they use every core that can
 * help, a free worker can take some from a slow one, and a fault repeats little. Work is counted in
 * shortest splits, which by default take about a tenth of a second.
 *
 * @param splitRows the rows of a shortest split, if they are light, and the most of any split
 * @param weight how many times more work each row of this stage is than a light one
 * @param cores the cores of the cluster
 * @param coresOfHolders the cores that can read one slice
 * @param mostTasks the most that splitting may make of the tasks that it is asked about
 */
record SplitPolicy(
    PhysicalPlan stage,
    long splitRows,
    double weight,
    int cores,
    int coresOfHolders,
    int mostTasks) {
  /** In the unit of {@link WorkEstimate}. */
  private static final double LIGHT_ROW = 50;

  /** Estimates can be far too high, but the rows have been counted. */
  private static final double MOST_WEIGHT = 16;

  /** A shorter task ends before another worker could help with it. */
  private static final int FEWEST_SPLITS_OF_WORK = 4;

  /** With so many, the last split of a slow worker delays its stage by about a fifth. */
  private static final int SPLITS_PER_CORE = 5;

  /** A split has at most so many times the work of a shortest one. */
  private static final int LONGEST_SPLIT = 8;

  /** Likewise for a write, which is cut for its time's sake into no more than a few files. */
  private static final int LONGEST_WRITE = 24;

  private static final int MOST_SMALL_FILES = 8;

  /** Each task has a message and a report, which the coordinator keeps until its job ends. */
  private static final int MOST_TASKS_OF_JOB = 1 << 16;

  /** A stage may take one part in so many of the tasks that its job has left. */
  private static final int SHARES_OF_STAGES = 4;

  /** A job that has none left still gets so many for each stage. */
  private static final int FEWEST_TASKS_ALLOWED = 64;

  /**
   * Each split of a write makes files of its own, so it must write this much for each of its rows.
   */
  private static final int WRITTEN_BYTES_PER_ROW = 64;

  /** Senders' runs on disk are seldom divided more finely, and would be written again. */
  private static final int MOST_SPLITS_TO_FIT = 32;

  /** Splits send the same groups again, but no more than one for this many rows that are read. */
  private static final int ROWS_FOR_EACH_REPEATED_GROUP = 1024;

  /** For a stage that has this much work and reads so many rows, after so many other tasks. */
  static SplitPolicy of(
      PhysicalPlan stage,
      long splitRows,
      double work,
      double rows,
      long earlierTasks,
      ClusterTopology topology) {
    int cores = topology.workers().values().stream().mapToInt(it -> it.spec().cores()).sum();
    return new SplitPolicy(
        stage,
        splitRows,
        Math.clamp(work / Math.max(1, rows) / LIGHT_ROW, 1, MOST_WEIGHT),
        cores,
        Copyset.COPIES * cores / Math.max(1, topology.workers().size()),
        (int)
            Math.max(FEWEST_TASKS_ALLOWED, (MOST_TASKS_OF_JOB - earlierTasks) / SHARES_OF_STAGES));
  }

  /** For a branch of a UNION ALL that reads this part of the stage's rows. */
  SplitPolicy forShare(double share) {
    return new SplitPolicy(
        stage, splitRows, weight, cores, coresOfHolders, (int) Math.max(1, mostTasks * share));
  }

  /** How many shortest splits have as much work as so many rows. */
  double workOf(long rows) {
    return rows * weight / splitRows;
  }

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
                Math.clamp(mostTasks / tasks, 1, MOST_SPLITS_TO_FIT)))
        : 1;
  }

  boolean isOff() {
    return splitRows == Long.MAX_VALUE;
  }

  /** For a task that reads so many rows, and is one of so many. */
  int splitsOf(long rows, int tasks) {
    long work = (long) workOf(rows);
    if (work < FEWEST_SPLITS_OF_WORK) {
      return 1;
    }
    long most = mostTasks / tasks;
    if (stage.operator() instanceof TableWrite) {
      long largeFiles = stage.estimate().bytes() / tasks / splitRows / WRITTEN_BYTES_PER_ROW;
      most = Math.min(most, Math.max(largeFiles, Math.min(work / LONGEST_WRITE, MOST_SMALL_FILES)));
    } else if (NaiveShuffleMeteringPoints.shrinks(stage.operator())
        && stage.estimate().rows() < stage.input().estimate().rows()) {
      most =
          Math.min(
              most,
              rows / ROWS_FOR_EACH_REPEATED_GROUP / Math.max(1, stage.estimate().rows() / tasks));
    }
    long forCores =
        Math.min(SPLITS_PER_CORE * coresOfHolders, Math.ceilDiv(SPLITS_PER_CORE * cores, tasks));
    long wanted = Math.max(forCores, Math.max(rows / splitRows, work / LONGEST_SPLIT));
    return Math.clamp(Math.min(wanted, most), 1, (int) Math.min(work, mostTasks));
  }
}
