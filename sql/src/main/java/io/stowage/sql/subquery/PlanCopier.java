package io.stowage.sql.subquery;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.Result;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.plan.Write;
import io.stowage.sql.rewrite.draft.Reads;
import io.stowage.sql.rewrite.draft.Renaming;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Copies plans. Every column has one definition, so a plan that is read twice must be copied. */
public final class PlanCopier {
  private final SubqueryCalls calls;
  private final Map<Column, Column> columns;
  private final Renaming renaming;

  /** A plan, and the columns that it has in place of the original's. */
  public record Copy(LogicalPlan plan, Renaming renaming) {}

  private PlanCopier(SubqueryCalls calls, Map<Column, Column> freeColumns) {
    this.calls = calls;
    this.columns = new HashMap<>(freeColumns);
    this.renaming = new Renaming(columns);
  }

  /** The same rows in new columns. */
  public static Copy copy(SubqueryCalls calls, LogicalPlan plan) {
    return copy(calls, plan, Map.of());
  }

  /** A copy that also reads other columns of the enclosing query. */
  static Copy copy(SubqueryCalls calls, LogicalPlan plan, Map<Column, Column> freeColumns) {
    PlanCopier copier = new PlanCopier(calls, freeColumns);
    return new Copy(copier.rewrite(plan, true), copier.renaming);
  }

  /** A plan that defines the same columns, but reads others of the enclosing query. */
  static LogicalPlan redirect(SubqueryCalls calls, LogicalPlan plan, Map<Column, Column> free) {
    return calls.freeColumns(plan).stream().noneMatch(free::containsKey)
        ? plan
        : new PlanCopier(calls, free).rewrite(plan, false);
  }

  private LogicalPlan rewrite(LogicalPlan plan, boolean newColumns) {
    calls.ids().budget().spendOnOperator(plan.columns().size());
    List<LogicalPlan> inputs = new ArrayList<>();
    for (LogicalPlan input : plan.inputs()) {
      inputs.add(rewrite(input, newColumns));
    }
    LogicalOperator operator = plan.operator();
    for (Expr expr : Reads.of(operator)) {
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

  /** Renames what an operator defines or passes on, which {@link Renaming} leaves alone. */
  private LogicalOperator redefined(LogicalOperator operator) {
    return switch (operator) {
      case Scan scan ->
          new Scan(scan.table(), all(scan.columns()), scan.fields(), renaming.expr(scan.filter()));
      case HeldScan scan -> new HeldScan(scan.held(), all(scan.columns()), scan.positions());
      case Values values -> new Values(all(values.columns()), values.rows());
      case Series series ->
          new Series(one(series.column()), series.first(), series.step(), series.count());
      case Project project ->
          new Project(
              project.assignments().stream()
                  .map(a -> new Assignment(one(a.column()), a.value()))
                  .toList());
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
      case Filter _, Limit _, Result _, Write _ -> operator;
    };
  }

  private AggregateCall redefined(AggregateCall call) {
    return new AggregateCall(one(call.output()), call.function(), call.argument(), call.filter());
  }

  private WindowCall redefined(WindowCall call) {
    Column output = one(call.output());
    return switch (call) {
      case WindowCall.Ranking ranking -> new WindowCall.Ranking(output, ranking.kind());
      case WindowCall.Tile tile -> new WindowCall.Tile(output, tile.tiles());
      case WindowCall.Shift shift ->
          new WindowCall.Shift(output, shift.argument(), shift.offset(), shift.fallback());
      case WindowCall.Nth nth ->
          new WindowCall.Nth(output, nth.argument(), nth.position(), nth.frame());
      case WindowCall.Framed framed ->
          new WindowCall.Framed(redefined(framed.aggregate()), framed.frame());
    };
  }

  private Column one(Column column) {
    return renaming.column(column);
  }

  private List<Column> all(List<Column> list) {
    return renaming.columns(list);
  }
}
