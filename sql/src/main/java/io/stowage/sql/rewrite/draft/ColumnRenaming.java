package io.stowage.sql.rewrite.draft;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Makes expressions and operators read other columns of the same types. */
public final class ColumnRenaming {
  private final Map<Column, Column> replacements;

  public ColumnRenaming(Map<Column, Column> replacements) {
    this.replacements = replacements;
  }

  /** From each column to the one at the same position. */
  public static ColumnRenaming between(List<Column> from, List<Column> to) {
    Map<Column, Column> replacements = new HashMap<>();
    for (int i = 0; i < from.size(); i++) {
      replacements.put(from.get(i), to.get(i));
    }
    return new ColumnRenaming(replacements);
  }

  public Column column(Column column) {
    return replacements.getOrDefault(column, column);
  }

  public List<Column> columns(List<Column> columns) {
    return map(columns, this::column);
  }

  public Expr expr(Expr expr) {
    return expr.substitute(this::column);
  }

  public List<Expr> exprs(List<Expr> exprs) {
    return map(exprs, this::expr);
  }

  public LogicalOperator operator(LogicalOperator operator) {
    return switch (operator) {
      case Scan _, MaterializedScan _, Values _, GenerateSeries _, RecursiveRows _ -> operator;
      case Filter filter -> new Filter(expr(filter.condition()));
      case Project(List<Assignment> assignments) ->
          new Project(map(assignments, one -> new Assignment(one.column(), expr(one.value()))));
      case Unnest unnest ->
          new Unnest(
              unnest.kept(),
              columns(unnest.sources()),
              unnest.elements(),
              unnest.ordinal(),
              unnest.keepsEmpty());
      case Expand expand ->
          new Expand(
              expand.kept(),
              expand.varied(),
              map(expand.variants(), row -> map(row, this::operand)));
      case Join join ->
          new Join(join.kind(), map(join.keys(), this::key), expr(join.residual()), join.output());
      case Aggregate aggregate ->
          Aggregate.of(columns(aggregate.keys()), map(aggregate.calls(), this::call));
      case Window window ->
          new Window(
              columns(window.keys()),
              order(window.order()),
              map(window.calls(), this::call),
              window.rankLimit());
      case Limit limit -> new Limit(order(limit.order()), limit.offset(), limit.count());
      case UnionAll union -> new UnionAll(union.columns(), map(union.sources(), this::columns));
      case ResultSink result ->
          new ResultSink(result.fields(), columns(result.columns()), order(result.order()));
      case LogicalWrite write -> write.withInput(columns(write.columns()), order(write.orderBy()));
    };
  }

  private ColumnOrLiteral operand(ColumnOrLiteral operand) {
    return operand instanceof Column column ? column(column) : operand;
  }

  private Join.Key key(Join.Key key) {
    return new Join.Key(column(key.left()), column(key.right()), key.nullSafe());
  }

  private List<SortKey> order(List<SortKey> order) {
    return map(order, key -> new SortKey(column(key.column()), key.direction()));
  }

  private AggregateCall call(AggregateCall call) {
    return new AggregateCall(
        call.output(),
        call.function(),
        call.argument().map(this::column),
        call.filter().map(this::column));
  }

  private WindowCall call(WindowCall call) {
    return switch (call) {
      case WindowCall.Ranking _, WindowCall.Ntile _ -> call;
      case WindowCall.LeadOrLag shift ->
          new WindowCall.LeadOrLag(
              shift.output(),
              column(shift.argument()),
              shift.offset(),
              operand(shift.fallback()),
              shift.ignoresNulls());
      case WindowCall.NthValue nth ->
          new WindowCall.NthValue(
              nth.output(),
              column(nth.argument()),
              nth.position(),
              nth.frame(),
              nth.ignoresNulls());
      case WindowCall.FramedAggregate framed ->
          new WindowCall.FramedAggregate(call(framed.aggregate()), framed.frame());
    };
  }

  private static <T> List<T> map(List<T> list, UnaryOperator<T> function) {
    List<T> mapped = new ArrayList<>(list);
    mapped.replaceAll(function);
    return mapped;
  }
}
