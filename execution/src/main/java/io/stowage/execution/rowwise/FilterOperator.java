package io.stowage.execution.rowwise;

import io.stowage.columns.expression.CompiledFilter;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Filter;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Keeps the rows for which a condition is true. Columns are gathered only when they are read. */
public final class FilterOperator extends SingleInputOperator {
  private final UnaryOperator<Batch> filter;

  public FilterOperator(Filter plan, BatchOperator input) {
    this(CompiledFilter.compile(plan.condition(), input.columns())::apply, input);
  }

  /** Keeps the rows that a function selects of each batch. */
  public FilterOperator(UnaryOperator<Batch> filter, BatchOperator input) {
    super(input);
    this.filter = filter;
  }

  @Override
  public void allowReuse() {
    input.allowReuse();
  }

  @Override
  public Optional<BucketCursor> inBuckets(List<Column> keys) {
    return input.inBuckets(keys);
  }

  @Override
  public @Nullable Batch next() {
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      Batch kept = filter.apply(batch);
      if (kept.rows() > 0) {
        return kept;
      }
    }
    return null;
  }
}
