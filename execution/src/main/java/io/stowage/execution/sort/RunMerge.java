package io.stowage.execution.sort;

import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchBuilder;
import io.stowage.execution.memory.Reservation;
import io.stowage.execution.operator.Columns;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Resource;
import io.stowage.model.expr.Column;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted runs, all open at once, a round at a time. Of the runs' current batches, the one
 * that ends first sets a bound, and a binary search finds each run's stretch up to it. If only one
 * run has such rows, they are passed on as they are. Otherwise the stretches are copied together
 * and radix sorted, which costs the same for two runs as for sixty.
 */
final class RunMerge implements Operator {
  /** A run that proves to be one batch smaller than this sets no bound: it is not worth a round. */
  private static final int SHORT_RUN_ROWS = 256;

  private final Ordering ordering;
  private final List<Column> columns;
  private final List<DataType> types;
  private final List<Operator> inputs;
  private final List<Head> heads = new ArrayList<>();
  private final Reservation memory;
  private final int batchRows;
  private Permuted round = Permuted.NONE;

  RunMerge(Ordering ordering, List<Operator> inputs, Reservation memory, int batchRows) {
    this.ordering = ordering;
    this.columns = inputs.getFirst().columns();
    this.types = Columns.types(columns);
    this.inputs = inputs;
    this.memory = memory;
    this.batchRows = batchRows;
    inputs.forEach(input -> heads.add(new Head(input)));
  }

  /** The memory that a row in a run's current batch may come to take. */
  static long bytesToMerge(long bytesPerRow) {
    return 2 * bytesPerRow + RowSorter.BYTES_PER_ROW;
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
    round = Permuted.NONE;
    heads.removeIf(head -> !head.fill());
    if (heads.isEmpty()) {
      memory.close();
      return null;
    }
    List<Head> due = markStretches();
    long held = heads.stream().mapToLong(head -> head.batch.retainedBytes()).sum();
    if (due.size() == 1) {
      memory.resize(held);
      return due.getFirst().takeStretch();
    }
    Batch together = copyStretches(due);
    memory.resize(held + together.retainedBytes());
    round = ordering.sort(together);
    return round.next(batchRows);
  }

  @Override
  public void close() {
    heads.clear();
    round = Permuted.NONE;
    memory.close();
    Resource.closeAll(inputs);
  }

  /** Marks what each run adds to this round, and returns the runs that add anything. */
  private List<Head> markStretches() {
    Head bound = null;
    for (Head head : heads) {
      if (!head.isWholeRun && (bound == null || endsBefore(head, bound))) {
        bound = head;
      }
    }
    List<Head> due = new ArrayList<>();
    for (Head head : heads) {
      head.end = bound == null || head == bound ? head.batch.rows() : firstNotBefore(head, bound);
      if (head.end > head.position) {
        due.add(head);
      }
    }
    return due;
  }

  private boolean endsBefore(Head head, Head other) {
    return ordering.between(head.batch, other.batch).compare(head.last(), other.last()) < 0;
  }

  /** Rows equal to the bound wait, so that runs full of one key pass through whole. */
  private int firstNotBefore(Head head, Head bound) {
    RowComparator order = ordering.between(head.batch, bound.batch);
    int low = head.position;
    int high = order.compare(low, bound.last()) < 0 ? head.batch.rows() : low;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (order.compare(middle, bound.last()) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private Batch copyStretches(List<Head> due) {
    int rows = due.stream().mapToInt(head -> head.end - head.position).sum();
    BatchBuilder together = new BatchBuilder(types, rows);
    for (Head head : due) {
      together.appendRange(head.batch, head.position, head.end);
      head.position = head.end;
    }
    return together.build();
  }

  /** A run's current batch, whose rows from {@code position} on are still to be merged. */
  private static final class Head {
    private final Operator run;
    private Batch batch = Batch.of(0);
    private @Nullable Batch following;
    private boolean isWholeRun;
    private int position;
    private int end;

    Head(Operator run) {
      this.run = run;
    }

    /** Whether the run has rows left. */
    boolean fill() {
      if (position < batch.rows()) {
        return true;
      }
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
      batch = next;
      position = 0;
      return true;
    }

    int last() {
      return batch.rows() - 1;
    }

    Batch takeStretch() {
      Batch stretch = batch.slice(position, end);
      position = end;
      return stretch;
    }
  }
}
