package io.stowage.execution.window;

import io.stowage.columns.vector.Vector;
import io.stowage.execution.aggregate.AggregateAccumulator;
import io.stowage.execution.aggregate.AggregateArgumentReader;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.WindowCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes an aggregate over a sliding frame: the rows from {@code low} up to {@code high}, both of
 * which only advance.
 *
 * <p>Accumulators can combine states but cannot remove a row, so this uses the two-stack queue
 * algorithm. Each row of the <em>front</em>, up to {@code middle}, has the state of itself and all
 * later rows of the front. The rows after the front share one state. For a SUM over [1 2 3 | 4 5]
 * the front holds 6, 5 and 3 and the rest holds 9, so the frame's sum is 6 + 9, and after the first
 * row has left it is 5 + 9. When the front is used up, a new one is built.
 *
 * <p>A front stays within one block of rows, and whole blocks are queued in the same way. So each
 * row costs constant time, and a frame of any width needs only one state per block.
 */
final class SlidingFrameAggregator {
  private static final int BLOCK_BITS = 10;
  private static final int BLOCK = 1 << BLOCK_BITS;

  // The accumulator's groups: results, the front's rows, other tasks' rows, two totals, and then a
  // group per block.
  private static final int RESULTS = 0;
  private static final int FRONT = RESULTS + BLOCK;
  private static final int EARLIER_TASKS = FRONT + BLOCK;
  private static final int LATER_TASKS = EARLIER_TASKS + 1;
  private static final int AFTER_FRONT = LATER_TASKS + 1;
  private static final int AFTER_FOLDED = AFTER_FRONT + 1;
  private static final int BLOCKS = AFTER_FOLDED + 1;

  /** Growth is reported in steps of this size. */
  private static final int REPORTED_BYTES = 64 << 10;

  private final AggregateAccumulator states;
  private final Runnable onGrowth;
  private long reportedBytes;
  private final boolean isText;
  private final boolean rowsLeave;

  /** A frame that starts or ends at these rows goes on in other tasks. They are -1 if none does. */
  private final long openStart;

  private final long openEnd;

  private final WindowColumnCursor entering;
  private final WindowColumnCursor leaving;

  private final List<Vector> results = new ArrayList<>();
  private int pendingResults;
  private long low;
  private long middle;
  private long high;

  /** Blocks are counted from this row. */
  private long origin;

  private int blocks;
  private int releasedBlocks;

  /** The groups that the latest front took. */
  private int frontStart;

  private int frontEnd;

  /** Each block before this has the state of itself and of all the others up to here. */
  private int folded;

  /** {@link #AFTER_FOLDED} covers the blocks from {@link #folded} up to this. */
  private int summed;

  /** {@code onGrowth} is told when {@link #bytes} has risen, and may end the task. */
  SlidingFrameAggregator(
      WindowCall.FramedAggregate call,
      WindowRowBuffer pages,
      List<Column> columns,
      WindowCarry carry,
      Runnable onGrowth) {
    this.onGrowth = onGrowth;
    AggregateArgumentReader argument = new AggregateArgumentReader(call.aggregate(), columns);
    this.states = AggregateAccumulator.of(call.aggregate());
    this.isText = call.output().type().isByteString();
    this.rowsLeave = call.frame().start().isPresent();
    this.entering = new WindowColumnCursor(pages, argument::read);
    this.leaving = new WindowColumnCursor(pages, argument::read);

    states.grow(BLOCKS);
    Column output = call.output();
    this.openStart =
        !rowsLeave && takeOver(carry.before().states().get(output), EARLIER_TASKS) ? 0 : -1;
    this.openEnd =
        call.frame().end().isEmpty() && takeOver(carry.after().states().get(output), LATER_TASKS)
            ? carry.rows()
            : -1;
  }

  private boolean takeOver(@Nullable Vector others, int group) {
    if (others != null) {
      int[] groups = new int[others.size()];
      Arrays.fill(groups, group);
      states.merge(others, groups);
    }
    return others != null;
  }

  void slideTo(long from, long to) {
    if (from >= high) {
      restartAt(from);
    } else if (from > middle) {
      buildFront(from);
      sumAfterFront();
    }
    low = from;
    while (high < to) {
      enter(to);
    }
  }

