package io.stowage.execution.sort;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.CoalesceBatchesOperator;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Sort;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts all of its input, on disk if it must. */
public final class SortOperator extends SingleInputOperator {
  private final TaskContext context;
  private final ExternalSorter sort;
  private boolean loaded;

  private SortOperator(TaskContext context, List<SortKey> order, BatchOperator input) {
    super(input);
    this.context = context;
    this.sort = new ExternalSorter(context, columns(), new BatchSortOrder(order, columns()));
  }

  /** The operator for a sort: one that streams, if the input is sorted in part. */
  public static BatchOperator of(TaskContext context, Sort plan, BatchOperator input) {
    return plan.presorted() == 0
        ? new SortOperator(context, plan.order(), new CoalesceBatchesOperator(input))
        : new IncrementalSortOperator(context, plan, new CoalesceBatchesOperator(input));
  }

  @Override
  public void allowReuse() {
    sort.allowReuse();
  }

  @Override
  public @Nullable Batch next() {
    if (!loaded) {
      input.allowReuse();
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
    CloseableResource.closeAll(List.of(sort, input));
  }
}
