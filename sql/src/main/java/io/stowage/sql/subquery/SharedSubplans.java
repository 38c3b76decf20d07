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
   * A plan with the same columns and rows, of which a copy is cheap and gives the same rows again,
   * even where a LIMIT was free to choose them. The given one has no subqueries or free columns.
   */
  public LogicalPlan rereadable(LogicalPlan plan) {
    if (isRereadable(plan)) {
      return plan;
    }
    int id = plans.size();
    plans.put(id, PlanCopier.copy(calls, plan).plan());
    return LogicalPlan.of(HeldScan.whole(id, plan.columns()));
  }

  /** Scanning and filtering again costs no more than reading a held copy, and keeps the layout. */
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
