package io.stowage.optimizer;

import io.stowage.model.layout.Cluster;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Query;
import io.stowage.model.table.Assumption;
import io.stowage.model.table.Tables;
import io.stowage.optimizer.check.PlanChecker;
import io.stowage.optimizer.search.Budget;
import java.util.List;

/**
 * The entry point of the optimizer: turns a logical query into a checked physical plan, against one
 * state of the catalog. {@code docs/optimizer.md} follows one query through it.
 */
public final class Optimizer {
  private final Tables tables;
  private final Cluster cluster;
  private final Settings settings;

  public Optimizer(Tables tables, Cluster cluster, Settings settings) {
    this.tables = tables;
    this.cluster = cluster;
    this.settings = settings;
  }

  public CheckedPlan plan(Query query) {
    Budget budget = budget();
    Draft draft = Draft.of(query);
    Settings ordering = settingsForJoinOrder();
    if (ordering.equals(settings) && !draft.hasUndecidedLayouts()) {
      return checked(planning(draft, settings, Progress.NONE, budget).build(true), budget);
    }
    Draft ordered = planning(draft, ordering, Progress.NONE, budget).settle(true);
    return checked(withJoinsAsWritten(ordered, Progress.NONE, budget), budget);
  }

  /**
   * Re-plans the parts of a job that have not run yet. The logical plan does not change, so neither
   * does the byte bound.
   */
  public JobPlan replan(JobPlan plan, Progress progress) {
    return replan(Draft.of(plan, progress.measured().keySet()), progress);
  }

  /** Re-plans as above, after splitting the operator that reads a skewed input. */
  public JobPlan replan(JobPlan plan, Progress progress, HotKeys hot) {
    return replan(hot.split(Draft.of(plan, progress.measured().keySet())), progress);
  }

  private JobPlan replan(Draft draft, Progress progress) {
    JobPlan plan = withJoinsAsWritten(draft, progress, budget()).plan();
    PlanChecker.checkPinned(plan, tables);
    return plan;
  }

  /**
   * The settings under which the join order is chosen. The join order defines the naive plan, so it
   * must not depend on a session's settings or on how often the job has been retried.
   */
  private Settings settingsForJoinOrder() {
    Planner planner = settings.planner() == Planner.NAIVE ? Planner.AWARE : settings.planner();
    return new Settings(planner, true, true, settings.widths(), settings.budget());
  }

  private Planning.Outcome withJoinsAsWritten(Draft draft, Progress progress, Budget budget) {
    Draft settled =
        draft.hasUndecidedLayouts()
            ? planning(draft, settings, progress, budget).settle(false)
            : draft;
    return planning(settled, settings, progress, budget).build(false);
  }

  private Planning planning(Draft draft, Settings with, Progress progress, Budget budget) {
    return new Planning(draft, progress.view(tables), cluster, with, progress, budget);
  }

  private CheckedPlan checked(Planning.Outcome outcome, Budget budget) {
    List<Assumption> assumptions = PlanChecker.check(outcome.plan(), tables);
    return new CheckedPlan(
        outcome.plan(), assumptions, outcome.cost(), budget.spent(), budget.isExhausted());
  }

  private Budget budget() {
    return new Budget(settings.budget());
  }
}
