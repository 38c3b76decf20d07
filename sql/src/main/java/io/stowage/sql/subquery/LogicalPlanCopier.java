package io.stowage.sql.subquery;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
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
import io.stowage.sql.rewrite.draft.ColumnRenaming;
import io.stowage.sql.rewrite.draft.OperatorExpressions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Copies plans. Every column has one definition, so a plan that is read twice must be copied. */
public final class LogicalPlanCopier {
  private final SubqueryPlaceholders calls;
  private final Map<Column, Column> columns;
  private final ColumnRenaming renaming;

  /** A plan, and the columns that it has in place of the original's. */
  public record Copy(LogicalPlan plan, ColumnRenaming renaming) {}

  private LogicalPlanCopier(SubqueryPlaceholders calls, Map<Column, Column> freeColumns) {
    this.calls = calls;
    this.columns = new HashMap<>(freeColumns);
    this.renaming = new ColumnRenaming(columns);
  }

  /** The same rows in new columns. */
  public static Copy copy(SubqueryPlaceholders calls, LogicalPlan plan) {
    return copy(calls, plan, Map.of());
  }

  /** A copy that also reads other columns of the enclosing query. */
  static Copy copy(SubqueryPlaceholders calls, LogicalPlan plan, Map<Column, Column> freeColumns) {
    LogicalPlanCopier copier = new LogicalPlanCopier(calls, freeColumns);
    return new Copy(copier.rewrite(plan, true), copier.renaming);
  }

  /** A plan that defines the same columns, but reads others of the enclosing query. */
  static LogicalPlan redirect(
      SubqueryPlaceholders calls, LogicalPlan plan, Map<Column, Column> free) {
    return calls.freeColumns(plan).stream().noneMatch(free::containsKey)
        ? plan
        : new LogicalPlanCopier(calls, free).rewrite(plan, false);
  }

  private LogicalPlan rewrite(LogicalPlan plan, boolean newColumns) {
    calls.ids().budget().spendOnOperator(plan.columns().size());
    List<LogicalPlan> inputs = new ArrayList<>();
    for (LogicalPlan input : plan.inputs()) {
      inputs.add(rewrite(input, newColumns));
    }
    LogicalOperator operator = plan.operator();
    for (Expr expr : OperatorExpressions.of(operator)) {
      expr.columns()
          .filter(calls::hasSubquery)
          .forEach(
              placeholder -> columns.put(placeholder, (Column) calls.rename(placeholder, columns)));
    }
    if (newColumns) {
      operator
          .columns(List.of(List.of()))
          .forEach(c -> columns.computeIfAbsent(c, calls.ids()::like));
    }
    return new LogicalPlan(redefined(renaming.operator(operator)), inputs);
  }

  /** Renames what an operator defines or passes on, which {@link ColumnRenaming} leaves alone. */
  private LogicalOperator redefined(LogicalOperator operator) {
    return switch (operator) {
      case Scan scan ->
          new Scan(scan.table(), all(scan.columns()), scan.fields(), renaming.expr(scan.filter()));
      case MaterializedScan scan ->
          new MaterializedScan(scan.outputId(), all(scan.columns()), scan.positions());
      case Values values -> new Values(all(values.columns()), values.rows());
      case RecursiveRows rows -> new RecursiveRows(all(rows.columns()), rows.rounds());
      case GenerateSeries series ->
          new GenerateSeries(one(series.column()), series.first(), series.step(), series.count());
      case Project project ->
          new Project(
              project.assignments().stream()
                  .map(a -> new Assignment(one(a.column()), a.value()))
                  .toList());
      case Unnest unnest ->
          new Unnest(
              all(unnest.kept()),
              unnest.sources(),
              all(unnest.elements()),
              unnest.ordinal().map(this::one),
              unnest.keepsEmpty());
      case Expand expand -> new Expand(all(expand.kept()), all(expand.varied()), expand.variants());
      case Join join -> new Join(join.kind(), join.keys(), join.residual(), all(join.output()));
      case Aggregate aggregate ->
          Aggregate.of(aggregate.keys(), aggregate.calls().stream().map(this::redefined).toList());
      case Window window ->
          new Window(
              window.keys(),
              window.order(),
              window.calls().stream().map(this::redefined).toList(),
              window.rankLimit());
      case UnionAll union -> new UnionAll(all(union.columns()), union.sources());
      case Filter _, Limit _, ResultSink _, LogicalWrite _ -> operator;
    };
  }

  private AggregateCall redefined(AggregateCall call) {
    return new AggregateCall(one(call.output()), call.function(), call.argument(), call.filter());
  }

  private WindowCall redefined(WindowCall call) {
    Column output = one(call.output());
    return switch (call) {
      case WindowCall.Ranking ranking -> new WindowCall.Ranking(output, ranking.kind());
      case WindowCall.Ntile tile -> new WindowCall.Ntile(output, tile.tiles());
      case WindowCall.LeadOrLag shift ->
          new WindowCall.LeadOrLag(
              output, shift.argument(), shift.offset(), shift.fallback(), shift.ignoresNulls());
      case WindowCall.NthValue nth ->
          new WindowCall.NthValue(
              output, nth.argument(), nth.position(), nth.frame(), nth.ignoresNulls());
      case WindowCall.FramedAggregate framed ->
          new WindowCall.FramedAggregate(redefined(framed.aggregate()), framed.frame());
    };
  }

  private Column one(Column column) {
    return renaming.column(column);
  }

  private List<Column> all(List<Column> list) {
    return renaming.columns(list);
  }
}
