package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.CoalesceBatchesOperator;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.HashAggregate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates all of its input in a hash table, and spills to disk if the groups do not fit in
 * memory.
 */
public final class HashAggregateOperator extends SingleInputOperator {
  private final List<Column> columns;
  private final SpillingHashAggregation aggregation;
  private final AggregateInputPartitioner partitioner;
  private boolean loaded;

  public HashAggregateOperator(TaskContext context, HashAggregate plan, BatchOperator input) {
    super(AggregateAccumulatorSet.bounded(plan.aggregate(), new CoalesceBatchesOperator(input)));
    columns = plan.columns(List.of(input.columns()));
    aggregation = new SpillingHashAggregation(context, plan.aggregate(), input.columns());
    partitioner =
        new AggregateInputPartitioner(
            context, plan.aggregate().distinguishingKeys(), input.columns(), aggregation::add);
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    if (!loaded) {
      for (Batch batch = input.next(); batch != null; batch = input.next()) {
        partitioner.add(batch);
      }
      input.close();
      partitioner.finish();
      loaded = true;
    }
    Batch results = aggregation.next();
    while (results == null && partitioner.passNext()) {
      results = aggregation.next();
    }
    if (results == null) {
      aggregation.clear();
    }
    return results;
  }

  @Override
  public void close() {
    CloseableResource.closeAll(List.of(aggregation, partitioner, input));
  }
}
