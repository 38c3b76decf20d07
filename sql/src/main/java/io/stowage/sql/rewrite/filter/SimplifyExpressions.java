package io.stowage.sql.rewrite.filter;

import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.Result;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.plan.Write;
import io.stowage.sql.rewrite.draft.Node;
import io.stowage.sql.rewrite.scalar.Simplifier;

/** Folds constants and simplifies conditions in one operator. */
public final class SimplifyExpressions {
  private SimplifyExpressions() {}

  public static Node apply(Node node) {
    return switch (node.operator()) {
      case Scan scan ->
          node.with(
              new Scan(
                  scan.table(),
                  scan.columns(),
                  scan.fields(),
                  Simplifier.condition(scan.filter())));
      case Filter filter ->
          node.input().filtered(Simplifier.condition(filter.condition()).conjuncts());
      case Join join ->
          Node.join(join.kind(), join.keys(), Simplifier.condition(join.residual()), node.inputs());
      case Project project ->
          node.input()
              .extended(
                  project.assignments().stream()
                      .map(one -> new Assignment(one.column(), Simplifier.value(one.value())))
                      .toList());
      case HeldScan _,
          Values _,
          Series _,
          Expand _,
          Aggregate _,
          Window _,
          Limit _,
          UnionAll _,
          Result _,
          Write _ ->
          node;
    };
  }
}
