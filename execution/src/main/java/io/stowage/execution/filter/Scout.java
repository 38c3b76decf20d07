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
 * One input of a join, which tells what the other input's keys must be. It passes its rows on as
 * they are. Only keys that are whole numbers, dates or timestamps are watched.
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
   * Watches the input on one side. It learns nothing if the other's rows are returned in any case.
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

  /** The filters for the other input, if this one has been read to its end. Ask once. */
  public List<KeyFilter> report() {
    return report(watch -> ended ? watch.seen().all() : Optional.empty());
  }

  /**
   * Likewise for an input that is sorted by the join's first key. It reads ahead, in case the end
   * is near; if not, the other input can still start at this one's first key.
   *
   * @param sparse whether it seems to match few of the other's rows. If not, one batch is far
   *     enough.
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

  /** What it has seen stays, since a hash join closes its build side before it opens the other. */
  @Override
  public void close() {
    ahead.clear();
    memory.close();
    input.close();
  }
}
