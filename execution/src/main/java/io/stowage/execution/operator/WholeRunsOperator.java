package io.stowage.execution.operator;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.compare.KeyEquality;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import org.jspecify.annotations.Nullable;

/**
 * Moves the ends of batches to where keys change, so that its consumer mostly gets whole runs of
 * equal keys, and has nothing to carry from one batch to the next.
 *
 * <pre>
 *   input    [7 7 8 9] [9 9 10 11] [11]
 *   output   [7 7 8] [9 9 9 10] [11 11]
 * </pre>
 *
 * <p>A run that is too large to hold back is returned in parts, and {@link #endsOpen} says so. Its
 * last row is always held back, so an open run is certain to go on in the next batch.
 */
public final class WholeRunsOperator extends SingleInputOperator {
  private static final int MOST_HELD_ROWS = Batch.TARGET_ROWS / 4;
  private static final int MOST_HELD_BYTES = Batch.TARGET_BYTES / 4;

  private final int[] keys;
  private final EqualKeyRuns runs = new EqualKeyRuns();
  private VectorArena arena = VectorArena.HEAP;
  private @Nullable Batch held;
  private boolean startsOpen;
  private boolean endsOpen;

  public WholeRunsOperator(BatchOperator input, int[] keys) {
    super(input);
    this.keys = keys;
  }

  @Override
  public void allowReuse() {
    arena = VectorArena.reusing();
    input.allowReuse();
  }

  @Override
  public @Nullable Batch next() {
    startsOpen = endsOpen;
    endsOpen = false;
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      arena.recycle();
      Batch rows = batch.drawingFrom(arena);
      runs.find(rows.project(keys));
      if (held != null) {
        runs.prepend(
            held.rows(),
            KeyEquality.equal(held.project(keys), 0, rows.project(keys).slice(0, 1), 0));
        rows = rows.after(held);
      }
      int end = runs.lastStart();
      int length = rows.rows() - end;
      endsOpen = length > MOST_HELD_ROWS || (length > 1 && isLarge(rows, end));
      end = endsOpen ? rows.rows() - 1 : end;
      // Rows are copied from the input's batch if possible, since the next shares its dictionaries.
      Batch source = rows.rows() - end <= batch.rows() ? batch : rows;
      held = source.copy(source.rows() - (rows.rows() - end), source.rows());
      if (end > 0) {
        runs.truncate(end);
        return rows.slice(0, end);
      }
    }
    arena.recycle();
    Batch last = held;
    held = null;
    if (last != null) {
      runs.find(last.project(keys));
    }
    return last;
  }

  private static boolean isLarge(Batch rows, int from) {
    return rows.expandedBytes() > MOST_HELD_BYTES
        && rows.slice(from, rows.rows()).expandedBytes() > MOST_HELD_BYTES;
  }

  /** The runs of the latest batch. The consumer may split them. */
  public EqualKeyRuns runs() {
    return runs;
  }

  /** Whether the latest batch's first run began in an earlier batch. */
  public boolean startsOpen() {
    return startsOpen;
  }

  /** Whether the latest batch's last run goes on in the next batch. */
  public boolean endsOpen() {
    return endsOpen;
  }

  @Override
  public void close() {
    held = null;
    input.close();
  }
}
