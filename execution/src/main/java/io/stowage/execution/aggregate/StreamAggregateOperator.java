package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Pipe;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.StreamAggregate;
import org.jspecify.annotations.Nullable;

/** Aggregates input that is grouped already, by all the keys or by some. */
public final class StreamAggregateOperator extends Pipe {
  public StreamAggregateOperator(TaskContext context, StreamAggregate plan, Operator input) {
    super(algorithmFor(context, plan, input));
  }

  private static Operator algorithmFor(TaskContext context, StreamAggregate plan, Operator input) {
    if (plan.segment().isEmpty()) {
      return new HashAggregateOperator(context, new HashAggregate(plan.aggregate()), input);
    }
    return plan.segment().containsAll(plan.aggregate().telling())
        ? new RunAggregate(context, plan.aggregate(), input)
        : new SegmentAggregate(context, plan, input);
  }

  @Override
  public @Nullable Batch next() {
    return input.next();
  }
}
