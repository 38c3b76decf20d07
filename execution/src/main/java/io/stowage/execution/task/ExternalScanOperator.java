package io.stowage.execution.task;

import io.stowage.columns.expression.SelectionVectors;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.external.FieldSelection;
import io.stowage.model.plan.Scan;
import io.stowage.storage.external.ExternalSplitReader;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.read.PushdownPredicate;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Scans one split of an external table. It is opened by the first read and closed after the last.
 */
final class ExternalScanOperator implements BatchOperator {
  private final TaskContext context;
  private final ExternalSource source;
  private final ExternalSplit split;
  private final PreparedPredicates predicates;
  private final Scan scan;
  private final Supplier<ObjectReader> file;
  private final MemoryReservation memory;
  private @Nullable ExternalSplitReader open;
  private boolean closed;

  /**
   * A scan's own conjuncts and its run-time filters, and the nested fields that are read. All its
   * splits in a task share them.
   */
  record PreparedPredicates(
      List<Column> columns,
      List<PushdownPredicate> predicates,
      List<FieldSelection> selections,
      boolean filtersRows) {
    /** The same, but they only skip row groups, and so cannot fail for any row. */
    PreparedPredicates onlySkipping() {
      return new PreparedPredicates(columns, predicates, selections, false);
    }

    static PreparedPredicates of(
        Scan scan, List<PushdownPredicate> runtimeFilters, List<FieldSelection> selections) {
      return new PreparedPredicates(
          scan.columns(), PushdownPredicate.allOf(scan.filter(), runtimeFilters), selections, true);
    }

    /** Columns that are read only to find deleted rows come after the scan's own. */
    FieldSelection selectionAt(int position) {
      return position < selections.size() ? selections.get(position) : FieldSelection.WHOLE;
    }

    boolean mayPass(IntFunction<MinMaxStatistics> bounds) {
      return predicates.stream()
          .allMatch(
              predicate -> predicate.mayPass(column -> bounds.apply(columns.indexOf(column))));
    }

    Batch apply(Batch batch) {
      if (predicates.isEmpty() || !filtersRows) {
        return batch;
      }
      int[] rows = SelectionVectors.all(batch.rows());
      int count = batch.rows();
      for (int i = 0; i < predicates.size() && count > 0; i++) {
        int[] inputs = predicates.get(i).inputs().stream().mapToInt(columns::indexOf).toArray();
        int[] passed = batch.arena().ints(batch.rows() + Byte.SIZE);
        count = predicates.get(i).narrow(batch.project(inputs), rows, count, passed);
        rows = passed;
      }
      return count == batch.rows() ? batch : batch.select(rows, count);
    }
  }

  ExternalScanOperator(
      TaskContext context,
      Scan scan,
      ExternalSource source,
      ExternalSplit split,
      Supplier<ObjectReader> file,
      PreparedPredicates predicates) {
    this.file = file;
    this.context = context;
    this.scan = scan;
    this.source = source;
    this.split = split;
    this.predicates = predicates;
    this.memory = context.reserve();
  }

  @Override
  public List<Column> columns() {
    return scan.columns();
  }

  @Override
  public @Nullable Batch next() {
    while (!closed) {
      context.checkCancelled();
      if (open == null) {
        open =
            ExternalSplitReader.open(
                source, split, scan.fields(), predicates::mayPass, predicates::selectionAt, file);
        context.own(this);
      }
      Batch batch = open.next();
      if (batch == null) {
        close();
        break;
      }
      context.countScanned(batch.rows());
      memory.resize(open.retainedBytes());
      Batch kept = predicates.apply(batch);
      if (kept.rows() > 0) {
        return kept;
      }
    }
    return null;
  }

  @Override
  public void close() {
    closed = true;
    memory.close();
    if (open != null) {
      context.disown(this);
      open.close();
      open = null;
    }
  }
}
