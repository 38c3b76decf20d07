package io.stowage.sql.subquery;

import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalPlan;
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

/** What the shape of a plan says about how many rows it has. */
public enum RowCountBound {
  EXACTLY_ONE,
  AT_MOST_ONE,
  ANY;

  public static RowCountBound of(LogicalPlan plan) {
    return switch (plan.operator()) {
      case Aggregate aggregate -> aggregate.keys().isEmpty() ? EXACTLY_ONE : ANY;
      case Values values -> values.rows().size() == 1 ? EXACTLY_ONE : ANY;
      case Project _, Window _ -> of(plan.input());
      case Filter _ -> of(plan.input()) == ANY ? ANY : AT_MOST_ONE;
      case Limit limit -> limit.count() <= 1 ? AT_MOST_ONE : ANY;
      case Scan _,
          MaterializedScan _,
          GenerateSeries _,
          RecursiveRows _,
          Expand _,
          Unnest _,
          Join _,
          UnionAll _,
          ResultSink _,
          LogicalWrite _ ->
          ANY;
    };
  }
}
