package io.stowage.execution.operator;

import io.stowage.columns.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins small batches into larger ones, keeping their order. Large ones pass without a copy. */
public final class Coalesce extends Pipe {
  private static final int SMALL_ROWS = Batch.TARGET_ROWS / 8;
  private static final int ENOUGH_BYTES = 1 << 20;

  private @Nullable Batch waiting;

  public Coalesce(Operator input) {
    super(input);
  }

  @Override
  public @Nullable Batch next() {
    Batch first = waiting != null ? waiting : input.next();
    waiting = null;
    if (first == null || first.rows() >= SMALL_ROWS) {
      return first;
    }
    List<Batch> parts = new ArrayList<>();
    int rows = 0;
    long bytes = 0;
    for (Batch batch = first; batch != null; batch = input.next()) {
      if (batch.rows() >= SMALL_ROWS) {
        waiting = batch;
        break;
      }
      parts.add(batch.compact());
      rows += batch.rows();
      bytes += parts.getLast().retainedBytes();
      if (rows >= Batch.TARGET_ROWS / 2 || bytes >= ENOUGH_BYTES) {
        break;
      }
    }
    return Batch.concat(parts);
  }
}
