package io.stowage.optimizer.rule;

import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.Window;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.OperatorCosts;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.memo.GroupCountEstimator;
import io.stowage.optimizer.memo.MaterializedSubplan;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.property.RequiredProperties;
import io.stowage.optimizer.search.OperatorAlternative;
import io.stowage.optimizer.search.OptimizationGoal;
import io.stowage.optimizer.search.PlanAlternative;
import java.util.List;
import java.util.Optional;

/** Implements a window as a {@link SpreadWindow}, so that no task needs a whole partition. */
final class SpreadWindowRule {
  /** A partition is large if it would fill so many ranges. */
  private static final int LEAST_RANGES = 4;

  /** It must also have the rows of so many average tasks. */
  private static final double LEAST_SHARES = 2;

  /** Totals are tried only if their broadcast seems to be so many times smaller than the rows. */
  private static final double LEAST_SAVING = 4;

  private final Memo memo;
  private final CostModel costs;
  private final SortAndExchangeEnforcers enforcers;
  private final ImplementationRulePolicy policy;

  SpreadWindowRule(Memo memo, SortAndExchangeEnforcers enforcers, ImplementationRulePolicy policy) {
    this.memo = memo;
    this.costs = memo.costs();
    this.enforcers = enforcers;
    this.policy = policy;
  }

  /**
   * Whether the window must not be given whole partitions. Rows that have been moved into ranges
   * must not move again. A large partition is not moved to one task just to get there.
   */
  boolean isRequired(OptimizationGoal goal, Window window, MemoGroup input) {
    boolean isWantedWhole =
        !(goal.distribution() instanceof RequiredDistribution.Any)
            || isStoredInOneTask(input)
            || !input.offers().clusteredOn(window.keys(), input.facts()).isEmpty();
    return hasRanges(input)
        || ((!isWantedWhole || policy.spreadsWindows())
            && hasLargePartition(window, input)
            && !alternatives(OptimizationGoal.unconstrained(goal.group()), window, input)
                .isEmpty());
  }

  private static boolean isStoredInOneTask(MemoGroup rows) {
    return rows.offers().single()
        && !(rows.operator() instanceof Window)
        && rows.expressions(1).getFirst().inputs().stream()
            .limit(1)
            .allMatch(below -> !below.offers().single() || isStoredInOneTask(below));
  }

  private boolean hasRanges(MemoGroup input) {
    return finishedRanges(input).isPresent();
  }

  /**
   * Whether one task would have far more than its share of the rows, if partitions stayed whole.
   */
  private boolean hasLargePartition(Window window, MemoGroup input) {
    double share = input.estimate().topShare(window.keys());
    return policy.spreadsWindows()
        || (share * costs.cluster().slices() >= LEAST_SHARES
            && costs.fills(share * input.estimate().bytes(), LEAST_RANGES));
  }

  List<PlanAlternative> alternatives(OptimizationGoal goal, Window window, MemoGroup input) {
    if (!policy.reuse()
        || !(goal.distribution() instanceof RequiredDistribution.Any
            || goal.distribution() instanceof RequiredDistribution.Routed)) {
      return List.of();
    }
    List<PlanAlternative> fromTotals =
        hasRanges(input) ? List.of() : fromTotals(goal, window, input);
    return fromTotals.isEmpty() && goal.distribution() instanceof RequiredDistribution.Any
        ? acrossRanges(goal, window, input).stream().toList()
        : fromTotals;
  }

