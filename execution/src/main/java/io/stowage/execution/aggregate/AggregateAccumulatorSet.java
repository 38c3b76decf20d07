package io.stowage.execution.aggregate;

import io.stowage.columns.vector.ArrayGathers;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BatchSizeLimiter;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Aggregate;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The accumulators of all the calls of one aggregation. Their input may be raw rows, intermediate
 * states from a partial aggregation, or a mix of both.
 */
final class AggregateAccumulatorSet {
  private static final int NO_MARKER = -1;

  private final List<AggregateAccumulator> accumulators;
  private final List<AggregateArgumentReader> inputs;
  private final VectorArena scratch = VectorArena.reusing();

  /** The groups for which the accumulators' arrays have room. */
  private int capacity;

  /** Calls with one filter share the rows that it accepts. */
  private final List<List<Integer>> callsByFilter;

  private final int marker;
  private final int[] statePositions;

  AggregateAccumulatorSet(Aggregate aggregate, List<Column> columns) {
    accumulators = aggregate.calls().stream().map(AggregateAccumulator::of).toList();
    inputs =
        aggregate.calls().stream().map(call -> new AggregateArgumentReader(call, columns)).toList();
    callsByFilter =
        List.copyOf(
            IntStream.range(0, inputs.size())
                .boxed()
                .collect(
                    Collectors.groupingBy(
                        c -> aggregate.calls().get(c).filter(),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values());
    marker =
        aggregate
            .states()
            .map(states -> ColumnPositions.position(states.marker(), columns))
            .orElse(NO_MARKER);
    statePositions =
        ColumnPositions.positions(
            aggregate.states().map(Aggregate.PartialStates::columns).orElse(List.of()), columns);
  }

  /**
   * Cuts an aggregation's input into batches that are small enough for their keys and states to
   * take about one batch's bytes.
   */
  static BatchOperator bounded(Aggregate aggregate, BatchOperator input) {
    Stream<Column> texts =
        aggregate.calls().stream()
            .filter(call -> call.output().type().isByteString())
            .flatMap(call -> call.argument().stream());
    List<Column> copied = Stream.concat(aggregate.keys().stream(), texts).toList();
    return new BatchSizeLimiter(
        input, input.positionsOf(copied), (long) Long.BYTES * aggregate.calls().size());
  }

  /**
   * Makes room for this many groups. One group cannot be spilled in parts, so this fails if the
   * state of a group grows far beyond the largest row allowed.
   */
  void grow(int groups) {
    requireWithinRowLimit(weightBound(groups), groups);
    accumulators.forEach(accumulator -> accumulator.grow(groups));
    if (groups > capacity) {
      capacity = AggregateAccumulator.grown(capacity, groups);
    }
  }

  static void requireWithinRowLimit(long weight, int groups) {
    RowSizeAndCancellationGuard limits = RowSizeAndCancellationGuard.current();
    if (weight > 2L * limits.rowBytes() * Math.max(groups, 1)) {
      throw limits.exceededBy("a group's row of aggregates");
    }
  }

  /** Adds each row of the input to its group. */
  void add(Batch batch, int[] groups) {
    int passedThrough = marker == NO_MARKER ? batch.rows() : batch.column(marker).nullCount();
    boolean[] stateRows = null;
    if (passedThrough < batch.rows()) {
      merge(batch.project(statePositions), groups);
      if (passedThrough == 0) {
        return;
      }
      stateRows = present(batch.column(marker));
    }
    if (stateRows != null) {
      for (int c = 0; c < inputs.size(); c++) {
        accumulators
            .get(c)
            .add(AggregateArgumentReader.without(inputs.get(c).read(batch), stateRows), groups);
      }
      return;
    }
    for (List<Integer> calls : callsByFilter) {
      AggregateArgumentReader first = inputs.get(calls.getFirst());
      if (!first.isFiltered()) {
        addUnfiltered(calls, batch, groups);
      } else if (calls.size() == 1
          && accumulators.get(calls.getFirst()) instanceof CountAccumulator counts) {
        counts.addCounted(
            Objects.requireNonNull(first.counted(batch, scratch)), batch.rows(), groups);
      } else {
        int[] accepted = scratch.ints(batch.rows() + Byte.SIZE);
        int count = first.listAccepted(batch, accepted);
        addUnfiltered(
            calls,
            batch.drawingFrom(scratch).select(accepted, count),
            ArrayGathers.gather(groups, accepted, count, scratch));
      }
      scratch.recycle();
    }
  }

  private void addUnfiltered(List<Integer> calls, Batch rows, int[] groups) {
    for (int c : calls) {
      accumulators.get(c).add(inputs.get(c).unfiltered(rows), groups);
    }
  }

  private void addToOnlyGroup(Batch batch) {
    for (List<Integer> calls : callsByFilter) {
      AggregateArgumentReader first = inputs.get(calls.getFirst());
      Batch rows = batch;
      if (first.isFiltered()) {
        int[] accepted = scratch.ints(batch.rows() + Byte.SIZE);
        rows = batch.drawingFrom(scratch).select(accepted, first.listAccepted(batch, accepted));
      }
      for (int c : calls) {
        accumulators.get(c).addRange(inputs.get(c).unfiltered(rows), 0, rows.rows(), 0);
      }
      scratch.recycle();
    }
  }

  /** As {@link #add}, where group {@code g} has the rows from {@code starts[g]} up to the next. */
  void addRuns(Batch batch, int[] starts, int runs) {
    if (marker != NO_MARKER) {
      int[] groups = new int[batch.rows()];
      for (int run = 0; run < runs; run++) {
        Arrays.fill(groups, starts[run], starts[run + 1], run);
      }
      add(batch, groups);
      return;
    }
    if (runs == 1 && starts[1] - starts[0] == batch.rows()) {
      addToOnlyGroup(batch);
      return;
    }
    for (int c = 0; c < inputs.size(); c++) {
      AggregateAccumulator accumulator = accumulators.get(c);
      Vector values = inputs.get(c).read(batch);
      for (int run = 0; run < runs; run++) {
        accumulator.addRange(values, starts[run], starts[run + 1], run);
      }
    }
  }

  /** Adds what {@link #states} returned. */
  void merge(Batch states, int[] groups) {
    for (int c = 0; c < accumulators.size(); c++) {
      if (!states.column(c).isAllNull()) {
        accumulators.get(c).prefetch(groups, states.rows());
        accumulators.get(c).merge(states.column(c), groups);
      }
    }
  }

  /** Empties the first {@code groups} groups. */
  void reset(int groups) {
    accumulators.forEach(accumulator -> accumulator.reset(0, groups));
  }

  /** See {@link AggregateAccumulator#dropFirst}. */
  void dropFirst(int groups) {
    accumulators.forEach(accumulator -> accumulator.dropFirst(groups));
  }

  Batch results(int from, int to) {
    return results(from, to, VectorArena.HEAP);
  }

  Batch results(int from, int to, VectorArena arena) {
    return Batch.of(to - from, accumulators.stream().map(a -> a.results(from, to, arena)).toList());
  }

  Batch states(int from, int to) {
    return Batch.of(to - from, accumulators.stream().map(a -> a.states(from, to)).toList());
  }

  /**
   * About how much the states will take with so many groups. The growth of small arrays is left
   * out, since few groups may have large states that do not grow with them.
   */
  long bytesFor(int groups) {
    long now = bytes();
    return groups > capacity && capacity >= 2 * Batch.TARGET_ROWS ? now + now / 2 : now;
  }

  long bytes() {
    long sum = 0;
    for (AggregateAccumulator accumulator : accumulators) {
      sum += accumulator.bytes();
    }
    return sum;
  }

  /** See {@link AggregateAccumulator#widestResult}. */
  long widestResults() {
    return accumulators.stream().mapToLong(AggregateAccumulator::widestResult).sum();
  }

  /** See {@link AggregateAccumulator#weightBound}. */
  long weightBound(int groups) {
    long sum = 0;
    for (AggregateAccumulator accumulator : accumulators) {
      sum += accumulator.weightBound(groups);
    }
    return sum;
  }

  /** See {@link AggregateAccumulator#growthBound}. */
  long growthBound(Batch batch) {
    long bound = 0;
    for (int c = 0; c < inputs.size(); c++) {
      bound += accumulators.get(c).growthBound(inputs.get(c).unfiltered(batch));
    }
    return bound;
  }

  private static boolean[] present(Vector vector) {
    boolean[] present = new boolean[vector.size()];
    for (int row = 0; row < present.length; row++) {
      present[row] = !vector.isNull(row);
    }
    return present;
  }
}
