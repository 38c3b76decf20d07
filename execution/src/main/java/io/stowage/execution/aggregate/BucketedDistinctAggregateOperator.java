package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.hash.GroupIdHashTable;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates buckets that are known to fit memory, with some calls filtered by a mark on the first
 * row of each value in its group. Nothing can spill, so the marks can go by the groups' numbers,
 * and the keys are hashed only once.
 */
final class BucketedDistinctAggregateOperator extends SingleInputOperator {
  private static final int COPIES_OF_KEYS = 4;
  private static final int BYTES_PER_ROW_AND_TABLE = 48;

  private final List<Column> columns;
  private final BucketCursor buckets;
  private final MemoryReservation memory;
  private final int[] keys;
  private final int[] values;
  private final InMemoryAggregationTable groups;
  private final FirstValueMarker marker;
  private final Consumer<Batch> observer;
  private final VectorArena scratch = VectorArena.reusing();
  private VectorArena arena = VectorArena.HEAP;
  private boolean started;
  private int returned;

  /** The first batch of the next bucket. */
  private @Nullable Batch ahead;

  /**
   * Takes over a reservation that {@link #reserve} has filled.
   *
   * @param marked the input's columns, and then the mark
   * @param observer sees each batch with its marks
   */
  BucketedDistinctAggregateOperator(
      Aggregate aggregate,
      List<Column> distinct,
      List<Column> marked,
      BatchOperator input,
      BucketCursor buckets,
      MemoryReservation memory,
      Consumer<Batch> observer) {
    super(AggregateAccumulatorSet.bounded(aggregate, input));
    this.columns = aggregate.columns(List.of());
    this.buckets = buckets;
    this.memory = memory;
    this.observer = observer;
    this.keys = input.positionsOf(aggregate.keys());
    this.values = input.positionsOf(distinct);
    this.groups = new InMemoryAggregationTable(aggregate, marked);
    this.marker = new FirstValueMarker(ColumnPositions.types(distinct));
  }

  /**
   * Asks for the memory of the largest bucket. States of bytes may be of any size, and get none.
   */
  static boolean reserve(Aggregate aggregate, BucketCursor buckets, MemoryReservation memory) {
    if (aggregate.calls().stream().anyMatch(call -> call.stateType().isByteString())) {
      return false;
    }
    double bytes =
        (double) COPIES_OF_KEYS * buckets.mostBytes()
            + (aggregate.calls().size() + 2.0) * BYTES_PER_ROW_AND_TABLE * buckets.mostRows();
    return bytes <= GroupIdHashTable.LARGEST_BYTES && memory.tryResize((long) bytes);
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public void allowReuse() {
    arena = VectorArena.reusing();
  }

  @Override
  public @Nullable Batch next() {
    arena.recycle();
    if (!started) {
      started = true;
      input.allowReuse();
      ahead = input.next();
    }
    if (returned == groups.size()) {
      if (ahead == null) {
        close();
        return null;
      }
      marker.clear(groups.size());
      groups.clear();
      returned = 0;
      for (long bucket = buckets.bucket();
          ahead != null && buckets.bucket() == bucket;
          ahead = input.next()) {
        add(ahead);
      }
    }
    int from = returned;
    returned = groups.endOfBatch(from);
    return groups.results(from, returned, arena);
  }

  private void add(Batch batch) {
    int rows = batch.rows();
    int[] groupOfRow = groups.groupsOf(batch.project(keys));
    int[] marks = scratch.ints(rows);
    marker.mark(batch.project(values), groupOfRow, groups.size(), marks);
    Batch marked = batch.beside(Batch.of(rows, LongVector.truths(marks, null, rows, scratch)));
    observer.accept(marked);
    groups.accumulators().add(marked, groupOfRow);
    scratch.recycle();
  }

  @Override
  public void close() {
    memory.close();
    input.close();
  }
}
