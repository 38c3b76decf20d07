package io.stowage.sql.rewrite;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.limit.PlanningMemory;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.sql.rewrite.draft.OperatorExpressions;

/**
 * Refuses a normalized plan that the optimizer could not plan in time, or on a stack of ordinary
 * size. The weights follow what each part was measured to cost there; see {@code
 * journal/sql-front-end.md}.
 */
public final class PlanComplexityLimit {
  private static final int MAX_DEPTH = 500;
  private static final long MAX_WEIGHT = 400_000;
  private static final int OPERATOR = 30;
  private static final int SHARED_SUBPLAN = 2_000;
  private static final int EXPANDED_VALUE = 5;
  private static final int CALL = 4;
  private static final int OPTIMIZER_BYTES_PER_WEIGHT = 100;

  /** What is known of a shared subplan is carried through every operator above each reader. */
  private static final int SHARED_READER_PER_LEVEL = 20;

  private long weight;

  private PlanComplexityLimit() {}

  public static void check(LogicalQuery query) {
    PlanComplexityLimit size = new PlanComplexityLimit();
    size.add((long) SHARED_SUBPLAN * query.shared().size());
    query.shared().values().forEach(plan -> size.weigh(plan, 1));
    size.weigh(query.root(), 1);
    PlanningMemory.holdAtLeast(size.weight * OPTIMIZER_BYTES_PER_WEIGHT);
  }

  private void weigh(LogicalPlan plan, int depth) {
    if (depth > MAX_DEPTH) {
      throw tooComplex("is more than %d operators deep".formatted(MAX_DEPTH));
    }
    add(OPERATOR + plan.columns().size());
    if (plan.operator() instanceof MaterializedScan) {
      add((long) SHARED_READER_PER_LEVEL * depth);
    } else if (plan.operator() instanceof Expand expand) {
      add((long) EXPANDED_VALUE * expand.variants().size() * expand.varied().size());
    } else {
      OperatorExpressions.of(plan.operator()).forEach(this::weigh);
    }
    plan.inputs().forEach(input -> weigh(input, depth + 1));
  }

  private void weigh(Expr expr) {
    if (expr instanceof FunctionCall call) {
      add(CALL);
      call.arguments().forEach(this::weigh);
    }
  }

  private void add(long more) {
    weight += more;
    if (weight > MAX_WEIGHT) {
      throw tooComplex("is too large");
    }
  }

  private static StowageException tooComplex(String fault) {
    return new StowageException(
        SqlState.STATEMENT_TOO_COMPLEX,
        "the query's plan %s; split it into several jobs".formatted(fault));
  }
}
