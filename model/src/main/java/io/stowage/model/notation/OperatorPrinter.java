package io.stowage.model.notation;

import static java.util.stream.Collectors.joining;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.DeletionVectorWrite;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.Operator;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.TablePart;
import java.util.List;
import java.util.function.Function;

/**
 * Prints an operator on one line: its name, its keys or columns in brackets, and then its other
 * parameters.
 */
final class OperatorPrinter {
  private final ExpressionPrinter exprs;
  private final AggregateCallPrinter calls;
  private final PropertyPrinter properties;

  OperatorPrinter(ExpressionPrinter exprs, PropertyPrinter properties) {
    this.exprs = exprs;
    this.calls = new AggregateCallPrinter(exprs);
    this.properties = properties;
  }

  String of(Operator operator) {
    return switch (operator) {
      case Scan scan -> scan(scan);
      case TableScan(Scan scan, List<RoutingInterval> wanted) ->
          scan(scan) + (wanted.equals(List.of(RoutingInterval.ALL)) ? "" : " pruned");
      case MaterializedScan scan ->
          "MaterializedScan $" + scan.outputId() + columns(scan.columns());
      case Values values -> "Values" + columns(values.columns()) + " rows " + values.rows().size();
      case GenerateSeries(Column column, long first, long step, long count) ->
          "Series [%s] from %s step %s rows %d"
              .formatted(
                  exprs.of(column),
                  exprs.of(Literal.bigint(first)),
                  exprs.of(Literal.bigint(step)),
                  count);
      case Filter filter -> "Filter " + exprs.of(filter.condition());
      case Project project -> "Project" + brackets(project.assignments(), this::assignment);
      case RecursiveRows rows ->
          "Recursive"
              + columns(rows.columns())
              + rows.rounds()
                  .map(
                      it ->
                          " first $%d then $%d"
                              .formatted(it.first().outputId(), it.next().outputId()))
                  .orElse(" so far");
      case Unnest unnest ->
          (unnest.keepsEmpty() ? "Unnest left" : "Unnest")
              + columns(unnest.kept())
              + columns(unnest.defined())
              + " :="
              + columns(unnest.sources());
      case Expand expand -> expand(expand);
      case Join join -> "Join" + join(join) + " ->" + columns(join.output());
      case HashJoin(Join join, JoinSide build) ->
          "HashJoin" + join(join) + " build " + ExpressionPrinter.lowerCase(build);
      case MergeJoin merge -> "MergeJoin" + join(merge.join());
      case Aggregate aggregate -> "Aggregate" + aggregate(aggregate);
      case HashAggregate(Aggregate aggregate) -> "HashAggregate" + aggregate(aggregate);
      case StreamAggregate stream -> streamAggregate(stream);
      case PartialAggregate(Aggregate aggregate) -> "PartialAggregate" + columns(aggregate.keys());
      case Fold fold ->
          "Fold"
              + columns(fold.keys())
              + following(fold.extremes(), calls::aggregate)
              + fold.repeats().map(repeats -> " counting " + exprs.of(repeats)).orElse("");
      case Window window -> window(window);
      case SpreadWindow(Window window, SpreadWindow.Step step) ->
          switch (step) {
            case TOTALS -> window(window) + " from totals";
            case ACROSS_RANGES -> window(window) + " across ranges";
            case RANGES -> "WindowRanges" + columns(window.keys()) + orderBy(window.order());
            case SUMMARY -> "WindowSummary" + columns(window.keys()) + orderBy(window.order());
          };
      case TopNPerGroup top ->
          "TopNPerGroup" + columns(top.keys()) + orderBy(top.order()) + rankLimit(top.limit());
      case Limit limit -> limit(limit);
      case TopN top -> "TopN " + top.count() + orderBy(top.order());
      case PartialLimit limit -> "PartialLimit " + limit.count();
      case Sort sort -> sort(sort);
      case UnionAll union -> "UnionAll" + columns(union.columns()) + " :=" + rows(union.sources());
      case Exchange exchange -> exchange(exchange.movement());
      case ResultSink result -> "Result" + columns(result.columns()) + orderBy(result.order());
      case LogicalWrite write -> write(write) + orderBy(write.order());
      case DeletionVectorWrite(String table) -> "WriteDeletionVectors " + table;
      case TableWrite(LogicalWrite write, Layout layout, _) ->
          write(write) + " as " + PropertyPrinter.layout(layout, write.fields());
    };
  }

