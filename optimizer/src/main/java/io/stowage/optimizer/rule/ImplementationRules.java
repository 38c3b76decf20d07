package io.stowage.optimizer.rule;

import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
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
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.memo.MemoExpression;
import io.stowage.optimizer.memo.StoredJoinReads;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.property.RequiredProperties;
import io.stowage.optimizer.search.AlternativeGenerator;
import io.stowage.optimizer.search.OperatorAlternative;
import io.stowage.optimizer.search.OptimizationGoal;
import io.stowage.optimizer.search.PlanAlternative;
import java.util.List;
import java.util.stream.Stream;

/** Dispatches each logical operator to the rule that implements it. */
public final class ImplementationRules implements AlternativeGenerator {
  private final SortAndExchangeEnforcers enforcers;
  private final ScanRules scans;
  private final SecondLayoutScanRule secondLayouts;
  private final StoredJoinReads storedJoins;
  private final JoinImplementationRule joins;
  private final AggregateImplementationRule aggregates;
  private final WindowImplementationRule windows;
  private final LimitImplementationRule limits;
  private final SinkImplementationRules sinks;
  private final ImplementationRulePolicy policy;

  public ImplementationRules(Memo memo, ImplementationRulePolicy policy) {
    this.policy = policy;
    enforcers = new SortAndExchangeEnforcers(memo, policy);
    scans = new ScanRules(memo, policy.unpruned());
    secondLayouts = new SecondLayoutScanRule(memo.secondLayoutReads());
    storedJoins = memo.storedJoinReads();
    joins = new JoinImplementationRule(memo.costs(), secondLayouts, policy);
    aggregates = new AggregateImplementationRule(memo, enforcers, policy);
    windows = new WindowImplementationRule(memo, enforcers, policy);
    limits = new LimitImplementationRule(memo.costs(), enforcers);
    sinks = new SinkImplementationRules(memo, policy);
  }

  @Override
  public List<PlanAlternative> enforcers(OptimizationGoal goal) {
    return goal.mayMove()
        ? allowed(both(enforcers.movements(goal), secondLayouts.movingMissingRows(goal)))
        : enforcers.sorts(goal);
  }

  @Override
  public List<PlanAlternative> implementations(OptimizationGoal goal, MemoExpression expression) {
    if (goal.distribution() instanceof RequiredDistribution.Replicated
        && !goal.group().offers().replicated()) {
      return List.of();
    }
    if (policy.samplesOutputOf(goal)
        && (expression.operator() instanceof Filter || expression.operator() instanceof Join)) {
      return List.of();
    }
    return switch (expression.operator()) {
      case Scan scan -> both(scans.table(goal, scan), secondLayouts.inPlace(goal));
      case MaterializedScan scan -> scans.materialized(goal, scan);
      case Values values -> ScanRules.values(goal, values);
      case RecursiveRows rows ->
          goal.required().equals(RequiredProperties.NOTHING)
              ? List.of(OperatorAlternative.leaf(rows, 0, goal.group().estimate(), goal.required()))
              : List.of();
      case GenerateSeries series -> ScanRules.series(goal, series);
      case Filter filter ->
          FilterAndProjectImplementationRules.passing(goal, filter, expression.input());
      case Project project ->
          FilterAndProjectImplementationRules.passing(goal, project, expression.input());
      case Unnest unnest ->
          FilterAndProjectImplementationRules.passing(goal, unnest, expression.input());
      case Expand expand ->
          FilterAndProjectImplementationRules.expand(goal, expand, expression.input());
      case UnionAll union -> UnionImplementationRule.inPlace(goal, union, expression.inputs());
      case Join join ->
          both(
              joins.alternatives(goal, join, expression.inputs()),
              readsOfStoredJoins(goal, expression));
      case Aggregate aggregate ->
          allowed(aggregates.alternatives(goal, aggregate, expression.input()));
      case Window window -> allowed(windows.alternatives(goal, window, expression.input()));
      case Limit limit -> limits.alternatives(goal, limit, expression.input());
      case ResultSink result -> sinks.result(result, expression.input());
      case LogicalWrite write -> sinks.write(write, expression.input());
    };
  }

  /**
   * Leaves out the alternatives with an exchange by range bounds that the job's user may not see.
   */
  private List<PlanAlternative> allowed(List<PlanAlternative> alternatives) {
    return policy.inheritBounds()
        ? alternatives
        : alternatives.stream().filter(this::isAllowed).toList();
  }

  private boolean isAllowed(PlanAlternative alternative) {
    if (!(alternative instanceof OperatorAlternative step)) {
      return true;
    }
    return step.operator() instanceof Exchange(ExchangeKind.Repartition movement)
        ? policy.mayDivideBy(movement.scheme())
        : step.inputs().stream().allMatch(this::isAllowed);
  }

  private List<PlanAlternative> readsOfStoredJoins(OptimizationGoal goal, MemoExpression join) {
    return storedJoins.of(join).stream()
        .<PlanAlternative>map(read -> OptimizationGoal.inPlace(read, goal.required()))
        .toList();
  }

  private static List<PlanAlternative> both(
      List<PlanAlternative> first, List<PlanAlternative> second) {
    return second.isEmpty() ? first : Stream.concat(first.stream(), second.stream()).toList();
  }
}
