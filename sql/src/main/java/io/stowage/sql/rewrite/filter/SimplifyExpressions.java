package io.stowage.sql.rewrite.filter;

import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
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
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;

/** Folds constants and simplifies conditions in one operator. */
public final class SimplifyExpressions {
  private SimplifyExpressions() {}

  public static DraftPlan apply(DraftPlan node) {
    return switch (node.operator()) {
      case Scan scan ->
          node.with(
              new Scan(
                  scan.table(),
                  scan.columns(),
                  scan.fields(),
                  ExpressionSimplifier.condition(scan.filter())));
      case Filter filter ->
          node.input().filtered(ExpressionSimplifier.condition(filter.condition()).conjuncts());
      case Join join ->
          DraftPlan.join(
              join.kind(),
              join.keys(),
              ExpressionSimplifier.condition(join.residual()),
              node.inputs());
      case Project project ->
          node.input()
              .extended(
                  project.assignments().stream()
                      .map(
                          one ->
                              new Assignment(one.column(), ExpressionSimplifier.value(one.value())))
                      .toList());
      case MaterializedScan _,
          Values _,
          GenerateSeries _,
          RecursiveRows _,
          Expand _,
          Unnest _,
          Aggregate _,
          Window _,
          Limit _,
          UnionAll _,
          ResultSink _,
          LogicalWrite _ ->
          node;
    };
  }
}
