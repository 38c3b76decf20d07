package io.stowage.execution.sort;

import io.stowage.columns.row.RowPage;
import io.stowage.columns.row.RowUnpacker;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.IdleCoreLender;
import io.stowage.execution.operator.IdleCoreSubtask;
import io.stowage.execution.operator.KeyChangeDetector;
import io.stowage.model.type.DataType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A sample sort, for more rows than fit the cache. The rows are packed once, into ranges of their
 * keys. When its turn comes, a range is unpacked, sorted and returned within the cache. So neither
 * a tie in the first key nor gathering a column touches memory at random. The sort is stable.
 *
 * <p>While the worker has idle cores, they sort the next ranges ahead of the task.
 */
final class RangeSortedRows implements SortedRows {
  /** Fewer rows are sorted faster where they are. */
  static final int FEWEST_ROWS = 1 << 19;

  private static final int ROWS_PER_SUBTASK = 1 << 14;
  private static final int MOST_SUBTASKS = 6;

  /** A range that is still large is split again, unless that has been done this often. */
  private static final int MAX_DEPTH = 2;

  private final List<DataType> types;
  private final BatchSortOrder ordering;
  private final IdleCoreLender cores;
  private final VectorArena arena;
  private final VectorArena scratch = VectorArena.reusing();
  private final RowUnpacker unpacker;
  private final int depth;
  private final List<RowPage> pages;
  private final Deque<IdleCoreSubtask<List<Batch>>> ahead = new ArrayDeque<>();
  private final Deque<Batch> gathered = new ArrayDeque<>();
  private SortedRows current = SortedRowIterator.NONE;
  private int mostAhead;
  private int nextRange;
  private int rowsLeft;

  /**
   * Splits the batches into ranges, and empties their queue.
   *
   * @param arena for the returned batches. It is recycled here.
   */
  RangeSortedRows(
      List<DataType> types,
      Deque<Batch> batches,
      BatchSortOrder ordering,
      IdleCoreLender cores,
      VectorArena arena,
      int depth) {
    long[] prefixes = ordering.prefixes(batches);
    this.types = types;
    this.ordering = ordering;
    this.rowsLeft = prefixes.length;
    this.cores = cores;
    this.arena = arena;
    this.unpacker = new RowUnpacker(types);
    this.depth = depth;
    this.pages = SampledRangeSplitter.split(types, batches, prefixes, cores);
  }

  /**
   * Lets as many subtasks work ahead as fit the reserved memory, if a row takes so much while it is
   * sorted. Returns about the part of that memory that is needed from now on.
   */
  long fitInto(long reserved, long bytesPerRow) {
    int ranges = 1 << pages.getFirst().bucketBits();
    long own =
        pages.stream().mapToLong(RowPage::retainedBytes).sum()
            + bytesPerRow * IntStream.range(0, ranges).map(this::rowsOf).max().orElseThrow();
    long ofSubtask = 2L * ROWS_PER_SUBTASK * bytesPerRow;
    int subtasks = Math.clamp((reserved - own) / ofSubtask, 0, MOST_SUBTASKS + 1);
    // The rows of one are being returned.
    mostAhead = subtasks - 1;
    return Math.min(reserved, own + subtasks * ofSubtask);
  }

  @Override
  public boolean hasNext() {
    return rowsLeft > 0;
  }

  @Override
  public Batch next(int maxRows) {
    while (gathered.isEmpty() && !current.hasNext()) {
      current.close();
      if (ahead.isEmpty()) {
        current = open(nextRange++);
      } else {
        gathered.addAll(ahead.removeFirst().join());
      }
      shareNextRanges();
    }
    Batch batch = gathered.isEmpty() ? current.next(maxRows) : gathered.removeFirst();
    if (batch.rows() > maxRows) {
      gathered.addFirst(batch.slice(maxRows, batch.rows()));
      batch = batch.slice(0, maxRows);
    }
    rowsLeft -= batch.rows();
    return batch;
  }

  private SortedRows open(int range) {
    if (!isSplitAgain(range)) {
      arena.recycle();
      scratch.recycle();
      return ordering.sort(unpack(range, unpacker, arena), scratch);
    }
    Deque<Batch> batches = new ArrayDeque<>();
    for (RowPage page : pages) {
      int end = page.start(range + 1);
      for (int row = page.start(range); row < end; ) {
        row = unpacker.fill(page, row, end);
        batches.add(unpacker.take(VectorArena.HEAP));
      }
    }
    if (haveOneKey(batches)) {
      gathered.addAll(batches);
      return SortedRowIterator.NONE;
    }
    var finer = new RangeSortedRows(types, batches, ordering, cores, arena, depth + 1);
    finer.mostAhead = mostAhead;
    return finer;
  }

  private boolean haveOneKey(Deque<Batch> batches) {
    KeyChangeDetector changes = ordering.changeDetector();
    int keys = 0;
    for (Batch batch : batches) {
      keys += changes.starts(batch).length;
      if (keys > 1) {
        return false;
      }
    }
    return true;
  }

  private void shareNextRanges() {
    int ranges = 1 << pages.getFirst().bucketBits();
    // The cores that work on earlier ranges are no longer counted as idle.
    for (int idle = cores.count(); idle > 0 && ahead.size() < mostAhead; idle--) {
      int from = nextRange;
      for (int rows = 0;
          rows < ROWS_PER_SUBTASK
              && nextRange < ranges
              && rowsOf(nextRange) <= ROWS_PER_SUBTASK; ) {
        rows += rowsOf(nextRange++);
      }
      int to = nextRange;
      if (from == to) {
        return;
      }
      ahead.add(IdleCoreSubtask.start(cores, () -> sortAndGather(from, to)));
    }
  }

  private List<Batch> sortAndGather(int from, int to) {
    RowUnpacker own = new RowUnpacker(types);
    List<Batch> batches = new ArrayList<>();
    for (int range = from; range < to; range++) {
      SortedRows rows = ordering.sort(unpack(range, own, VectorArena.HEAP), VectorArena.HEAP);
      while (rows.hasNext()) {
        Batch lazy = rows.next(Batch.TARGET_ROWS);
        batches.add(Batch.of(lazy.rows(), lazy.columns()));
      }
    }
    return batches;
  }

  private Batch unpack(int range, RowUnpacker by, VectorArena into) {
    pages.forEach(page -> by.add(page, page.start(range), page.start(range + 1)));
    return by.take(into);
  }

  private boolean isSplitAgain(int range) {
    return depth < MAX_DEPTH && rowsOf(range) >= FEWEST_ROWS;
  }

  private int rowsOf(int range) {
    int rows = 0;
    for (RowPage page : pages) {
      rows += page.start(range + 1) - page.start(range);
    }
    return rows;
  }

  @Override
  public void close() {
    CloseableResource.closeAll(ahead);
    ahead.clear();
    current.close();
    pages.forEach(RowPage::close);
  }
}
