package io.stowage.optimizer;

import io.stowage.model.layout.Cluster;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Query;
import io.stowage.model.table.Assumption;
import io.stowage.model.table.Tables;
import io.stowage.optimizer.check.PlanChecker;
import io.stowage.optimizer.search.Budget;
import java.util.List;

/** Plans jobs against one state of the catalog. */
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

  /** Plans again what has not run yet. The logical plan stays, and so does the byte bound. */
  public JobPlan replan(JobPlan plan, Progress progress) {
    return replan(Draft.of(plan, progress.measured().keySet()), progress);
  }

  /** Likewise, with the reader of a skewed input split in two. */
  public JobPlan replan(JobPlan plan, Progress progress, HotKeys hot) {
    return replan(hot.split(Draft.of(plan, progress.measured().keySet())), progress);
  }

  private JobPlan replan(Draft draft, Progress progress) {
    JobPlan plan = withJoinsAsWritten(draft, progress, budget()).plan();
    PlanChecker.checkPinned(plan, tables);
    return plan;
  }

  /**
   * The join order, and so the naive plan, depends on the catalog alone: not on a session's
   * settings, nor on how often the job has gone stale.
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
