package io.stowage.execution.rowwise;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Columns;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Pipe;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Operand;
import io.stowage.model.plan.Expand;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Returns each input batch once for each variant of the plan, as GROUPING SETS need. The copies
 * share the batch's vectors.
 */
public final class ExpandOperator extends Pipe {
  private final List<List<Operand>> variants;
  private final List<Column> columns;
  private final int[] kept;
  private @Nullable Batch batch;
  private int variant;

  public ExpandOperator(Expand plan, Operator input) {
    super(input);
    this.variants = plan.variants();
    this.columns = plan.columns(List.of(input.columns()));
    this.kept = input.positionsOf(plan.kept());
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    if (variant == 0 && !variants.isEmpty()) {
      batch = input.next();
    }
    if (batch == null) {
      return null;
    }
    Batch varied = Columns.vectors(variants.get(variant), input.columns(), batch);
    variant = (variant + 1) % variants.size();
    return batch.project(kept).beside(varied);
  }
}
