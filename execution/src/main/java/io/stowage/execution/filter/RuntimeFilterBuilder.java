package io.stowage.execution.filter;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.type.SortDirection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Wraps one input of a join, and builds run-time filters for the other input from the keys that
 * pass through it. The rows themselves are returned unchanged. Only keys that are integers,
 * NUMERICs, dates or timestamps are observed.
 */
public final class RuntimeFilterBuilder extends SingleInputOperator {
  /** A sorted input that is no longer than this is read whole before the other is opened. */
  private static final int MOST_ROWS_AHEAD = 1 << 16;

  private record ObservedKey(
      Join.Key key, int position, WholeKeyMapping mapping, JoinKeyCollector seen) {}

  private final Join join;
  private final JoinSide side;
  private final List<ObservedKey> observedKeys = new ArrayList<>();
  private final Deque<Batch> ahead = new ArrayDeque<>();
  private final MemoryReservation memory;
  private boolean mayReadAhead;
  private boolean ended;

  /**
   * Observes the input on {@code side}. No filters are built if the join returns the other side's
   * unmatched rows.
   */
  public RuntimeFilterBuilder(TaskContext context, Join join, JoinSide side, BatchOperator input) {
    super(input);
    this.join = join;
    this.side = side;
    this.memory = context.reserve();
    for (Join.Key key : join.keys()) {
      Optional<WholeKeyMapping> mapping = WholeKeyMapping.of(key.on(side.other()).type());
      if (!join.kind().keepsUnmatched(side.other()) && !key.nullSafe() && mapping.isPresent()) {
        observedKeys.add(
            new ObservedKey(
                key,
                input.columns().indexOf(key.on(side)),
                mapping.get(),
                new JoinKeyCollector(context.reserve())));
      }
    }
  }

  /** Observes a sorted input, for {@link #buildFiltersFromSorted}. */
  public static RuntimeFilterBuilder ofSorted(
      TaskContext context, Join join, JoinSide side, BatchOperator input) {
    RuntimeFilterBuilder builder = new RuntimeFilterBuilder(context, join, side, input);
    builder.mayReadAhead = true;
    return builder;
  }

  @Override
  public void allowReuse() {
    input.allowReuse();
  }

  @Override
  public @Nullable Batch next() {
    if (ahead.isEmpty()) {
      memory.close();
      Batch batch = read();
      // Reading ahead would take a lent batch back while the join still has it.
      return batch != null && mayReadAhead && !observedKeys.isEmpty() ? batch.lasting() : batch;
    }
    return ahead.removeFirst();
  }

  /**
   * Returns the filters for the other input, or none if this input has not been read to its end.
   * Call it only once.
   */
  public List<RuntimeJoinFilter> buildFilters() {
    return buildFilters(observedKey -> ended ? observedKey.seen().all() : Optional.empty());
  }

  /**
   * Returns the filters when this input is sorted by the join's first key. It reads ahead, in case
   * the input is short and all its keys can be collected. If it is not, the filter still lets the
   * other input skip everything before this one's first key.
   *
   * @param sparse whether this input is estimated to match few of the other's rows. If not, only
   *     one batch is read ahead.
   */
  public List<RuntimeJoinFilter> buildFiltersFromSorted(SortDirection direction, boolean sparse) {
    if (!observedKeys.isEmpty()) {
      readAhead(sparse ? MOST_ROWS_AHEAD : Batch.TARGET_ROWS);
    }
    return ended
        ? buildFilters()
        : buildFilters(
            observedKey ->
                observedKey.key().equals(join.keys().getFirst())
                    ? observedKey.seen().onward(direction)
                    : Optional.empty());
  }

  private void readAhead(int mostRows) {
    int rows = 0;
    for (Batch batch = read(); batch != null; batch = read()) {
      ahead.add(batch.lasting());
      rows += batch.rows();
      if (rows >= mostRows || !memory.tryGrow(ahead.getLast().retainedBytes())) {
        return;
      }
    }
  }

  private List<RuntimeJoinFilter> buildFilters(
      Function<ObservedKey, Optional<ApproximateKeySet>> possible) {
    List<RuntimeJoinFilter> filters = new ArrayList<>();
    for (ObservedKey observedKey : observedKeys) {
      possible
          .apply(observedKey)
          .ifPresent(
              keys ->
                  filters.add(
                      new RuntimeJoinFilter(
                          observedKey.key().on(side.other()), keys, observedKey.mapping(), false)));
      observedKey.seen().close();
    }
    observedKeys.clear();
    return filters;
  }

  private @Nullable Batch read() {
    Batch batch = ended ? null : input.next();
    if (batch == null) {
      ended = true;
    } else {
      observedKeys.forEach(
          observedKey ->
              observedKey
                  .seen()
                  .add(observedKey.mapping().apply(batch.column(observedKey.position()))));
    }
    return batch;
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
