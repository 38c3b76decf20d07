package io.stowage.execution.aggregate;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.type.NumericType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates batches in which each run of rows is a group. A batch of whole runs is computed by
 * {@link RangeAggregates} where that applies. Otherwise a call's accumulator has a group for each
 * run, and a run that stays open becomes group 0 of the next batch.
 */
final class RunAggregation implements CloseableResource {
  /** From this mean length on, one loop for each run is faster than one loop over all rows. */
  private static final int LONG_RUN = 32;

  private record Call(
      AggregateCall plan, AggregateArgumentReader reader, AggregateAccumulatorSet accumulator) {}

  private final int[] keys;
  private final List<Call> calls = new ArrayList<>();
  private final boolean readsStates;

  /** The output's positions among the keys followed by the results of {@link #calls}. */
  private final int[] output;

  private final MemoryReservation memory;

  RunAggregation(TaskContext context, Aggregate aggregate, List<Column> inputs) {
    keys = ColumnPositions.positions(aggregate.keys(), inputs);
    readsStates = aggregate.states().isPresent();
    for (AggregateCall call : aggregate.calls()) {
      int position = calls.size();
      add(
          call,
          aggregate
              .states()
              .map(
                  all ->
                      new Aggregate.PartialStates(
                          all.marker(), List.of(all.columns().get(position)))),
          inputs);
    }
    output = IntStream.range(0, keys.length + calls.size()).toArray();
    for (int k = 0; k < keys.length; k++) {
      Column key = aggregate.keys().get(k);
      // Equal keys may differ in scale. A group shows the greatest, which has the most places.
      if (key.type().equals(NumericType.PLAIN)) {
        output[k] = keys.length + calls.size();
        add(
            new AggregateCall(key, AggregateFunction.MAX, Optional.of(key), Optional.empty()),
            Optional.empty(),
            inputs);
      }
    }
    memory = context.reserve();
  }

  private void add(
      AggregateCall call, Optional<Aggregate.PartialStates> states, List<Column> inputs) {
    Aggregate alone = new Aggregate(List.of(), List.of(call), states);
    calls.add(
        new Call(
            call,
            new AggregateArgumentReader(call, inputs),
            new AggregateAccumulatorSet(alone, inputs)));
  }

  /**
   * Returns a row for each run that ends in this batch, in the arena's arrays, or null if none
   * does.
   *
   * @param startsOpen whether the first run began in the batch before
   * @param endsOpen whether the last run goes on in the next
   */
  @Nullable Batch aggregate(
      Batch batch, EqualKeyRuns runs, boolean startsOpen, boolean endsOpen, VectorArena arena) {
    int closed = runs.count() - (endsOpen ? 1 : 0);
    List<Vector> results = new ArrayList<>();
    RowRanges ranges = RowRanges.of(runs, arena);
    long bytes = 0;
    long weight = 0;
    for (Call call : calls) {
      Vector direct =
          startsOpen || endsOpen || readsStates
              ? null
              : RangeAggregates.of(call.plan(), call.reader(), batch, ranges);
      AggregateAccumulatorSet accumulator = call.accumulator();
      if (direct != null) {
        results.add(direct);
      } else {
        accumulate(accumulator, batch, runs);
        weight += accumulator.weightBound(runs.count());
        AggregateAccumulatorSet.requireWithinRowLimit(weight, runs.count() + 1);
        if (closed > 0) {
          results.add(accumulator.results(0, closed).column(0));
          if (endsOpen) {
            accumulator.dropFirst(closed);
          } else {
            accumulator.reset(closed);
          }
        }
      }
      bytes += accumulator.bytes();
    }
    memory.resize(bytes);
    return closed == 0
        ? null
        : batch
            .project(keys)
            .copy(ranges.lastRows(), closed, arena)
            .beside(Batch.of(closed, results))
            .project(output);
  }

  private static void accumulate(
      AggregateAccumulatorSet accumulator, Batch batch, EqualKeyRuns runs) {
    accumulator.grow(runs.count() + 1);
    if (batch.rows() >= LONG_RUN * runs.count()) {
      accumulator.addRuns(batch, runs.starts(), runs.count());
    } else {
      accumulator.add(batch, runs.runOfRow());
    }
  }

  @Override
  public void close() {
    memory.close();
  }
}
