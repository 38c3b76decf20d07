package io.stowage.sql.rewrite.draft;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.SortKey;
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
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** What each operator of a draft reads from its inputs. */
public final class OperatorExpressions {
  private OperatorExpressions() {}

  public static List<Expr> of(LogicalOperator operator) {
    List<Expr> reads = new ArrayList<>();
    switch (operator) {
      case Scan _, MaterializedScan _, Values _, GenerateSeries _, RecursiveRows _ -> {}
      case Filter filter -> reads.add(filter.condition());
      case Project project -> project.assignments().forEach(one -> reads.add(one.value()));
      case Unnest unnest -> reads.addAll(unnest.sources());
      case Expand expand -> expand.variants().forEach(reads::addAll);
      case Join join -> {
        join.keys().forEach(key -> Collections.addAll(reads, key.left(), key.right()));
        reads.add(join.residual());
      }
      case Aggregate aggregate -> reads.addAll(aggregate.inputs());
      case Window window -> {
        reads.addAll(window.keys());
        addColumns(window.order(), reads);
        window.calls().forEach(call -> call.inputs().forEach(reads::add));
      }
      case Limit limit -> addColumns(limit.order(), reads);
      case UnionAll union -> union.sources().forEach(reads::addAll);
      case ResultSink result -> {
        reads.addAll(result.columns());
        addColumns(result.order(), reads);
      }
      case LogicalWrite write -> {
        reads.addAll(write.columns());
        addColumns(write.order(), reads);
      }
    }
    return reads;
  }

  private static void addColumns(List<SortKey> order, List<Expr> reads) {
    order.forEach(key -> reads.add(key.column()));
  }
}