  private String scan(Scan scan) {
    String part =
        switch (scan.part()) {
          case TablePart.Whole _ -> "";
          case TablePart.InLayout(String layout) -> " layout " + layout;
          case TablePart.Remainder(String layout) -> " remainder of " + layout;
          case TablePart.OmittedKeys(String layout) -> " keys omitted by " + layout;
        };
    return "Scan "
        + SecondLayout.displayName(scan.table())
        + part
        + columns(scan.columns())
        + where(scan.filter());
  }

  private String assignment(Assignment assignment) {
    String column = exprs.of(assignment.column());
    return assignment.isKept() ? column : column + " := " + exprs.of(assignment.value());
  }

  private String expand(Expand expand) {
    return "Expand"
        + columns(expand.kept())
        + columns(expand.varied())
        + " :="
        + rows(expand.variants());
  }

  private String join(Join join) {
    String kind =
        join.kind() == JoinKind.INNER ? "" : " " + ExpressionPrinter.lowerCase(join.kind());
    return kind + brackets(join.keys(), this::key) + where(join.residual());
  }

  private String key(Join.Key key) {
    return exprs.of(key.left()) + (key.nullSafe() ? " <=> " : " = ") + exprs.of(key.right());
  }

  private String aggregate(Aggregate aggregate) {
    String dependent =
        aggregate.dependent().isEmpty() ? "" : " with" + columns(aggregate.dependent());
    return columns(aggregate.distinguishingKeys())
        + dependent
        + following(aggregate.calls(), calls::aggregate);
  }

  private String streamAggregate(StreamAggregate stream) {
    boolean hashes = !stream.segment().containsAll(stream.aggregate().distinguishingKeys());
    String segment = hashes ? " within" + columns(stream.segment()) : "";
    return "StreamAggregate" + aggregate(stream.aggregate()) + segment;
  }

  private String window(Window window) {
    return "Window"
        + columns(window.keys())
        + orderBy(window.order())
        + following(window.calls(), calls::window)
        + window.rankLimit().map(OperatorPrinter::rankLimit).orElse("");
  }

  private static String rankLimit(Window.RankLimit limit) {
    return " while " + ExpressionPrinter.lowerCase(limit.kind()) + " <= " + limit.limit();
  }

  private String limit(Limit limit) {
    String count = limit.count() == Limit.ALL ? "all" : Long.toString(limit.count());
    String offset = limit.offset() == 0 ? "" : " offset " + limit.offset();
    return "Limit " + count + offset + orderBy(limit.order());
  }

  private String sort(Sort sort) {
    String known = exprs.order(sort.order().subList(0, sort.presorted()));
    return "Sort ["
        + exprs.order(sort.order())
        + "]"
        + (known.isEmpty() ? "" : " within [" + known + "]");
  }

  private String exchange(ExchangeKind movement) {
    return switch (movement) {
      case ExchangeKind.Repartition(Scheme scheme, List<ColumnOrLiteral> keys) ->
          "Repartition " + properties.routed(scheme, keys);
      case ExchangeKind.Gather _ -> "Gather";
      case ExchangeKind.Broadcast _ -> "Broadcast";
      case ExchangeKind.Align _ -> "Align";
    };
  }

  private String write(LogicalWrite write) {
    return "Write " + write.table() + columns(write.columns());
  }

  private String where(Expr condition) {
    return condition.equals(Literal.TRUE) ? "" : " where " + exprs.of(condition);
  }

  private String orderBy(List<SortKey> order) {
    return order.isEmpty() ? "" : " by [" + exprs.order(order) + "]";
  }

  private String columns(List<Column> columns) {
    return brackets(columns, exprs::of);
  }

  private String rows(List<? extends List<? extends ColumnOrLiteral>> rows) {
    return following(rows, row -> "(" + exprs.list(row) + ")");
  }

  private static <T> String brackets(List<T> items, Function<T, String> text) {
    return items.stream().map(text).collect(joining(", ", " [", "]"));
  }

  private static <T> String following(List<T> items, Function<T, String> text) {
    return items.isEmpty() ? "" : items.stream().map(text).collect(joining(", ", " ", ""));
  }
}
