package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Coalesce;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Pipe;
import io.stowage.execution.operator.Resource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.HashAggregate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates all of its input in a hash table, and spills to disk if the groups do not fit in
 * memory.
 */
public final class HashAggregateOperator extends Pipe {
  private final List<Column> columns;
  private final Aggregation aggregation;
  private final Buckets buckets;
  private boolean loaded;

  public HashAggregateOperator(TaskContext context, HashAggregate plan, Operator input) {
    super(Accumulators.bounded(plan.aggregate(), new Coalesce(input)));
    columns = plan.columns(List.of(input.columns()));
    aggregation = new Aggregation(context, plan.aggregate(), input.columns());
    buckets = new Buckets(context, plan.aggregate().telling(), input.columns(), aggregation::add);
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    if (!loaded) {
      for (Batch batch = input.next(); batch != null; batch = input.next()) {
        buckets.add(batch);
      }
      input.close();
      buckets.finish();
      loaded = true;
    }
    Batch results = aggregation.next();
    while (results == null && buckets.passNext()) {
      results = aggregation.next();
    }
    if (results == null) {
      aggregation.clear();
    }
    return results;
  }

  @Override
  public void close() {
    Resource.closeAll(List.of(aggregation, buckets, input));
  }
}
