package io.stowage.execution.sort;

import io.stowage.columns.route.SubpartitionRouter;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the rows of a write so that the writer, which keeps the files of only a few subpartitions
 * open, needs just one file for each subpartition of a partition.
 *
 * <p>Rows of the first few values pass straight through. All others are held back, on disk if need
 * be, and follow at the end, sorted by value and then in the table's order. So the load of a day or
 * a month sorts nothing, and that of ten years needs no more memory than any sort.
 */
public final class SubpartitionGroupingOperator extends SingleInputOperator {
  private final TaskContext context;
  private final int mostPassingValues;
  private final SubpartitionRouter router;
  private final Set<Value> passingValues = new HashSet<>();
  private final ExternalSorter heldBack;
  private boolean inputEnded;

  /** The input has a column for each field of a table with this layout, which has subpartitions. */
  public SubpartitionGroupingOperator(
      TaskContext context, Layout layout, int mostPassingValues, BatchOperator input) {
    super(input);
    this.context = context;
    this.mostPassingValues = mostPassingValues;
    Subpartitioning subpartitioning = layout.subpartitioning().orElseThrow();
    List<DataType> types = ColumnPositions.types(input.columns());
    this.router = new SubpartitionRouter(subpartitioning, types);
    List<Column> withValue = new ArrayList<>();
    types.forEach(type -> withValue.add(new Column(withValue.size(), "", type)));
    withValue.add(new Column(withValue.size(), "", subpartitioning.type()));
    List<SortKey> order =
        new ArrayList<>(List.of(new SortKey(withValue.getLast(), SortDirection.ASC)));
    layout
        .order()
        .forEach(key -> order.add(new SortKey(withValue.get(key.field()), key.direction())));
    this.heldBack = new ExternalSorter(context, withValue, new BatchSortOrder(order, withValue));
  }

  @Override
  public @Nullable Batch next() {
    while (!inputEnded) {
      Batch batch = input.next();
      if (batch == null) {
        inputEnded = true;
        heldBack.finish();
      } else {
        Batch passing = holdBackLaterValues(batch);
        if (passing.rows() > 0) {
          return passing;
        }
      }
    }
    Batch sorted = heldBack.next();
    return sorted == null ? null : sorted.project(IntStream.range(0, columns().size()).toArray());
  }

  /** Returns the rows that pass. They are grouped by value, and keep their order within each. */
  private Batch holdBackLaterValues(Batch batch) {
    SubpartitionRouter.RoutedRows routed = router.route(batch);
    int[] passing = new int[batch.rows()];
    int[] later = new int[batch.rows()];
    int passingCount = 0;
    int laterCount = 0;
    for (int i = 0; i < routed.distinct().size(); i++) {
      int count = routed.rows().count(i);
      if (passes(routed.distinct().get(i))) {
        System.arraycopy(
            routed.rows().rows(), routed.rows().start(i), passing, passingCount, count);
        passingCount += count;
      } else {
        System.arraycopy(routed.rows().rows(), routed.rows().start(i), later, laterCount, count);
        laterCount += count;
      }
    }
    if (laterCount == 0) {
      return batch;
    }
    context.countSorted(laterCount);
    heldBack.add(batch.beside(Batch.of(batch.rows(), routed.ofRows())).select(later, laterCount));
    return batch.select(passing, passingCount);
  }

  private boolean passes(Value value) {
    if (passingValues.size() < mostPassingValues) {
      passingValues.add(value);
    }
    return passingValues.contains(value);
  }

  @Override
  public void close() {
    CloseableResource.closeAll(List.of(heldBack, input));
  }
}
