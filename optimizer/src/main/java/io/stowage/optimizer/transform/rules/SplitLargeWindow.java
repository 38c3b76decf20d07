package io.stowage.optimizer.transform.rules;

import io.stowage.columns.function.LosslessCasts;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Window;
import io.stowage.model.type.DataType;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.transform.LogicalPlanEditor;
import io.stowage.optimizer.transform.RereadSubplans.Read;
import io.stowage.optimizer.transform.TransformationContext;
import io.stowage.optimizer.transform.TransformationRule;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Lets many tasks share a window that has no PARTITION BY, or one hot key. Each partition is cut
 * into ranges of its first sort key. The window runs within each range, and a second, small window
 * over the ranges' totals says what came before.
 *
 * <pre>
 * Window by [at] n := row_number()     Project n := local + before
 *   t                            =>      Join [range]
 *                                          w: Window [range] by [at] local := row_number(), of t
 *                                          Window by [range] before := sum(rows) of earlier ranges
 *                                            Aggregate [range] rows := count(*), of w
 * </pre>
 *
 * <p>A window without an order only adds its partitions' totals to their rows, and becomes a join
 * with an aggregate.
 */
final class SplitLargeWindow implements TransformationRule {
  private static final double FEWEST_ROWS = 1e6;

  /** A partition counts as large if it has the rows of so many average tasks. */
  private static final double LEAST_TASKS = 2;

  @Override
  public List<LogicalPlan> apply(LogicalPlan plan, TransformationContext context) {
    if (!(plan.operator() instanceof Window window) || window.rankLimit().isPresent()) {
      return List.of();
    }
    OutputEstimate rows = context.estimate(plan.input());
    double share = rows.topShare(window.keys());
    if (!context.isWorthTrying(
        share * rows.rows() >= FEWEST_ROWS && share * context.slices() >= LEAST_TASKS)) {
      return List.of();
    }
    if (window.calls().stream().allMatch(SplitLargeWindow::isTotal)) {
      return List.of(withTotals(window, plan.input(), context));
    }
    return !window.order().isEmpty()
            && hasBuckets(window.order().getFirst().column().type())
            && window.calls().stream().allMatch(WindowOfRanges::canCombine)
        ? List.of(inRanges(window, plan.input(), context))
        : List.of();
  }

  @Override
  public boolean rereads() {
    return true;
  }

  private static boolean isTotal(WindowCall call) {
    return call instanceof WindowCall.FramedAggregate(AggregateCall aggregate, WindowFrame frame)
        && frame.start().isEmpty()
        && frame.end().isEmpty()
        && aggregate.function() != AggregateFunction.STRING_AGG;
  }

  private static boolean hasBuckets(DataType type) {
    return LosslessCasts.isExact(type) || type.isFloatingPoint() || type.isDateOrTime();
  }

  private static LogicalPlan withTotals(
      Window window, LogicalPlan input, TransformationContext context) {
    Supplier<Read> reads = context.readsOf(input);
    Read rows = reads.get();
    Read counted = reads.get();
    List<AggregateCall> calls =
        window.calls().stream()
            .map(call -> ((WindowCall.FramedAggregate) call).aggregate())
            .toList();
    return joined(
        rows, counted, totals(window.keys(), calls, counted), window.keys(), input, List.of());
  }

  private static LogicalPlan inRanges(
      Window window, LogicalPlan input, TransformationContext context) {
    SortKey first = window.order().getFirst();
    long origin =
        context
            .estimate(input)
            .column(first.column())
            .span()
            .map(span -> (long) span.min())
            .orElse(0L);
    Column range = context.newColumn("range", DataType.BIGINT);
    Expr bucket =
        FunctionCall.of(
            ScalarFunction.ORDER_BUCKET, DataType.BIGINT, first.column(), Literal.bigint(origin));
    List<Column> keys = Stream.concat(window.keys().stream(), Stream.of(range)).toList();

    WindowOfRanges parts = new WindowOfRanges(context);
    List<Project.Assignment> results =
        window.calls().stream()
            .map(call -> new Project.Assignment(call.output(), parts.valueOf(call)))
            .toList();
    Supplier<Read> reads =
        context.readsOf(
            LogicalPlan.of(
                new Window(keys, window.order(), parts.withinRange, Optional.empty()),
                LogicalPlanEditor.extend(input, List.of(new Project.Assignment(range, bucket)))));
    Read rows = reads.get();
    Read counted = reads.get();
    Window acrossRanges =
        new Window(
            window.keys().stream().map(counted::column).toList(),
            List.of(new SortKey(counted.column(range), first.direction())),
            parts.acrossRanges,
            Optional.empty());
    LogicalPlan offsets = LogicalPlan.of(acrossRanges, totals(keys, parts.ofRange, counted));
    return joined(rows, counted, offsets, keys, input, results);
  }

  private static LogicalPlan totals(List<Column> keys, List<AggregateCall> calls, Read rows) {
    List<AggregateCall> reading =
        calls.stream()
            .map(
                call ->
                    new AggregateCall(
                        call.output(),
                        call.function(),
                        call.argument().map(rows::column),
                        call.filter().map(rows::column)))
            .toList();
    return LogicalPlan.of(
        Aggregate.of(keys.stream().map(rows::column).toList(), reading), rows.plan());
  }

  /** Each row beside the totals of its keys, with the input's own columns and these results. */
  private static LogicalPlan joined(
      Read rows,
      Read counted,
      LogicalPlan totals,
      List<Column> keys,
      LogicalPlan input,
      List<Project.Assignment> results) {
    List<Join.Key> equal =
        keys.stream()
            .map(key -> new Join.Key(rows.column(key), counted.column(key), true))
            .toList();
    return LogicalPlanEditor.extend(
        LogicalPlanEditor.join(
            new Join(JoinKind.INNER, equal, Literal.TRUE, List.of()), rows.plan(), totals),
        Stream.concat(input.columns().stream().map(Project.Assignment::keep), results.stream())
            .map(one -> new Project.Assignment(one.column(), one.value().substitute(rows::column)))
            .toList());
  }
}
