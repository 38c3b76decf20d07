package io.stowage.execution.sort;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.IdleCoreLender;
import io.stowage.execution.operator.IdleCoreSubtask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Returns sorted rows. Gathering the rows of a large sort misses the cache on every value, so an
 * idle core gathers the next group of batches while the task works on the present one.
 */
final class PrefetchingSortedRowReader implements CloseableResource {
  private static final int GROUP_BYTES = Batch.TARGET_BYTES;

  private final SortedRowIterator rows;
  private final IdleCoreLender cores;
  private final Deque<Batch> gathered = new ArrayDeque<>();

  /** While this is present, it alone uses {@link #rows}. */
  private @Nullable IdleCoreSubtask<List<Batch>> nextGroup;

  PrefetchingSortedRowReader(SortedRowIterator rows, IdleCoreLender cores) {
    this.rows = rows;
    this.cores = rows.size() < RadixRowSorter.FEWEST_ROWS_TO_SHARE ? IdleCoreLender.NONE : cores;
  }

  /** The next batch, or null at the end. */
  @Nullable Batch next() {
    if (gathered.isEmpty()) {
      if (nextGroup != null) {
        gathered.addAll(nextGroup.join());
      } else if (rows.hasNext()) {
        gathered.add(rows.next(Batch.TARGET_ROWS));
      }
      nextGroup =
          rows.hasNext() && cores.count() > 0
              ? IdleCoreSubtask.start(cores, this::gatherGroup)
              : null;
    }
    return gathered.pollFirst();
  }

  private List<Batch> gatherGroup() {
    List<Batch> group = new ArrayList<>();
    for (long bytes = 0; bytes < GROUP_BYTES && rows.hasNext(); ) {
      Batch lazy = rows.next(Batch.TARGET_ROWS);
      group.add(Batch.of(lazy.rows(), lazy.columns()));
      bytes += lazy.rows() + lazy.expandedBytes();
    }
    return group;
  }

  @Override
  public void close() {
    if (nextGroup != null) {
      nextGroup.close();
    }
  }
}
