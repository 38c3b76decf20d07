package io.stowage.execution.sort;

import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.spill.SpillFile;
import io.stowage.model.expr.Column;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted runs that are all open at once, in rounds.
 *
 * <p>In each round, the smallest last row among the runs' current batches is the bound, and a
 * binary search finds each run's rows up to it. For example, with current batches [1 4 6], [2 3 9]
 * and [7 8], the bound is 6 and the round takes [1 4 6] and [2 3]. If only one run has such rows,
 * they are passed on without a copy. Otherwise they are copied together and radix sorted, which
 * costs the same per row for two runs as for sixty. If one run has nearly all the rows, as when a
 * table has had a few small changes, the others are spliced into it instead.
 *
 * <p>The width of the rows is known only as they are read. If the current batches, or what the runs
 * hold to read them, outgrow memory, half of the open runs are first merged into a spill file,
 * which replaces them.
 */
final class SortedRunMerger implements BatchOperator {
  /**
   * A run that consists of one batch with fewer rows than this does not set the bound, because it
   * is not worth a round of its own.
   */
  private static final int SHORT_RUN_ROWS = 256;

  /**
   * Current batches up to this total size are kept without asking the pool, so that a merge always
   * makes progress.
   */
  private static final int ALWAYS_HELD_BYTES = 4 * Batch.TARGET_BYTES;

  /** Rows are spliced into a run that has at least this many for each of them. */
  private static final int SPLICE_RATIO = 8;

  private final TaskContext context;
  private final BatchSortOrder ordering;
  private final List<Column> columns;

  private final List<BatchOperator> inputs;
  private final List<RunCursor> heads = new ArrayList<>();
  private final MemoryReservation memory;
  private final int batchRows;
  private SortedRowIterator round = SortedRowIterator.NONE;

  SortedRunMerger(
      TaskContext context,
      BatchSortOrder ordering,
      List<BatchOperator> inputs,
      MemoryReservation memory,
      int batchRows) {
    this.context = context;
    this.ordering = ordering;
    this.columns = inputs.getFirst().columns();

    this.inputs = new ArrayList<>(inputs);
    this.memory = memory;
    this.batchRows = batchRows;
    inputs.forEach(input -> heads.add(new RunCursor(input)));
  }

  /** The memory that a row in a run's current batch may come to take. */
  static long bytesToMerge(long bytesPerRow) {
    return 2 * bytesPerRow + RadixRowSorter.BYTES_PER_ROW;
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    if (round.hasNext()) {
      return round.next(batchRows);
    }
    round = SortedRowIterator.NONE;
    fillHeads();
    if (heads.isEmpty()) {
      memory.close();
      return null;
    }
    List<RunCursor> due = markRound();
    long held = heads.stream().mapToLong(head -> head.batch.retainedBytes()).sum();
    if (due.size() == 1) {
      memory.resize(held);
      return due.getFirst().takeRound();
    }
    RunCursor largest = Collections.max(due, Comparator.comparingInt(RunCursor::roundRows));
    int others = due.stream().mapToInt(RunCursor::roundRows).sum() - largest.roundRows();
    if (others * SPLICE_RATIO <= largest.roundRows()
        && others + largest.roundRows() <= 2 * batchRows) {
      Batch spliced = splice(due, largest);
      memory.resize(held + spliced.retainedBytes());
      if (spliced.expandedBytes() <= Batch.TARGET_BYTES) {
        return spliced;
      }
      round = new SortedRowIterator(spliced, IntStream.range(0, spliced.rows()).toArray());
      return round.next(batchRows);
    }
    Batch together = copyRound(due);
    memory.resize(held + together.retainedBytes());
    round = ordering.sort(together, VectorArena.HEAP);
    return round.next(batchRows);
  }

  @Override
  public void close() {
    heads.clear();
    round = SortedRowIterator.NONE;
    memory.close();
    CloseableResource.closeAll(inputs);
  }

  private void fillHeads() {
    context.checkCancelled();
    int open = 0;
    long bytes = 0;
    long reserved = 0;
    while (open < heads.size()) {
      RunCursor head = heads.get(open);
      if (!head.fill(context.pool())) {
        heads.remove(open);
        continue;
      }
      open++;
      bytes += head.bytes;
      reserved += head.reserved;
      if (open > 2 && !hasRoomFor(bytes, reserved)) {
        mergeToFile(Math.max(2, open / 2));
        open = 0;
        bytes = 0;
        reserved = 0;
      }
    }
  }

  /**
   * The runs reserve without asking, so together they are held to what one operator would be
   * granted.
   */
  private boolean hasRoomFor(long batchBytes, long reservedByRuns) {
    return (batchBytes <= ALWAYS_HELD_BYTES || memory.tryResize(2 * batchBytes))
        && (reservedByRuns <= ALWAYS_HELD_BYTES
            || reservedByRuns <= context.pool().allowance(reservedByRuns));
  }

