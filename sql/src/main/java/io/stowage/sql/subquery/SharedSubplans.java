package io.stowage.sql.subquery;

import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Query;
import io.stowage.model.plan.Result;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.plan.Write;
import java.util.SortedMap;
import java.util.TreeMap;

/** The subplans of one statement that are computed once and read several times. */
public final class SharedSubplans {
  private final SubqueryCalls calls;
  private final SortedMap<Integer, LogicalPlan> plans = new TreeMap<>();

  public SharedSubplans(SubqueryCalls calls) {
    this.calls = calls;
  }

  public Query query(LogicalPlan root) {
    return new Query(plans, root);
  }

  /**
   * Returns an equivalent plan that can be copied cheaply, and whose copies all return the same
   * rows, even if a LIMIT was free to choose them. Unless the plan is a simple scan, it is
   * registered as a shared subplan. It must have no subqueries and read no outer columns.
   */
  public LogicalPlan rereadable(LogicalPlan plan) {
    if (isRereadable(plan)) {
      return plan;
    }
    int id = plans.size();
    plans.put(id, PlanCopier.copy(calls, plan).plan());
    return LogicalPlan.of(HeldScan.whole(id, plan.columns()));
  }

  /**
   * Whether a plan is only a scan with filters and projections. Running that again costs no more
   * than reading a materialized copy, and keeps the table's layout.
   */
  static boolean isRereadable(LogicalPlan plan) {
    return switch (plan.operator()) {
      case Scan _, HeldScan _, Values _, Series _ -> true;
      case Filter _, Project _ -> isRereadable(plan.input());
      case Expand _, Join _, Aggregate _, Window _, Limit _, UnionAll _, Result _, Write _ -> false;
    };
  }

  PlanCopier.Copy copy(LogicalPlan rereadable) {
    return PlanCopier.copy(calls, rereadable);
  }
}
