package io.stowage.execution.operator;

import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Column;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An operator that is created only when it is first read, because creating it takes time or opens a
 * file.
 */
public final class LazyOperator implements BatchOperator {
  private final List<Column> columns;
  private final Supplier<BatchOperator> maker;
  private @Nullable BatchOperator made;
  private boolean reuseAllowed;

  public LazyOperator(List<Column> columns, Supplier<BatchOperator> maker) {
    this.columns = columns;
    this.maker = maker;
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public void allowReuse() {
    reuseAllowed = true;
    if (made != null) {
      made.allowReuse();
    }
  }

  @Override
  public Optional<BucketCursor> inBuckets(List<Column> keys) {
    return made().inBuckets(keys);
  }

  @Override
  public @Nullable Batch next() {
    return made().next();
  }

  private BatchOperator made() {
    if (made == null) {
      made = maker.get();
      if (reuseAllowed) {
        made.allowReuse();
      }
    }
    return made;
  }

  @Override
  public void close() {
    if (made != null) {
      made.close();
    }
  }
}
