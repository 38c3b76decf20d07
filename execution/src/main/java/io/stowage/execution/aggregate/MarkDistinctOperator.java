package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.hash.GroupIdHashTable;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.CoalesceBatchesOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.KeyChangeDetector;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.type.DataType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds a column that is true in the first row of each key, and false in the others. An aggregate
 * that is filtered by it sees each value once, while the other aggregates see all rows.
 *
 * <p>The keys seen are forgotten wherever they cannot return: after each bucket of the input, and
 * after each segment of rows that are grouped by some of the keys. If they outgrow memory before
 * that, the rest of the bucket or segment waits in a {@link TableOverflow}, and is returned in
 * another order.
 */
final class MarkDistinctOperator extends SingleInputOperator {
  /** Stands for the segment's keys in the table. The negative id cannot clash with the plan's. */
  private static final Column SEGMENT = new Column(-1, "segment", DataType.INTEGER);

  private final TaskContext context;
  private final List<Column> columns;

  private final List<Column> tableColumns;
  private final int[] hashed;
  private final @Nullable KeyChangeDetector segments;
  private final MemoryReservation memory;
  private final Deque<TableOverflow> waiting = new ArrayDeque<>();
  private final VectorArena scratch = VectorArena.reusing();
  private VectorArena arena = VectorArena.HEAP;
  private BucketCursor buckets = BucketCursor.SINGLE;
  private Optional<List<Column>> bucketKeys = Optional.empty();
  private long bucket;
  private GroupIdHashTable seen;
  private @Nullable TableOverflow overflow;

  /** The rows of the overflow's bucket whose keys are in the table. */
  private @Nullable BatchOperator replayed;

  /** Input that begins a bucket or segment, and waits until the overflow has been returned. */
  private @Nullable SegmentedRows postponed;

  /** Rows, and those of them before which all keys can be forgotten, ascending. */
  @SuppressWarnings("ArrayRecordComponent")
  private record SegmentedRows(Batch rows, int[] starts) {}

