package io.stowage.execution.window;

import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.RowOrder;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.rowwise.ConcatOperator;
import io.stowage.execution.rowwise.LimitOperator;
import io.stowage.execution.rowwise.ProjectOperator;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.Window;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes a {@link SpreadWindow} over one range, given the summaries of all ranges. Functions that
 * read other rows get the other ranges' edge rows around the range's own, and their results for
 * those are dropped. Rankings and running totals get a {@link WindowCarry}.
 */
public final class WindowAcrossRanges {
  private final SpreadWindow plan;
  private final int range;
  private final List<Column> columns;
  private final Batch summary;

  /** The summary's rows of totals, and its edge rows, each in the window's order. */
  private final int[] totals;

  private final int[] edges;

  private WindowAcrossRanges(SpreadWindow plan, int range, List<Column> columns, Batch summary) {
    this.plan = plan;
    this.range = range;
    this.columns = columns;
    this.summary = summary;
    List<Integer> ordered =
        IntStream.range(0, summary.rows())
            .boxed()
            .sorted(
                Comparator.<Integer>comparingLong(row -> value(SpreadWindow.RANGE, row))
                    .thenComparingLong(row -> value(SpreadWindow.POSITION, row)))
            .toList();
    Vector counts = column(SpreadWindow.ROWS);
    this.totals =
        ordered.stream().mapToInt(row -> row).filter(row -> !counts.isNull(row)).toArray();
    this.edges = ordered.stream().mapToInt(row -> row).filter(counts::isNull).toArray();
  }

  /** Reads the summaries, and returns the range's rows with the window's values. */
  public static BatchOperator of(
      TaskContext context,
      SpreadWindow plan,
      int range,
      BatchOperator summaries,
      Supplier<BatchOperator> rows) {
    List<Batch> batches = new ArrayList<>();
    try (summaries) {
      summaries.forEachLent(batch -> batches.add(batch.compact()));
    }
    Batch summary = batches.isEmpty() ? Batch.allNull(summaries.types(), 0) : Batch.concat(batches);
    return new WindowAcrossRanges(plan, range, summaries.columns(), summary)
        .over(context, rows.get());
  }

  private BatchOperator over(TaskContext context, BatchOperator input) {
    Window window = plan.window();
    int[] own = inRanges(totals, other -> other == range);
    long count = own.length == 0 ? 0 : value(SpreadWindow.POSITION, own[own.length - 1]);
    BatchOperator rows = new AsSummarized(input, count);
    if (!plan.neighbourCalls().isEmpty() && count > 0) {
      int[] earlier = inRanges(edges, other -> other < range);
      int[] later = inRanges(edges, other -> other > range);
      BatchOperator surrounded =
          new ConcatOperator(
              input.columns(), List.of(edgeRows(earlier, input), rows, edgeRows(later, input)));
      rows =
          new LimitOperator(
              earlier.length,
              count,
              new WindowOperator(context, computing(plan.neighbourCalls()), surrounded));
    }
    List<WindowCall> others =
        count == 0
            ? window.calls()
            : window.calls().stream().filter(SpreadWindow::isCumulative).toList();
    if (!others.isEmpty()) {
      WindowCarry carry =
          count == 0
              ? WindowCarry.NONE
              : new WindowCarry(
                  count,
                  shareOf(own[0], other -> other < range),
                  shareOf(own[own.length - 1], other -> other > range));
      rows = new WindowOperator(context, computing(others), rows, carry);
    }
    return ProjectOperator.keeping(window.columns(List.of(input.columns())), rows);
  }

  private Window computing(List<WindowCall> calls) {
    return new Window(plan.window().keys(), plan.window().order(), calls, Optional.empty());
  }

  /** Edge rows with the input's columns. Those that no function reads are NULL. */
  private BatchOperator edgeRows(int[] chosen, BatchOperator input) {
    Batch rows = summary.select(chosen, chosen.length);
    List<Vector> vectors =
        input.columns().stream()
            .map(
                column ->
                    columns.contains(column)
                        ? rows.column(columns.indexOf(column))
                        : Vector.allNull(column.type(), chosen.length))
            .toList();
    return BatchOperator.of(input.columns(), List.of(Batch.of(chosen.length, vectors)));
  }

  /** What some ranges have of the partition of a row of totals. */
  private WindowCarry.Share shareOf(int partition, LongPredicate ranges) {
    Batch keys = summary.project(ColumnPositions.positions(plan.window().keys(), columns));
    RowComparator comparator =
        new RowOrder(Collections.nCopies(keys.width(), SortDirection.ASC)).between(keys, keys);
    int[] parts =
        Arrays.stream(inRanges(totals, ranges))
            .filter(row -> comparator.compare(row, partition) == 0)
            .toArray();
    Aggregate aggregate = plan.totals();
    Map<Column, Vector> states = new HashMap<>();
    for (int i = 0; i < aggregate.calls().size() && parts.length > 0; i++) {
      states.put(
          aggregate.calls().get(i).output(),
          column(aggregate.states().orElseThrow().columns().get(i)).gather(parts, parts.length));
    }
    return new WindowCarry.Share(
        sum(SpreadWindow.ROWS, parts), sum(SpreadWindow.PEERS, parts), states);
  }

  private int[] inRanges(int[] rows, LongPredicate ranges) {
    return Arrays.stream(rows).filter(row -> ranges.test(value(SpreadWindow.RANGE, row))).toArray();
  }

  private long sum(Column column, int[] rows) {
    return Arrays.stream(rows).mapToLong(row -> value(column, row)).sum();
  }

  private long value(Column column, int row) {
    return ((Value.Whole) column(column).value(row, column.type())).value();
  }

  private Vector column(Column column) {
    return summary.column(columns.indexOf(column));
  }

  /** Fails unless the task reads just the rows that were summarized as its range. */
  private static final class AsSummarized extends SingleInputOperator {
    private long missing;

    AsSummarized(BatchOperator input, long rows) {
      super(input);
      missing = rows;
    }

    @Override
    public void allowReuse() {
      input.allowReuse();
    }

    @Override
    public @Nullable Batch next() {
      Batch batch = input.next();
      missing -= batch == null ? 0 : batch.rows();
      if (missing < 0 || (batch == null && missing > 0)) {
        throw new StowageException(
            SqlState.INTERNAL_ERROR, "a window's range has other rows than its summary counts");
      }
      return batch;
    }
  }
}
