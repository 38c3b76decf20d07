package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.rowwise.FilterOperator;
import io.stowage.execution.rowwise.ProjectOperator;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the two aggregates of a DISTINCT in one pass. The plan keeps both, because the optimizer may
 * want an exchange between them. Where it has put nothing there, the lower one's groups need not be
 * made at all:
 *
 * <pre>
 *   Aggregate [k] count(x), sum(n), max(m)         Aggregate [k] count(x) filter first, count(*), max(v)
 *     Aggregate [k, x] n := count(*), m := max(v)    MarkDistinct [k, x] first
 * </pre>
 */
public final class DistinctAggregateFusion {
  /** The negative id cannot clash with a column of the plan, nor with a segment's number. */
  private static final Column FIRST = new Column(-2, "first", DataType.BOOLEAN);

  private final StreamAggregate upper;
  private final StreamAggregate lower;
  private final List<AggregateCall> calls;

  private DistinctAggregateFusion(
      StreamAggregate upper, StreamAggregate lower, List<AggregateCall> calls) {
    this.upper = upper;
    this.lower = lower;
    this.calls = calls;
  }

  /** Empty unless an operator and its input are two such aggregates. */
  public static Optional<DistinctAggregateFusion> of(
      PhysicalOperator above, PhysicalOperator below) {
    StreamAggregate upper = asStream(above);
    StreamAggregate lower = asStream(below);
    if (upper == null || lower == null || !keysAllow(upper, lower)) {
      return Optional.empty();
    }
    List<AggregateCall> calls =
        upper.aggregate().calls().stream()
            .flatMap(call -> overRows(call, lower.aggregate()).stream())
            .toList();
    return calls.size() == upper.aggregate().calls().size()
        ? Optional.of(new DistinctAggregateFusion(upper, lower, calls))
        : Optional.empty();
  }

  private static @Nullable StreamAggregate asStream(PhysicalOperator operator) {
    if (operator instanceof HashAggregate(Aggregate aggregate)) {
      return new StreamAggregate(aggregate, List.of());
    }
    return operator instanceof StreamAggregate stream ? stream : null;
  }

  private static boolean keysAllow(StreamAggregate upper, StreamAggregate lower) {
    return upper.aggregate().states().isEmpty()
        && lower.aggregate().states().isEmpty()
        // Without keys there is a row for no input, whose sum of counts is NULL and not zero.
        && !upper.aggregate().keys().isEmpty()
        && lower.aggregate().keys().containsAll(upper.aggregate().keys())
        && lower.segment().containsAll(upper.segment())
        && !lower.segment().containsAll(lower.aggregate().distinguishingKeys());
  }

  /** The call that gives an upper call's result from the lower aggregate's marked input. */
  private static Optional<AggregateCall> overRows(AggregateCall call, Aggregate lower) {
    if (call.filter().isPresent()) {
      return Optional.empty();
    }
    if (call.inputs().allMatch(lower.keys()::contains)) {
      // The group of 1.5 and 1.50 shows 1.50, which need not be its first row.
      boolean anyRowServes =
          call.function() == AggregateFunction.COUNT
              || call.inputs().noneMatch(key -> key.type().equalValuesMayDiffer());
      return Optional.of(
              new AggregateCall(
                  call.output(), call.function(), call.argument(), Optional.of(FIRST)))
          .filter(_ -> anyRowServes);
    }
    return lower.calls().stream()
        .filter(part -> call.argument().equals(Optional.of(part.output())) && combines(call, part))
        .findFirst()
        .map(
            part -> {
              boolean counts = part.function() == AggregateFunction.COUNT;
              Column output =
                  counts ? new Column(call.output().id(), "count", DataType.BIGINT) : call.output();
              return new AggregateCall(output, part.function(), part.argument(), part.filter());
            });
  }

  private static boolean combines(AggregateCall whole, AggregateCall part) {
    DataType type = whole.output().type();
    boolean sums =
        whole.function() == AggregateFunction.SUM
            && (type.equals(NumericType.PLAIN) || type.equals(DataType.BIGINT));
    return (part.function() == AggregateFunction.COUNT || part.function() == AggregateFunction.SUM)
        ? sums
        : part.function() == whole.function() && part.function().ignoresDuplicates();
  }

