package io.stowage.execution.sort;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Coalesce;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Pipe;
import io.stowage.execution.operator.Resource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Sort;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts all of its input, on disk if it must. */
public final class SortOperator extends Pipe {
  private final TaskContext context;
  private final ExternalSort sort;
  private boolean loaded;

  private SortOperator(TaskContext context, List<SortKey> order, Operator input) {
    super(input);
    this.context = context;
    this.sort = new ExternalSort(context, columns(), new Ordering(order, columns()));
  }

  /** The operator for a sort: one that streams, if the input is sorted in part. */
  public static Operator of(TaskContext context, Sort plan, Operator input) {
    return plan.presorted() == 0
        ? new SortOperator(context, plan.order(), new Coalesce(input))
        : new SegmentedSort(context, plan, new Coalesce(input));
  }

  @Override
  public @Nullable Batch next() {
    if (!loaded) {
      for (Batch batch = input.next(); batch != null; batch = input.next()) {
        context.countSorted(batch.rows());
        sort.add(batch);
      }
      sort.finish();
      loaded = true;
    }
    return sort.next();
  }

  @Override
  public void close() {
    Resource.closeAll(List.of(sort, input));
  }
}
