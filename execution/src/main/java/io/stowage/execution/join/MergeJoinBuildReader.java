package io.stowage.execution.join;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.hash.GroupIdHashTable;
import io.stowage.execution.hash.JoinKeyIndex;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.operator.WholeRunsOperator;
import io.stowage.execution.spill.SpillableBatchBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the sorted build side of a merge join in portions that each contain all the rows of their
 * keys. Most portions are a whole batch. A key with too many rows for that is collected, and forms
 * a portion of its own.
 */
final class MergeJoinBuildReader implements CloseableResource {
  /** Some consecutive keys, each with all of its rows. */
  sealed interface KeyGroups {}

  /** The runs from {@code from} up to {@code to}. */
  record InMemory(MergeJoinKeyRuns runs, int from, int to) implements KeyGroups {}

  /** One key with more rows than fit memory. */
  record Spilled(Batch key, BatchOperator rows) implements KeyGroups {}

  private final WholeRunsOperator input;
  private final EqualKeyRuns ofLargeKey = new EqualKeyRuns();
  private final int keyCount;
  private final int hashedKeys;
  private final SpillableBatchBuffer straddling;
  private final MemoryReservation copy;
  private @Nullable MergeJoinKeyRuns current;

  private int run;

  /** Also reserves memory for a hash table on the first {@code hashedKeys} columns of a portion. */
  MergeJoinBuildReader(TaskContext context, BatchOperator input, int keyCount, int hashedKeys) {
    this.hashedKeys = hashedKeys;
    this.input = new WholeRunsOperator(input, IntStream.range(0, keyCount).toArray());
    this.keyCount = keyCount;
    this.straddling = new SpillableBatchBuffer(context, input.columns());
    this.copy = context.reserve();
  }

  /** As {@link BatchOperator#allowReuse}, for the portions. */
  void allowReuse() {
    input.allowReuse();
  }

  /** Returns the next portion, or null at the end. The previous portion becomes invalid. */
  @Nullable KeyGroups next() {
    straddling.close();
    copy.close();

    if (current == null || run == current.count) {
      advance();
    }
    if (current == null) {
      return null;
    }
    int from = run;
    run = input.endsOpen() ? current.count - 1 : current.count;
    return from < run ? new InMemory(current, from, run) : collectLastKey(current);
  }

  private KeyGroups collectLastKey(MergeJoinKeyRuns first) {
    Batch key = first.keys.slice(first.rows.rows() - 1, first.rows.rows()).compact();
    straddling.append(first.slice(first.count - 1, first.count));
    long weight = 0;
    MergeJoinKeyRuns runs;
    do {
      advance();
      runs = Objects.requireNonNull(current);
      Batch rows = runs.slice(0, 1);
      straddling.append(rows);
      weight += rows.measure(input.types()).bytes() + bytesToHash(rows);
      run = 1;
    } while (runs.count == 1 && input.endsOpen());
    if (straddling.hasSpilled()
        || weight > GroupIdHashTable.LARGEST_BYTES
        || !copy.tryResize(weight)) {
      return new Spilled(key, straddling.drain());
    }
    Batch rows =
        Batch.concat(IntStream.range(0, straddling.batches()).mapToObj(straddling::batch).toList());
    straddling.close();
    copy.resize(rows.retainedBytes() + bytesToHash(rows));
    return new InMemory(MergeJoinKeyRuns.find(rows, keyCount, ofLargeKey), 0, 1);
  }

  private long bytesToHash(Batch rows) {
    return JoinKeyIndex.bytesFor(JoinInputProjection.keys(rows, hashedKeys));
  }

  private void advance() {
    Batch batch = input.next();
    current = batch == null ? null : new MergeJoinKeyRuns(batch, keyCount, input.runs());
    run = 0;
  }

  @Override
  public void close() {
    copy.close();
    CloseableResource.closeAll(List.of(straddling, input));
  }
}
