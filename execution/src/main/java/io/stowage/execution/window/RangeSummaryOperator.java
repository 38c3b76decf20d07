package io.stowage.execution.window;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.execution.aggregate.AggregateAccumulator;
import io.stowage.execution.aggregate.AggregateArgumentReader;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.KeyChangeDetector;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.SpreadWindow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Summarizes one sorted range of a {@link SpreadWindow}. Only its first and its last partition can
 * have rows in other ranges. For each of the two it returns a row of totals, and the rows at both
 * ends.
 */
public final class RangeSummaryOperator extends SingleInputOperator {
  private final SpreadWindow plan;
  private final int range;
  private final int[] edgeColumns;
  private final List<Column> columns;
  private @Nullable Iterator<Batch> output;

  public RangeSummaryOperator(SpreadWindow plan, int range, BatchOperator input) {
    super(input);
    this.plan = plan;
    this.range = range;
    this.edgeColumns = input.positionsOf(plan.edgeColumns());
    this.columns = plan.columns(List.of());
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    if (output == null) {
      output = summarize().stream().flatMap(Part::rows).iterator();
    }
    return output.hasNext() ? output.next() : null;
  }

  private List<Part> summarize() {
    KeyChangeDetector partitions = new KeyChangeDetector(input.positionsOf(plan.window().keys()));
    KeyChangeDetector peers =
        new KeyChangeDetector(
            input.positionsOf(plan.rangeOrder().stream().map(SortKey::column).toList()));
    List<Part> parts = new ArrayList<>();
    long position = 0;
    input.allowReuse();
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      int[] starts = partitions.starts(batch);
      int[] peerStarts = peers.starts(batch);
      if (parts.isEmpty()) {
        parts.add(new Part(0));
        starts = Arrays.copyOfRange(starts, 1, starts.length);
      }
      parts.getLast().add(batch, 0, starts.length == 0 ? batch.rows() : starts[0], peerStarts);
      if (starts.length > 0) {
        int last = starts[starts.length - 1];
        parts.subList(1, parts.size()).clear();
        parts.add(new Part(position + last));
        parts.getLast().add(batch, last, batch.rows(), peerStarts);
      }
      position += batch.rows();
    }
    return parts;
  }

  /** The rows that this range has of one partition. */
  private final class Part {
    private final List<AggregateCall> calls = plan.totals().calls();
    private final List<AggregateAccumulator> states =
        calls.stream().map(AggregateAccumulator::of).toList();
    private final List<AggregateArgumentReader> arguments =
        calls.stream().map(call -> new AggregateArgumentReader(call, input.columns())).toList();
    private final int edgeRows = plan.edgeRows();
    private final long start;
    private long count;
    private long peerGroups;

    /** At least the first row, for its keys. */
    private @Nullable Batch head;

    /** The last rows that are not in the head. */
    private @Nullable Batch tail;

    Part(long start) {
      this.start = start;
      states.forEach(state -> state.grow(1));
    }

    void add(Batch batch, int from, int to, int[] peerStarts) {
      for (int i = 0; i < states.size() && from < to; i++) {
        states.get(i).addRange(arguments.get(i).read(batch), from, to, 0);
      }
      peerGroups += before(peerStarts, to) - before(peerStarts, from);
      int endOfHead = from + Math.clamp(Math.max(1, edgeRows) - count, 0, to - from);
      Batch edges = batch.project(edgeColumns);
      head = appended(head, edges, from, endOfHead);
      tail = appended(tail, edges, Math.max(endOfHead, to - edgeRows), to);
      if (tail != null) {
        tail = tail.slice(Math.max(0, tail.rows() - edgeRows), tail.rows());
      }
      count += to - from;
    }

    Stream<Batch> rows() {
      Batch first = Objects.requireNonNull(head);
      Batch totals =
          Batch.of(
                  1,
                  LongVector.of(range),
                  LongVector.of(start + count),
                  LongVector.of(count),
                  LongVector.of(peerGroups))
              .beside(Batch.of(1, states.stream().map(state -> state.states(0, 1)).toList()))
              .beside(first.slice(0, 1));
      return Stream.of(
              Stream.of(totals),
              Stream.of(first).filter(_ -> edgeRows > 0).map(rows -> edge(rows, start)),
              Stream.ofNullable(tail).map(rows -> edge(rows, start + count - rows.rows())))
          .flatMap(batches -> batches);
    }

    private Batch edge(Batch rows, long position) {
      int size = rows.rows();
      List<Column> totals =
          columns.subList(columns.indexOf(SpreadWindow.ROWS), columns.size() - edgeColumns.length);
      return Batch.of(
              size, LongVector.constant(range, size), LongVector.generate(size, i -> position + i))
          .beside(Batch.allNull(ColumnPositions.types(totals), size))
          .beside(rows);
    }
  }

  private static int before(int[] ascending, int row) {
    int found = Arrays.binarySearch(ascending, row);
    return found < 0 ? -found - 1 : found;
  }

  private static @Nullable Batch appended(@Nullable Batch kept, Batch batch, int from, int to) {
    if (from >= to) {
      return kept;
    }
    Batch more = batch.slice(from, to).compact();
    return kept == null ? more : Batch.concat(List.of(kept, more)).compact();
  }
}
