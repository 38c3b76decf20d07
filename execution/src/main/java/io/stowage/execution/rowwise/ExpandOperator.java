package io.stowage.execution.rowwise;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.plan.Expand;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Returns each input batch once for each variant of the plan, as GROUPING SETS need. The copies
 * share the batch's vectors.
 */
public final class ExpandOperator extends SingleInputOperator {
  private final List<List<ColumnOrLiteral>> variants;
  private final List<Column> columns;
  private final List<Column> keptColumns;
  private final int[] kept;
  private @Nullable Batch batch;
  private int variant;

  public ExpandOperator(Expand plan, BatchOperator input) {
    super(input);
    this.variants = plan.variants();
    this.columns = plan.columns(List.of(input.columns()));
    this.keptColumns = plan.kept();
    this.kept = input.positionsOf(plan.kept());
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public void allowReuse() {
    input.allowReuse();
  }

  @Override
  public Optional<BucketCursor> inBuckets(List<Column> keys) {
    return input
        .inBuckets(keys.stream().filter(keptColumns::contains).toList())
        .map(BucketCursor::unbounded);
  }

  @Override
  public @Nullable Batch next() {
    if (variant == 0 && !variants.isEmpty()) {
      batch = input.next();
    }
    if (batch == null) {
      return null;
    }
    Batch varied = ColumnPositions.vectors(variants.get(variant), input.columns(), batch);
    variant = (variant + 1) % variants.size();
    return batch.project(kept).beside(varied);
  }
}
