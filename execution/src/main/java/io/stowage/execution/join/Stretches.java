package io.stowage.execution.join;

import io.stowage.columns.compare.KeyRuns;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.hash.GroupTable;
import io.stowage.execution.hash.KeyIndex;
import io.stowage.execution.memory.Reservation;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Resource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.spill.BatchBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the sorted build side of a merge join in portions that each contain all the rows of their
 * keys. Most portions are views of an input batch. Only a key whose rows continue into the next
 * batch is copied, and forms a portion of its own.
 */
final class Stretches implements Resource {
  /** Some consecutive keys, each with all of its rows. */
  sealed interface Stretch {}

  /** The runs from {@code from} up to {@code to}. */
  record InMemory(Runs runs, int from, int to) implements Stretch {}

  /** One key with more rows than fit memory. */
  record Spilled(Batch key, Operator rows) implements Stretch {}

  private final Operator input;
  private final int keyCount;
  private final int hashedKeys;
  private final BatchBuffer straddling;
  private final Reservation copy;
  private @Nullable Runs current;
  private @Nullable Runs ahead;
  private boolean started;
  private int run;

  /** Also reserves memory for a hash table on the first {@code hashedKeys} columns of a portion. */
  Stretches(TaskContext context, Operator input, int keyCount, int hashedKeys) {
    this.hashedKeys = hashedKeys;
    this.input = input;
    this.keyCount = keyCount;
    this.straddling = new BatchBuffer(context, input.columns());
    this.copy = context.reserve();
  }

  /** Returns the next portion, or null at the end. The previous portion becomes invalid. */
  @Nullable Stretch next() {
    straddling.close();
    copy.close();
    if (!started) {
      started = true;
      ahead = Runs.read(input, keyCount);
    }
    if (current == null || run == current.count) {
      advance();
    }
    if (current == null) {
      return null;
    }
    int from = run;
    run = spillsOver(current) ? current.count - 1 : current.count;
    return from < run ? new InMemory(current, from, run) : collectLastKey(current);
  }

  private Stretch collectLastKey(Runs first) {
    Batch key = first.keys.slice(first.rows.rows() - 1, first.rows.rows());
    straddling.append(first.slice(first.count - 1, first.count));
    long weight = 0;
    Runs runs = first;
    do {
      runs = Objects.requireNonNull(ahead);
      advance();
      Batch rows = runs.slice(0, 1);
      straddling.append(rows);
      weight += rows.measure(input.types()).bytes() + bytesToHash(rows);
      run = 1;
    } while (runs.count == 1 && spillsOver(runs));
    if (straddling.hasSpilled() || weight > GroupTable.LARGEST_BYTES || !copy.tryResize(weight)) {
      return new Spilled(key, straddling.drain());
    }
    Batch rows =
        Batch.concat(IntStream.range(0, straddling.batches()).mapToObj(straddling::batch).toList());
    straddling.close();
    copy.resize(rows.retainedBytes() + bytesToHash(rows));
    return new InMemory(new Runs(rows, keyCount), 0, 1);
  }

  private long bytesToHash(Batch rows) {
    return KeyIndex.bytesFor(JoinInput.keys(rows, hashedKeys));
  }

  private boolean spillsOver(Runs runs) {
    return ahead != null && KeyRuns.continues(runs.keys, ahead.keys);
  }

  private void advance() {
    current = ahead;
    ahead = Runs.read(input, keyCount);
    run = 0;
  }

  @Override
  public void close() {
    copy.close();
    Resource.closeAll(List.of(straddling, input));
  }
}
