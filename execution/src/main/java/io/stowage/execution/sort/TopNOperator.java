package io.stowage.execution.sort;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.spill.SpillableBatchBuffer;
import io.stowage.model.plan.TopN;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Returns the first N rows in a sort order. It collects candidate rows, and from time to time sorts
 * them and keeps only the first N. After that, only rows that sort before the last kept row become
 * candidates. If the candidates outgrow memory, this turns into an external sort of which only the
 * start is read.
 */
public final class TopNOperator extends SingleInputOperator {
  /** While the kept rows do not fit memory, each cut waits for so many times more candidates. */
  private static final int BACKOFF = 4;

  private final TaskContext context;
  private final long count;
  private final BatchSortOrder ordering;
  private final ExternalSorter candidates;
  private long collected;
  private long candidatesPerKeptRow = 2;
  private @Nullable Batch threshold;
  private boolean loaded;
  private long returned;

  public TopNOperator(TaskContext context, TopN plan, BatchOperator input) {
    super(input);
    this.context = context;
    this.count = plan.count();
    this.ordering = new BatchSortOrder(plan.order(), columns());
    this.candidates = new ExternalSorter(context, columns(), ordering);
  }

  @Override
  public @Nullable Batch next() {
    if (!loaded && count > 0) {
      input.allowReuse();
      for (Batch batch = input.next(); batch != null; batch = input.next()) {
        collect(threshold == null ? batch : ordering.rowsBefore(batch, threshold));
      }
      candidates.finish();
      loaded = true;
    }
    Batch batch = nextSorted(count - returned);
    returned += batch == null ? 0 : batch.rows();
    return batch;
  }

  @Override
  public void close() {
    CloseableResource.closeAll(List.of(candidates, input));
  }

  private void collect(Batch batch) {
    if (batch.rows() == 0) {
      return;
    }
    candidates.add(batch);
    collected += batch.rows();
    if (collected / candidatesPerKeptRow >= count && candidates.rowsInMemory() >= count) {
      cutBack();
    }
  }

  private void cutBack() {
    candidates.finish();
    collected = 0;
    // The first rows may come from spilled runs, and be far wider than those in memory.
    try (SpillableBatchBuffer kept = new SpillableBatchBuffer(context, columns())) {
      for (Batch batch = nextSorted(count); batch != null; batch = nextSorted(count - collected)) {
        kept.append(batch);
        collected += batch.rows();
      }
      for (int index = 0; index < kept.batches(); index++) {
        candidates.add(kept.batch(index));
      }
      Batch last = kept.batch(kept.batches() - 1);
      threshold = last.slice(last.rows() - 1, last.rows()).compact();
      candidatesPerKeptRow = kept.hasSpilled() ? BACKOFF * candidatesPerKeptRow : 2;
    }
  }

  /** At most {@code wanted} more rows; once none is wanted, the rest is dropped. */
  private @Nullable Batch nextSorted(long wanted) {
    if (wanted == 0) {
      candidates.close();
      return null;
    }
    Batch batch = candidates.next();
    return batch == null ? null : batch.slice(0, (int) Math.min(wanted, batch.rows()));
  }
}
