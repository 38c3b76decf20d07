package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.IdleCoreLender;
import io.stowage.execution.operator.IdleCoreSubtask;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes a task's output to its consumer. While a core is idle, a long task collects its batches
 * into groups, and that core encodes one group while the task computes the next. The consumer gets
 * the batches in order and on one thread at a time. The input may lend its batches if the consumer
 * keeps none.
 */
final class AsyncTaskOutputWriter implements CloseableResource {
  /** A shorter task ends before waking another thread would pay. */
  private static final int ROWS_BEFORE_FORKING = 1 << 16;

  private static final int GROUP_BYTES = Batch.TARGET_BYTES;

  private final IdleCoreLender cores;
  private final Consumer<Batch> consumer;
  private final List<Batch> group = new ArrayList<>();
  private long groupBytes;
  private long rows;
  private @Nullable IdleCoreSubtask<?> previousGroup;

  private AsyncTaskOutputWriter(IdleCoreLender cores, Consumer<Batch> consumer) {
    this.cores = cores;
    this.consumer = consumer;
  }

  /** The consumer is no longer running when this returns or throws. */
  static void drain(BatchOperator input, IdleCoreLender cores, Consumer<Batch> consumer) {
    try (AsyncTaskOutputWriter output = new AsyncTaskOutputWriter(cores, consumer)) {
      for (Batch batch = input.next(); batch != null; batch = input.next()) {
        output.add(batch);
      }
      output.awaitPreviousGroup();
      output.group.forEach(consumer);
    }
  }

  private void add(Batch batch) {
    rows += batch.rows();
    if (group.isEmpty()
        && (rows <= ROWS_BEFORE_FORKING || (previousGroup == null && cores.count() == 0))) {
      consumer.accept(batch);
      return;
    }
    // The batch may keep a page alive, or a whole hash table that its join no longer reserves.
    Batch kept = batch.lasting();
    kept = kept.retainedBytes() > GROUP_BYTES ? kept.compact() : kept;
    group.add(kept);
    groupBytes += Math.max(kept.expandedBytes(), Math.min(kept.retainedBytes(), GROUP_BYTES / 8));
    if (groupBytes >= GROUP_BYTES) {
      passGroup();
    }
  }

  private void passGroup() {
    awaitPreviousGroup();
    List<Batch> batches = List.copyOf(group);
    group.clear();
    groupBytes = 0;
    if (cores.count() == 0) {
      batches.forEach(consumer);
    } else {
      previousGroup =
          IdleCoreSubtask.start(
              cores,
              () -> {
                batches.forEach(consumer);
                return true;
              });
    }
  }

  private void awaitPreviousGroup() {
    if (previousGroup != null) {
      previousGroup.join();
      previousGroup = null;
    }
  }

  @Override
  public void close() {
    if (previousGroup != null) {
      previousGroup.close();
    }
  }
}