  private List<PlanAlternative> fromTotals(OptimizationGoal goal, Window window, MemoGroup input) {
    SpreadWindow spread = new SpreadWindow(window, SpreadWindow.Step.TOTALS);
    if (!policy.broadcast() || !SpreadWindow.needsOnlyTotals(window) || wasRefused(spread)) {
      return List.of();
    }
    OutputEstimate rows = input.estimate();
    double states =
        Math.max(1, GroupCountEstimator.inTasks(input, window.keys(), costs.cluster().slices()));
    OutputEstimate sent = goal.group().estimate().withRows(states);
    boolean isFew =
        costs.fitsOneWorker(sent)
            && LEAST_SAVING * sent.bytes() * costs.cluster().workers() <= rows.bytes();
    if (!isFew && !policy.spreadsWindows()) {
      return List.of();
    }
    // The rows are read twice, and unless they come from a scan they are kept in between.
    double cost =
        2 * OperatorCosts.probeTable(rows)
            + 2 * OperatorCosts.copy(goal.group().estimate())
            + OperatorCosts.stage(1, costs.cluster().slices())
            + costs.exchange(sent, RequiredDistribution.REPLICATED);
    return RequirementPushdown.requirements(goal, input).stream()
        .<PlanAlternative>map(
            required ->
                OperatorAlternative.over(
                    OptimizationGoal.inPlace(input, required),
                    spread,
                    cost,
                    goal.group().estimate(),
                    goal.required()))
        .toList();
  }

  /** Whether the totals have been measured, and were too many to broadcast. */
  private boolean wasRefused(SpreadWindow spread) {
    return policy.unbroadcastable().stream()
        .flatMap(id -> memo.plannedOutput(id).stream())
        .anyMatch(plan -> plan.operator().equals(spread.summarizer()));
  }

  private Optional<PlanAlternative> acrossRanges(
      OptimizationGoal goal, Window window, MemoGroup input) {
    SpreadWindow spread = new SpreadWindow(window, SpreadWindow.Step.ACROSS_RANGES);
    if (!SpreadWindow.canRunInRanges(window)) {
      return Optional.empty();
    }
    // Less may be known of rows that have been sorted than was known when they were planned.
    List<SortKey> order =
        hasRanges(input)
            ? input.offers().orders().getFirst()
            : input.matcher().canonicalOrder(spread.rowOrder());
    Optional<PlanAlternative> ranges =
        finishedRanges(input)
            .<PlanAlternative>map(
                routed -> OptimizationGoal.inPlace(input, new RequiredProperties(routed, order)))
            .or(
                () ->
                    hasLargePartition(window, input)
                        ? newRanges(spread, order, input)
                        : Optional.empty());
    OutputEstimate rows = goal.group().estimate();
    double cost =
        OperatorCosts.stream(rows) * (1 + window.calls().size())
            + 2 * OperatorCosts.stage(1, costs.cluster().slices());
    return ranges
        .filter(_ -> goal.group().matcher().implies(order, goal.order()))
        .map(
            sorted ->
                new OperatorAlternative(
                    spread, List.of(sorted), cost, rows, goal.required(), List.of()));
  }

  private Optional<PlanAlternative> newRanges(
      SpreadWindow spread, List<SortKey> order, MemoGroup input) {
    OutputEstimate rows = input.estimate();
    RequiredProperties required =
        new RequiredProperties(
            GlobalOrderRule.sampled(
                input.matcher().canonicalOrder(spread.rangeOrder()), rows.bytes(), costs),
            order);
    if (!(required.distribution() instanceof RequiredDistribution.Routed)
        || !SortAndExchangeEnforcers.canMove(input, required)) {
      return Optional.empty();
    }
    PlanAlternative moved = enforcers.moved(OptimizationGoal.unconstrained(input), rows, required);
    return Optional.of(
        OperatorAlternative.over(
            moved, spread.in(SpreadWindow.Step.RANGES), OperatorCosts.copy(rows), rows, required));
  }

  private Optional<RequiredDistribution> finishedRanges(MemoGroup input) {
    return input.operator() instanceof MaterializedScan scan
            && memo.materialized(scan) instanceof MaterializedSubplan.Planned planned
            && planned.plan().operator() instanceof SpreadWindow spread
            && spread.step() == SpreadWindow.Step.RANGES
        ? Optional.of(input.offers().routings().getFirst().asRequirement(true))
        : Optional.empty();
  }
}
