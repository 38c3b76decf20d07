package io.stowage.optimizer.rule;

import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Result;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.plan.Write;
import io.stowage.optimizer.memo.Expression;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.property.Wanted;
import io.stowage.optimizer.search.Goal;
import io.stowage.optimizer.search.Recipe;
import io.stowage.optimizer.search.Rules;
import java.util.List;

/** Dispatches each logical operator to the rule that implements it. */
public final class Rulebook implements Rules {
  private final Enforcers enforcers;
  private final ScanRules scans;
  private final JoinRule joins;
  private final AggregateRule aggregates;
  private final WindowRule windows;
  private final LimitRule limits;
  private final SinkRules sinks;

  public Rulebook(Memo memo, Policy policy) {
    enforcers = new Enforcers(memo, policy);
    scans = new ScanRules(memo);
    joins = new JoinRule(memo.costs(), policy);
    aggregates = new AggregateRule(memo, enforcers, policy);
    windows = new WindowRule(memo.costs(), enforcers, policy);
    limits = new LimitRule(memo.costs(), enforcers);
    sinks = new SinkRules(memo.costs(), policy);
  }

  @Override
  public List<Recipe> enforcers(Goal goal) {
    return goal.mayMove() ? enforcers.movements(goal) : enforcers.sorts(goal);
  }

  @Override
  public List<Recipe> implementations(Goal goal, Expression expression) {
    if (goal.distribution() instanceof Wanted.Replicated && !goal.group().offers().replicated()) {
      return List.of();
    }
    return switch (expression.operator()) {
      case Scan scan -> scans.table(goal, scan);
      case HeldScan scan -> scans.held(goal, scan);
      case Values values -> ScanRules.values(goal, values);
      case Series series -> ScanRules.series(goal, series);
      case Filter filter -> RowRules.passing(goal, filter, expression.input());
      case Project project -> RowRules.passing(goal, project, expression.input());
      case Expand expand -> RowRules.expand(goal, expand, expression.input());
      case UnionAll union -> UnionRule.inPlace(goal, union, expression.inputs());
      case Join join -> joins.recipes(goal, join, expression.inputs());
      case Aggregate aggregate -> aggregates.recipes(goal, aggregate, expression.input());
      case Window window -> windows.recipes(goal, window, expression.input());
      case Limit limit -> limits.recipes(goal, limit, expression.input());
      case Result result -> sinks.result(result, expression.input());
      case Write write -> sinks.write(write, expression.input());
    };
  }
}