  /** Replaces the first runs by one at the end, which holds no memory until it is reached. */
  private void mergeToFile(int count) {
    List<BatchOperator> first = heads.subList(0, count).stream().map(RunCursor::rest).toList();
    heads.subList(0, count).clear();
    memory.resize(heads.stream().mapToLong(head -> head.bytes).sum());
    SpillFile file = new SpillFile(context, columns);
    try (BatchOperator merge =
        new SortedRunMerger(context, ordering, first, context.reserve(), batchRows)) {
      for (Batch batch = merge.next(); batch != null; batch = merge.next()) {
        file.append(batch);
      }
    }
    inputs.add(file.drain());
    heads.add(new RunCursor(inputs.getLast()));
  }

  /** Marks what each run adds to this round, and returns the runs that add anything. */
  private List<RunCursor> markRound() {
    RunCursor bound = null;
    for (RunCursor head : heads) {
      if (!head.isWholeRun && (bound == null || endsBefore(head, bound))) {
        bound = head;
      }
    }
    List<RunCursor> due = new ArrayList<>();
    for (RunCursor head : heads) {
      head.end = bound == null || head == bound ? head.batch.rows() : firstNotBefore(head, bound);
      if (head.end > head.position) {
        due.add(head);
      }
    }
    return due;
  }

  private boolean endsBefore(RunCursor head, RunCursor other) {
    return ordering.between(head.batch, other.batch).compare(head.last(), other.last()) < 0;
  }

  /**
   * Finds the run's first row that is not before the bound. Rows equal to the bound are left for a
   * later round, so that long runs of one key pass through without a copy.
   */
  private int firstNotBefore(RunCursor head, RunCursor bound) {
    RowComparator order = ordering.between(head.batch, bound.batch);
    int low = head.position;
    int high = order.compare(low, bound.last()) < 0 ? head.batch.rows() : low;
    return firstAtLeast(0, order, bound.last(), low, high);
  }

  /**
   * Sorts the few rows of the other runs, and finds each one's place in the largest. Equal rows
   * keep the order of their runs.
   */
  private Batch splice(List<RunCursor> due, RunCursor largest) {
    int earlier =
        due.subList(0, due.indexOf(largest)).stream().mapToInt(RunCursor::roundRows).sum();
    Batch few = copyRound(due.stream().filter(head -> head != largest).toList());
    RadixRowSorter sorter = ordering.sorter(few);
    sorter.sort(0, few.rows());
    RowComparator order = ordering.between(largest.batch, few);
    int[] chosen = new int[largest.roundRows() + few.rows()];
    int count = 0;
    int next = largest.position;
    for (int row : sorter.rows()) {
      int place = firstAtLeast(row < earlier ? 0 : 1, order, row, next, largest.end);
      while (next < place) {
        chosen[count++] = next++;
      }
      chosen[count++] = largest.batch.rows() + row;
    }
    while (next < largest.end) {
      chosen[count++] = next++;
    }
    largest.position = largest.end;
    return largest.batch.selectWith(few, chosen);
  }

  /**
   * The first of the rows from {@code low} up to {@code high} whose comparison with {@code other}
   * gives at least {@code least}, or else {@code high}.
   */
  private static int firstAtLeast(int least, RowComparator order, int other, int low, int high) {
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (order.compare(middle, other) < least) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private Batch copyRound(List<RunCursor> due) {
    return Batch.concat(due.stream().map(RunCursor::takeRound).toList());
  }

  /** A run's current batch, whose rows from {@code position} on are still to be merged. */
  private static final class RunCursor {
    private final BatchOperator run;
    private Batch batch = Batch.of(0);
    private @Nullable Batch following;
    private boolean isWholeRun;
    private int position;
    private int end;

    /** What the batch, and any that was read ahead, would take written out. */
    private long bytes;

    /** What the task has reserved to read the run, as for a file's dictionaries. */
    private long reserved;

    RunCursor(BatchOperator run) {
      this.run = run;
    }

    /** Whether the run has rows left. */
    boolean fill(MemoryPool pool) {
      if (position < batch.rows()) {
        return true;
      }
      long before = pool.usedHere();
      Batch next = following != null ? following : run.next();
      following = null;
      if (next == null) {
        run.close();
        return false;
      }
      if (batch.rows() == 0 && next.rows() < SHORT_RUN_ROWS) {
        following = run.next();
        isWholeRun = following == null;
      }
      reserved = Math.max(0, reserved + pool.usedHere() - before);
      batch = next;
      position = 0;
      bytes = batch.expandedBytes() + (following == null ? 0 : following.expandedBytes());
      return true;
    }

    /** The rows that are still to be merged. */
    BatchOperator rest() {
      Deque<Batch> inHand = new ArrayDeque<>(List.of(batch.slice(position, batch.rows())));
      if (following != null) {
        inHand.add(following);
      }
      return new RestOfRun(inHand, run);
    }

    int last() {
      return batch.rows() - 1;
    }

    int roundRows() {
      return end - position;
    }

    Batch takeRound() {
      Batch rows = batch.slice(position, end);
      position = end;
      return rows;
    }
  }

  /** Some batches that were read already, and then the rest of their run. */
  private static final class RestOfRun extends SingleInputOperator {
    private final Deque<Batch> inHand;

    RestOfRun(Deque<Batch> inHand, BatchOperator run) {
      super(run);
      this.inHand = inHand;
    }

    @Override
    public @Nullable Batch next() {
      return inHand.isEmpty() ? input.next() : inHand.removeFirst();
    }
  }
}