  /** Marks rows by {@code keys} and {@code segment}, by which the input is grouped already. */
  MarkDistinctOperator(
      TaskContext context,
      List<Column> keys,
      List<Column> segment,
      Column mark,
      BatchOperator input) {
    super(segment.isEmpty() ? input : new CoalesceBatchesOperator(input));
    List<Column> unsorted = keys.stream().filter(key -> !segment.contains(key)).toList();
    this.context = context;
    this.columns = Stream.concat(input.columns().stream(), Stream.of(mark)).toList();

    this.tableColumns = Stream.concat(Stream.of(SEGMENT), unsorted.stream()).toList();
    this.hashed = input.positionsOf(unsorted);
    this.segments = segment.isEmpty() ? null : new KeyChangeDetector(input.positionsOf(segment));
    this.memory = context.reserve();
    this.seen = new GroupIdHashTable(ColumnPositions.types(tableColumns));
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public void allowReuse() {
    arena = VectorArena.reusing();
    input.allowReuse();
  }

  /** Says that the input, which has no segments, comes in buckets of some of the keys. */
  void followBuckets(List<Column> keys, BucketCursor cursor) {
    bucketKeys = Optional.of(keys);
    buckets = cursor;
  }

  @Override
  public Optional<BucketCursor> inBuckets(List<Column> wanted) {
    return bucketKeys.filter(wanted::containsAll).map(_ -> () -> bucket);
  }

  @Override
  public @Nullable Batch next() {
    arena.recycle();
    while (true) {
      SegmentedRows rows = read();
      TableOverflow deferred = overflow;
      if (deferred == null) {
        if (rows != null) {
          return mark(rows);
        }
        if (!replayNextBucket()) {
          memory.close();
          return null;
        }
      } else if (rows == null || !deferAll(rows, deferred)) {
        waiting.addFirst(deferred);
        overflow = null;
        replayNextBucket();
      }
    }
  }

  /** The next rows of the bucket that is being replayed, or else of the input. */
  private @Nullable SegmentedRows read() {
    if (replayed != null) {
      Batch batch = replayed.next();
      return batch == null ? null : new SegmentedRows(batch, new int[0]);
    }
    SegmentedRows rows = postponed;
    postponed = null;
    Batch batch = rows == null ? input.next() : null;
    if (batch != null) {
      int[] starts =
          segments != null ? segments.starts(batch) : new int[buckets.bucket() == bucket ? 0 : 1];
      rows = new SegmentedRows(batch, starts);
    }
    bucket = overflow == null ? buckets.bucket() : bucket;
    return rows;
  }

  /** Defers the rows that continue the overflowing segment, and says whether all of them do. */
  private boolean deferAll(SegmentedRows next, TableOverflow deferred) {
    Batch rows = next.rows();
    int end = next.starts().length == 0 ? rows.rows() : next.starts()[0];
    if (end > 0) {
      Batch continued = rows.slice(0, end);
      deferred.addRows(continued, keysOfOneSegment(continued.project(hashed)));
    }
    if (end < rows.rows()) {
      int[] starts = Arrays.stream(next.starts()).map(start -> start - end).toArray();
      postponed = new SegmentedRows(rows.slice(end, rows.rows()), starts);
    }
    return end == rows.rows();
  }

  /** Goes on to the next bucket of an overflow, or back to the input. False at the input's end. */
  private boolean replayNextBucket() {
    boolean replaying = !waiting.isEmpty();
    replayed = null;
    forget();
    while (replayed == null && !waiting.isEmpty()) {
      replayed = waiting.getFirst().readNext(this::restore);
      if (replayed == null) {
        waiting.removeFirst().close();
      }
    }
    return replaying;
  }

  private Batch mark(SegmentedRows next) {
    Batch rows = next.rows();
    int count = rows.rows();
    int[] starts = next.starts();
    int[] marks = arena.ints(count);
    int last = starts.length == 0 ? 0 : starts[starts.length - 1];
    if (last > 0) {
      mark(segmentNumbers(starts, last).beside(rows.project(hashed).slice(0, last)), marks, 0);
    }
    if (starts.length > 0) {
      forget();
    }
    mark(keysOfOneSegment(rows.project(hashed).slice(last, count)), marks, last);
    makeRoom(count);
    return rows.beside(Batch.of(count, LongVector.truths(marks, null, count, arena)));
  }

  private void mark(Batch keyValues, int[] marks, int at) {
    FirstValueMarker.markNewKeys(seen, keyValues, marks, at);
  }

  /** Numbers the segments of the first rows. The one that is open in the table has the number 0. */
  private Batch segmentNumbers(int[] starts, int rows) {
    scratch.recycle();
    int[] numbers = scratch.ints(rows);
    Arrays.fill(numbers, 0, rows, 0);
    for (int s = 0; s < starts.length - 1; s++) {
      numbers[starts[s]] = 1;
    }
    for (int row = 0, number = 0; row < rows; row++) {
      number += numbers[row];
      numbers[row] = number;
    }
    return Batch.of(rows, LongVector.coded(numbers, 0, 1, starts.length, null, rows, scratch));
  }

  private static Batch keysOfOneSegment(Batch keyValues) {
    return Batch.of(keyValues.rows(), LongVector.constant(0, keyValues.rows())).beside(keyValues);
  }

  private void restore(Batch entries) {
    if (overflow != null) {
      overflow.addEntries(entries, entries);
    } else {
      seen.insert(entries);
      makeRoom(entries.rows());
    }
  }

  /** Reserves memory for this many more keys, or else moves the keys to an overflow. */
  private void makeRoom(int rows) {
    if (TableOverflow.reserve(memory, seen.size(), seen.bytesWith(rows), waiting.size())) {
      return;
    }
    overflow = new TableOverflow(context, tableColumns, input.columns(), waiting.size());
    int step = seen.keysPerBatch(0);
    for (int from = 0; from < seen.size(); from += step) {
      Batch entries = seen.keys(from, Math.min(from + step, seen.size()), VectorArena.HEAP);
      overflow.addEntries(entries, entries);
    }
    dropTable();
  }

  private void forget() {
    if (TableOverflow.isWorthClearing(seen.size(), seen.bytes())) {
      seen.clear();
    } else {
      dropTable();
    }
  }

  private void dropTable() {
    seen = new GroupIdHashTable(ColumnPositions.types(tableColumns));
    memory.close();
  }

  @Override
  public void close() {
    List<CloseableResource> all = new ArrayList<>(waiting);
    if (overflow != null) {
      all.add(overflow);
    }
    all.add(input);
    waiting.clear();
    overflow = null;
    dropTable();
    CloseableResource.closeAll(all);
  }
}
