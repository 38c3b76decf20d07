package io.stowage.execution.operator;

import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Column;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Closes and forgets its input as soon as that has ended. An operator may still refer to its last
 * batch, and through that to all the rows of a sort whose reservation has been given back.
 */
public final class ReleasedAtEndOperator implements BatchOperator {
  private final List<Column> columns;
  private @Nullable BatchOperator input;

  public ReleasedAtEndOperator(BatchOperator input) {
    this.columns = input.columns();
    this.input = input;
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public void allowReuse() {
    if (input != null) {
      input.allowReuse();
    }
  }

  @Override
  public Optional<BucketCursor> inBuckets(List<Column> keys) {
    return input == null ? Optional.empty() : input.inBuckets(keys);
  }

  @Override
  public @Nullable Batch next() {
    Batch batch = input == null ? null : input.next();
    if (batch == null) {
      close();
    }
    return batch;
  }

  @Override
  public void close() {
    BatchOperator ended = input;
    input = null;
    if (ended != null) {
      ended.close();
    }
  }
}
