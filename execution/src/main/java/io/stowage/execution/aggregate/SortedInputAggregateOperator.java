package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.operator.WholeRunsOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Aggregates input in which the rows of each group are adjacent, without a hash table. */
final class SortedInputAggregateOperator extends SingleInputOperator {
  private final List<Column> columns;
  private final WholeRunsOperator groups;
  private final RunAggregation aggregation;
  private VectorArena arena = VectorArena.HEAP;

  SortedInputAggregateOperator(TaskContext context, Aggregate aggregate, WholeRunsOperator groups) {
    super(groups);
    this.groups = groups;
    columns = aggregate.columns(List.of(groups.columns()));
    aggregation = new RunAggregation(context, aggregate, groups.columns());
    groups.allowReuse();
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
    for (Batch batch = groups.next(); batch != null; batch = groups.next()) {
      Batch results =
          aggregation.aggregate(
              batch, groups.runs(), groups.startsOpen(), groups.endsOpen(), arena);
      if (results != null) {
        return results;
      }
    }
    return null;
  }

  @Override
  public void close() {
    CloseableResource.closeAll(List.of(aggregation, groups));
  }
}
