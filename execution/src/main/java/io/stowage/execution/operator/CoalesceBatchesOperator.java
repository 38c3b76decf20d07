package io.stowage.execution.operator;

import io.stowage.columns.expression.SelectionVectors;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.expr.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Joins small batches into larger ones, keeping their order. Large ones pass without a copy. */
public final class CoalesceBatchesOperator extends SingleInputOperator {
  private static final int SMALL_ROWS = Batch.TARGET_ROWS / 8;
  private static final int SMALL_BYTES = Batch.TARGET_BYTES / 4;

  private static final int BYTES_PER_VECTOR = 128;

  private @Nullable Batch waiting;
  private VectorArena arena = VectorArena.HEAP;
  private boolean keepsBuckets;

  public CoalesceBatchesOperator(BatchOperator input) {
    super(input);
  }

  @Override
  public void allowReuse() {
    arena = VectorArena.reusing();
    input.allowReuse();
  }

  @Override
  public Optional<BucketCursor> inBuckets(List<Column> keys) {
    Optional<BucketCursor> buckets = input.inBuckets(keys);
    keepsBuckets = buckets.isPresent();
    return buckets;
  }

  @Override
  public @Nullable Batch next() {
    arena.recycle();
    Batch first = waiting != null ? waiting : input.next();
    waiting = null;
    if (first == null || keepsBuckets || isLarge(first)) {
      return first;
    }
    List<Batch> parts = new ArrayList<>();
    int rows = 0;
    long bytes = 0;
    for (Batch batch = first; batch != null; batch = input.next()) {
      if (isLarge(batch)) {
        waiting = batch;
        break;
      }
      parts.add(parts.isEmpty() ? batch.lasting() : batch.compactBeside(parts.getFirst()));
      rows += batch.rows();
      bytes += parts.getLast().expandedBytes() + (long) BYTES_PER_VECTOR * batch.width();
      if (rows > Batch.TARGET_ROWS - SMALL_ROWS || bytes >= Batch.TARGET_BYTES - SMALL_BYTES) {
        break;
      }
    }
    // A lone part is lent too. Otherwise tests with small tables would never get a lent batch here.
    return parts.size() == 1 && arena.lends()
        ? parts.getFirst().copy(SelectionVectors.all(rows), rows, arena)
        : Batch.concat(parts, arena);
  }

  private static boolean isLarge(Batch batch) {
    return batch.rows() >= SMALL_ROWS || batch.expandedBytes() >= SMALL_BYTES;
  }
}
