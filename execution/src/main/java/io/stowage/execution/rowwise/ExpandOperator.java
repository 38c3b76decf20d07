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
  private final boolean keepsOrder;
  private @Nullable Batch batch;
  private int row;
  private int variant;

  public ExpandOperator(Expand plan, BatchOperator input) {
    this(plan, input, false);
  }

  /** With {@code keepsOrder}, all variants of a row are returned before those of the next. */
  public ExpandOperator(Expand plan, BatchOperator input, boolean keepsOrder) {
    super(input);
    this.keepsOrder = keepsOrder;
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
    if (variant == 0 && row == 0 && !variants.isEmpty()) {
      batch = input.next();
    }
    if (batch == null) {
      return null;
    }
    if (keepsOrder) {
      int from = row;
      int to = Math.min(batch.rows(), from + Math.max(1, Batch.TARGET_ROWS / variants.size()));
      row = to % batch.rows();
      return rowByRow(batch.slice(from, to));
    }
    Batch varied = ColumnPositions.vectors(variants.get(variant), input.columns(), batch);
    variant = (variant + 1) % variants.size();
    return batch.project(kept).beside(varied);
  }

  private Batch rowByRow(Batch rows) {
    int count = rows.rows() * variants.size();
    int[] sources = new int[count];
    int[] values = new int[count];
    for (int source = 0, at = 0; source < rows.rows(); source++) {
      for (int value = source; value < count; value += rows.rows(), at++) {
        sources[at] = source;
        values[at] = value;
      }
    }
    Batch varied =
        Batch.concat(
            variants.stream()
                .map(each -> ColumnPositions.vectors(each, input.columns(), rows))
                .toList());
    return rows.project(kept).select(sources, count).beside(varied.select(values, count));
  }
}