  /** Records the aggregate of the current frame as the next result. */
  void noteResult() {
    if (pendingResults == BLOCK) {
      flushResults();
    }
    int result = RESULTS + pendingResults++;
    states.combine(result, AFTER_FRONT);
    if (low < middle) {
      states.combine(result, frontOf(low));
    }
    if (low == openStart) {
      states.combine(result, EARLIER_TASKS);
    }
    if (high == openEnd) {
      states.combine(result, LATER_TASKS);
    }
  }

  /** The results noted since the last call. */
  Vector takeResults() {
    flushResults();
    Vector all = Vector.concat(results);
    results.clear();

    return all;
  }

  long bytes() {
    return states.bytes();
  }

  long firstRowNeeded() {
    return rowsLeave ? middle : high;
  }

  private void restartAt(long row) {
    states.reset(AFTER_FRONT);
    if (blocks > 0) {
      states.reset(AFTER_FOLDED, BLOCKS + blocks);
      blocks = 0;
      folded = 0;
      summed = 0;
      releasedBlocks = 0;
    }
    origin = row;
    middle = row;
    high = row;
  }

  /** Adds the next rows, as far as they lie in one page and one block. */
  private void enter(long limit) {
    int first = entering.seek(high);
    int block = blockOf(high);
    int count = (int) (Math.min(Math.min(limit, entering.end()), startOf(block + 1)) - high);
    states.addRange(entering.vector(), first, first + count, AFTER_FRONT);
    if (rowsLeave && block > blockOf(low)) {
      blocks = block + 1;
      states.grow(BLOCKS + blocks);
      states.addRange(entering.vector(), first, first + count, BLOCKS + block);
    }
    high += count;
    reportGrowth();
  }

  /**
   * Frees the texts of the previous front and of the blocks up to this row's, which are no longer
   * in any frame.
   */
  private void releaseBefore(long row) {
    states.reset(frontStart, frontEnd);
    for (; releasedBlocks < Math.min(blocks, blockOf(row) + 1); releasedBlocks++) {
      states.reset(BLOCKS + releasedBlocks);
    }
  }

  private void buildFront(long from) {
    if (isText) {
      releaseBefore(from);
    }
    middle = Math.min(high, startOf(blockOf(from) + 1));
    int first = frontOf(from);
    int last = frontOf(middle - 1);
    states.reset(first, last + 1);
    frontStart = first;
    frontEnd = last + 1;
    // From the back, so that only texts which beat all later ones are copied.
    for (int group = last; group >= first; group--) {
      if (group < last) {
        states.combine(group, group + 1);
      }
      int row = leaving.seek(from + group - first);
      states.addRange(leaving.vector(), row, row + 1, group);
      reportGrowth();
    }
  }

  private void reportGrowth() {
    if (isText && Math.abs(states.bytes() - reportedBytes) > REPORTED_BYTES) {
      reportedBytes = states.bytes();
      onGrowth.run();
    }
  }

  private void sumAfterFront() {
    states.reset(AFTER_FRONT);
    if (middle == high) {
      return;
    }
    int first = blockOf(middle);
    int growing = blockOf(high - 1);
    if (first >= folded) {
      for (int block = growing - 1; block > first; block--) {
        states.combine(BLOCKS + block - 1, BLOCKS + block);
      }
      states.reset(AFTER_FOLDED);
      folded = growing;
      summed = growing;
    }
    for (; summed < growing; summed++) {
      states.combine(AFTER_FOLDED, BLOCKS + summed);
    }
    if (first < folded) {
      states.combine(AFTER_FRONT, BLOCKS + first);
    }
    states.combine(AFTER_FRONT, AFTER_FOLDED);
    states.combine(AFTER_FRONT, BLOCKS + growing);
  }

  private void flushResults() {
    results.add(states.results(RESULTS, RESULTS + pendingResults));
    states.reset(RESULTS, RESULTS + pendingResults);
    pendingResults = 0;
  }

  private int blockOf(long row) {
    return (int) ((row - origin) >>> BLOCK_BITS);
  }

  private long startOf(int block) {
    return origin + ((long) block << BLOCK_BITS);
  }

  private int frontOf(long row) {
    return FRONT + (int) ((row - origin) & (BLOCK - 1));
  }
}
