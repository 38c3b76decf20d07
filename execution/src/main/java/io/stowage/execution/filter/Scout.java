package io.stowage.execution.filter;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.execution.memory.Reservation;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Pipe;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Side;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Direction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Wraps one input of a join, and builds run-time filters for the other input from the keys that
 * pass through it. The rows themselves are returned unchanged. Only keys that are integers, dates
 * or timestamps are observed.
 */
public final class Scout extends Pipe {
  /** A sorted input that is no longer than this is read whole before the other is opened. */
  private static final int MOST_ROWS_AHEAD = 1 << 16;

  private record Watch(Join.Key key, int position, SeenKeys seen) {}

  private final Join join;
  private final Side side;
  private final List<Watch> watches = new ArrayList<>();
  private final Deque<Batch> ahead = new ArrayDeque<>();
  private final Reservation memory;
  private boolean ended;

  /**
   * Observes the input on {@code side}. No filters are built if the join returns the other side's
   * unmatched rows.
   */
  public Scout(TaskContext context, Join join, Side side, Operator input) {
    super(input);
    this.join = join;
    this.side = side;
    this.memory = context.reserve();
    for (Join.Key key : join.keys()) {
      if (!join.kind().keepsUnmatched(side.other())
          && !key.nullSafe()
          && isWhole(key.left().type())) {
        watches.add(
            new Watch(key, input.columns().indexOf(key.on(side)), new SeenKeys(context.reserve())));
      }
    }
  }

  @Override
  public @Nullable Batch next() {
    if (ahead.isEmpty()) {
      memory.close();
      return read();
    }
    return ahead.removeFirst();
  }

  /**
   * Returns the filters for the other input, or none if this input has not been read to its end.
   * Call it only once.
   */
  public List<KeyFilter> report() {
    return report(watch -> ended ? watch.seen().all() : Optional.empty());
  }

  /**
   * Returns the filters when this input is sorted by the join's first key. It reads ahead, in case
   * the input is short and all its keys can be collected. If it is not, the filter still lets the
   * other input skip everything before this one's first key.
   *
   * @param sparse whether this input is estimated to match few of the other's rows. If not, only
   *     one batch is read ahead.
   */
  public List<KeyFilter> reportSorted(Direction direction, boolean sparse) {
    if (!watches.isEmpty()) {
      readAhead(sparse ? MOST_ROWS_AHEAD : Batch.TARGET_ROWS);
    }
    return ended
        ? report()
        : report(
            watch ->
                watch.key().equals(join.keys().getFirst())
                    ? watch.seen().onward(direction)
                    : Optional.empty());
  }

  private void readAhead(int mostRows) {
    int rows = 0;
    for (Batch batch = read(); batch != null; batch = read()) {
      ahead.add(batch);
      rows += batch.rows();
      if (rows >= mostRows || !memory.tryGrow(batch.retainedBytes())) {
        return;
      }
    }
  }

  private List<KeyFilter> report(Function<Watch, Optional<KeySet>> possible) {
    List<KeyFilter> filters = new ArrayList<>();
    for (Watch watch : watches) {
      possible
          .apply(watch)
          .ifPresent(keys -> filters.add(new KeyFilter(watch.key().on(side.other()), keys, false)));
      watch.seen().close();
    }
    watches.clear();
    return filters;
  }

  private @Nullable Batch read() {
    Batch batch = ended ? null : input.next();
    if (batch == null) {
      ended = true;
    } else {
      watches.forEach(watch -> watch.seen().add((LongVector) batch.column(watch.position())));
    }
    return batch;
  }

  private static boolean isWhole(DataType type) {
    return type.isInteger() || type.equals(DataType.DATE) || type.equals(DataType.TIMESTAMP);
  }

  /**
   * Keeps the collected keys, because a hash join closes its build side before it opens the probe
   * side.
   */
  @Override
  public void close() {
    ahead.clear();
    memory.close();
    input.close();
  }
}
