package io.stowage.sql.rewrite.column;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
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
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.draft.OperatorExpressions;
import io.stowage.sql.rewrite.join.ConvertLeftJoinToAntiJoin;
import io.stowage.sql.rewrite.scalar.ColumnIdSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Stops operators from reading or computing columns that nothing above them reads. */
public final class DropUnusedColumns {
  private DropUnusedColumns() {}

  public static DraftPlan apply(DraftPlan root) {
    return prune(root, ColumnIdSet.EMPTY);
  }

  private static DraftPlan prune(DraftPlan original, ColumnIdSet wanted) {
    DraftPlan node = ConvertLeftJoinToAntiJoin.apply(original, wanted);
    LogicalOperator operator = narrow(node.operator(), wanted);
    if ((operator instanceof Project project && project.assignments().isEmpty())
        || (operator instanceof Window window && window.calls().isEmpty())) {
      return prune(node.input(), wanted);
    }
    if (operator.equals(Aggregate.of(List.of(), List.of()))) {
      return DraftPlan.of(new Values(List.of(), List.of(List.of())), List.of());
    }
    ColumnIdSet below = wanted.plus(OperatorExpressions.of(operator));
    return DraftPlan.of(
        operator, node.inputs().stream().map(input -> prune(input, below)).toList());
  }

  private static LogicalOperator narrow(LogicalOperator operator, ColumnIdSet wanted) {
    return switch (operator) {
      case Scan scan -> {
        Selection kept = new Selection(scan.columns(), wanted.plus(List.of(scan.filter())));
        yield new Scan(
            scan.table(), kept.of(scan.columns()), kept.of(scan.fields()), scan.filter());
      }
      case MaterializedScan scan -> {
        Selection kept = new Selection(scan.columns(), wanted);
        yield new MaterializedScan(
            scan.outputId(), kept.of(scan.columns()), kept.of(scan.positions()));
      }
      case Values values -> {
        Selection kept = new Selection(values.columns(), wanted);
        yield new Values(kept.of(values.columns()), kept.ofEach(values.rows()));
      }
      case Unnest unnest ->
          new Unnest(
              unnest.kept(),
              unnest.sources(),
              unnest.elements(),
              unnest.ordinal().filter(wanted::contains),
              unnest.keepsEmpty());
      case Expand expand -> {
        Selection kept = new Selection(expand.varied(), wanted);
        yield new Expand(expand.kept(), kept.of(expand.varied()), kept.ofEach(expand.variants()));
      }
      case UnionAll union -> {
        Selection kept = new Selection(union.columns(), wanted);
        yield new UnionAll(kept.of(union.columns()), kept.ofEach(union.sources()));
      }
      case Project project -> new Project(those(project.assignments(), Assignment::column, wanted));
      case Aggregate aggregate ->
          Aggregate.of(aggregate.keys(), those(aggregate.calls(), AggregateCall::output, wanted));
      case Window window ->
          new Window(
              window.keys(),
              window.order(),
              those(window.calls(), WindowCall::output, wanted),
              window.rankLimit());
      case GenerateSeries _,
          RecursiveRows _,
          Filter _,
          Join _,
          Limit _,
          ResultSink _,
          LogicalWrite _ ->
          operator;
    };
  }

  private static <T> List<T> those(List<T> items, Function<T, Column> output, ColumnIdSet wanted) {
    return items.stream().filter(item -> wanted.contains(output.apply(item))).toList();
  }

  /** Picks, from lists that run parallel to {@code columns}, the entries of the wanted ones. */
  private record Selection(List<Column> columns, ColumnIdSet wanted) {
    <T> List<T> of(List<T> parallel) {
      List<T> kept = new ArrayList<>();
      for (int i = 0; i < columns.size(); i++) {
        if (wanted.contains(columns.get(i))) {
          kept.add(parallel.get(i));
        }
      }
      return kept;
    }

    <T> List<List<T>> ofEach(List<List<T>> rows) {
      return rows.stream().map(this::of).toList();
    }
  }
}
