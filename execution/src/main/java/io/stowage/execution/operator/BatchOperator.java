package io.stowage.execution.operator;

import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Column;
import io.stowage.model.type.DataType;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A stream of batches that its consumer pulls. An operator owns its inputs, and closes them when it
 * is closed, which may be before its end. Constructors do no work: that starts with {@link #next}.
 */
public interface BatchOperator extends CloseableResource {
  /** What each position of a batch holds. */
  List<Column> columns();

  /** The next batch, which is never empty; or null at the end, and on every call after that. */
  @Nullable Batch next();

  /**
   * Lets this operator lend its batches, and reuse their arrays. The consumer calls this before the
   * first {@link #next}, and so promises to read a batch, and whatever is gathered or computed from
   * it, only on its own thread and only until its next call. It copies the rows that it keeps, for
   * example with {@link Batch#compact}. Without this call, batches last.
   *
   * <p>An operator whose output shares arrays with its input may pass the call on. One that copies
   * what it needs of each input batch may allow reuse whatever its own consumer does.
   */
  default void allowReuse() {}

  /** Reads all batches, for a consumer that keeps nothing of them without copying it. */
  default void forEachLent(Consumer<Batch> consumer) {
    allowReuse();
    for (Batch batch = next(); batch != null; batch = next()) {
      consumer.accept(batch);
    }
  }

  default List<DataType> types() {
    return ColumnPositions.types(columns());
  }

  /**
   * Asks for the rows bucket by bucket: all rows with equal values of these keys are in one bucket,
   * and no batch spans two. It is called before the first {@link #next}. The result is empty if the
   * rows do not lie that way already, and only then may it be called again, with other keys.
   */
  default Optional<BucketCursor> inBuckets(List<Column> keys) {
    return Optional.empty();
  }

  /** Where these columns are in this operator's batches. */
  default int[] positionsOf(List<Column> wanted) {
    return ColumnPositions.positions(wanted, columns());
  }

  /** An operator that returns these batches, skipping the empty ones. */
  static BatchOperator of(List<Column> columns, List<Batch> batches) {
    Iterator<Batch> remaining = batches.stream().filter(batch -> batch.rows() > 0).iterator();
    return new BatchOperator() {
      @Override
      public List<Column> columns() {
        return columns;
      }

      @Override
      public @Nullable Batch next() {
        return remaining.hasNext() ? remaining.next() : null;
      }

      @Override
      public void close() {}
    };
  }
}
