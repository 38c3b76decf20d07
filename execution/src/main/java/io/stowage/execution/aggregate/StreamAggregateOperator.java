package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.CoalesceBatchesOperator;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.operator.WholeRunsOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.StreamAggregate;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Aggregates input that is grouped already, by all the keys or by some. */
public final class StreamAggregateOperator extends SingleInputOperator {
  public StreamAggregateOperator(TaskContext context, StreamAggregate plan, BatchOperator input) {
    super(algorithmFor(context, plan, input));
  }

  private static BatchOperator algorithmFor(
      TaskContext context, StreamAggregate plan, BatchOperator input) {
    if (plan.segment().isEmpty()) {
      return new HashAggregateOperator(context, new HashAggregate(plan.aggregate()), input);
    }
    Aggregate aggregate = plan.aggregate();
    BatchOperator rows =
        AggregateAccumulatorSet.bounded(aggregate, new CoalesceBatchesOperator(input));
    return plan.segment().containsAll(aggregate.distinguishingKeys())
        ? new SortedInputAggregateOperator(
            context,
            aggregate,
            new WholeRunsOperator(rows, rows.positionsOf(aggregate.distinguishingKeys())))
        : new PartlySortedAggregateOperator(
            context, plan, new WholeRunsOperator(rows, rows.positionsOf(plan.segment())));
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
    return input.next();
  }
}