  /**
   * Builds the operator that stands for both. If the input comes neither in segments nor in
   * buckets, the keys seen could not be forgotten in time to stay in the cache. Then it runs both
   * after all.
   *
   * @param lowerOutput is told the rows that the lower aggregate would have returned, and no more
   *     than their bytes
   * @param metered wraps the lower aggregate, if that does run
   */
  public BatchOperator over(
      TaskContext context,
      BatchOperator input,
      Consumer<DataSize> lowerOutput,
      UnaryOperator<BatchOperator> metered) {
    Aggregate outer = upper.aggregate();
    Optional<BucketCursor> buckets =
        lower.segment().isEmpty() ? input.inBuckets(outer.keys()) : Optional.empty();
    if (lower.segment().isEmpty() && buckets.isEmpty()) {
      return new StreamAggregateOperator(
          context, upper, metered.apply(new StreamAggregateOperator(context, lower, input)));
    }
    Aggregate fused = new Aggregate(outer.keys(), calls, Optional.empty(), outer.dependent());
    List<Column> columns = Stream.concat(input.columns().stream(), Stream.of(FIRST)).toList();
    Consumer<Batch> meter = batch -> lowerOutput.accept(measureGroups(batch, columns));
    List<Column> pair = lower.aggregate().distinguishingKeys();
    MemoryReservation memory = context.reserve();
    if (buckets.isPresent()
        && BucketedDistinctAggregateOperator.reserve(fused, buckets.get(), memory)) {
      List<Column> distinct = pair.stream().filter(key -> !outer.keys().contains(key)).toList();
      return withPlannedTypes(
          new BucketedDistinctAggregateOperator(
              fused, distinct, columns, input, buckets.get(), memory, meter));
    }
    MarkDistinctOperator marked =
        new MarkDistinctOperator(context, pair, lower.segment(), FIRST, input);
    buckets.ifPresent(cursor -> marked.followBuckets(outer.keys(), cursor));
    BatchOperator measured =
        new FilterOperator(
            batch -> {
              meter.accept(batch);
              return batch;
            },
            marked);
    return withPlannedTypes(
        new StreamAggregateOperator(
            context, new StreamAggregate(fused, upper.segment()), measured));
  }

  private BatchOperator withPlannedTypes(BatchOperator groups) {
    List<Project.Assignment> outputs = new ArrayList<>();
    for (Column output : upper.aggregate().columns(List.of())) {
      Column computed = groups.columns().get(outputs.size());
      outputs.add(
          new Project.Assignment(
              output,
              computed.type().equals(output.type())
                  ? computed
                  : FunctionCall.of(ScalarFunction.CAST, output.type(), computed)));
    }
    return ProjectOperator.of(new Project(outputs), groups);
  }

  /** A group has its first row's keys, its counts, and a result wherever that row has a value. */
  private DataSize measureGroups(Batch marked, List<Column> columns) {
    int rows = marked.rows();
    int[] marks = Objects.requireNonNull(((LongVector) marked.column(marked.width() - 1)).codes());
    long groups = countMarked(marks, null, rows);
    long bytes = groups * DataSize.ROW_BYTES;
    for (Column key : lower.aggregate().keys()) {
      Vector values = marked.column(ColumnPositions.position(key, columns));
      bytes += countMarked(marks, values.nulls(), rows) * key.type().width();
      for (int row = 0; values instanceof TextVector text && row < rows; row++) {
        bytes += text.isNull(row) ? 0 : (long) marks[row] * text.length(row);
      }
    }
    for (AggregateCall call : lower.aggregate().calls()) {
      if (call.function() == AggregateFunction.COUNT) {
        bytes += groups * call.output().type().width();
      } else if (call.filter().isEmpty() && !call.stateType().equals(DataType.BYTES)) {
        Vector values =
            marked.column(ColumnPositions.position(call.argument().orElseThrow(), columns));
        bytes += countMarked(marks, values.nulls(), rows) * call.output().type().width();
      }
    }
    return new DataSize(groups, bytes);
  }

  private static long countMarked(int[] marks, boolean @Nullable [] nulls, int rows) {
    int count = 0;
    for (int row = 0; row < rows; row++) {
      count += marks[row] & 1;
    }
    for (int row = 0; nulls != null && row < rows; row++) {
      count -= marks[row] & (nulls[row] ? 1 : 0);
    }
    return count;
  }
}
