package io.stowage.optimizer.rule;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.OperatorCosts;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.property.RequiredProperties;
import io.stowage.optimizer.search.OperatorAlternative;
import io.stowage.optimizer.search.OptimizationGoal;
import io.stowage.optimizer.search.PlanAlternative;
import java.util.ArrayList;
import java.util.List;

/**
 * Implements a join: as a merge or hash join of co-partitioned inputs, or as a hash join against a
 * replicated or broadcast input.
 */
final class JoinImplementationRule {
  private final CostModel costs;
  private final SecondLayoutScanRule secondLayouts;
  private final ImplementationRulePolicy policy;

  JoinImplementationRule(
      CostModel costs, SecondLayoutScanRule secondLayouts, ImplementationRulePolicy policy) {
    this.secondLayouts = secondLayouts;
    this.costs = costs;
    this.policy = policy;
  }

  List<PlanAlternative> alternatives(OptimizationGoal goal, Join join, List<MemoGroup> inputs) {
    List<PlanAlternative> alternatives = new ArrayList<>();
    List<JoinCoPartitioning> coPartitionings =
        JoinCoPartitioning.candidates(goal, join, inputs, costs, policy);
    if (policy.reuse()
        && !coPartitionings.isEmpty()
        && !(goal.distribution() instanceof RequiredDistribution.Replicated)) {
      alternatives.addAll(
          new MergeJoinRule(goal, join, inputs, costs).alternatives(coPartitionings));
    }
    for (JoinSide build : List.of(JoinSide.RIGHT, JoinSide.LEFT)) {
      List<List<SortKey>> orders = probeOrders(goal, join, build, inputs);
      if (!orders.isEmpty()) {
        alternatives.addAll(
            againstReplicatedInput(goal, new HashJoin(join, build), inputs, orders));
        for (JoinCoPartitioning coPartitioning : coPartitionings) {
          orders.forEach(
              order ->
                  alternatives.add(
                      hashJoin(goal, new HashJoin(join, build), inputs, coPartitioning, order)));
        }
      }
    }
    return alternatives;
  }

  /**
   * The orders to require of the probe side. There are none if the goal needs an order and the join
   * tracks matches of build rows, because those rows are returned last.
   */
  private static List<List<SortKey>> probeOrders(
      OptimizationGoal goal, Join join, JoinSide build, List<MemoGroup> inputs) {
    return !goal.order().isEmpty() && join.kind().tracksMatchesOf(build)
        ? List.of()
        : RequirementPushdown.orders(goal, build.other().of(inputs));
  }

  private PlanAlternative hashJoin(
      OptimizationGoal goal,
      HashJoin join,
      List<MemoGroup> inputs,
      JoinCoPartitioning coPartitioning,
      List<SortKey> probeOrder) {
    JoinSide build = join.build();
    OutputEstimate built = build.of(inputs).estimate();
    OutputEstimate probed = build.other().of(inputs).estimate();
    OutputEstimate rows = goal.group().estimate();
    // A probe that is sorted by a key is joined range by range, and never spills.
    boolean streams =
        !probeOrder.isEmpty()
            && join.join().keysOn(build.other()).contains(probeOrder.getFirst().column());
    double spill =
        costs.spill(
            built,
            build.of(coPartitioning.asked()),
            built.bytes() + (streams ? 0 : probed.bytes()));
    // Each build row causes two cache misses: one to find its slot and one to copy it.
    double misses =
        costs.cacheMisses(
            built, build.of(coPartitioning.asked()), 2 * built.rows() + probed.rows());
    double work =
        OperatorCosts.buildTable(built)
            + OperatorCosts.probeTable(probed)
            + JoinConditionCost.of(join.join(), build, inputs)
            + OperatorCosts.copy(rows)
            + spill
            + misses;
    List<PlanAlternative> goals =
        build.pair(
            coPartitioning.ask(build, inputs, List.of()),
            coPartitioning.ask(build.other(), inputs, probeOrder));
    return new OperatorAlternative(
        join,
        goals,
        coPartitioning.cost(work, inputs, costs),
        rows,
        new RequiredProperties(coPartitioning.claim(), goal.order()),
        coPartitioning.sources());
  }

  /**
   * The build side is replicated or broadcast. The probe side stays where it is, except for any
   * rows that its second layout lacks.
   */
  private List<PlanAlternative> againstReplicatedInput(
      OptimizationGoal goal,
      HashJoin join,
      List<MemoGroup> inputs,
      List<List<SortKey>> probeOrders) {
    JoinSide side = join.build();
    MemoGroup build = side.of(inputs);
    MemoGroup probe = side.other().of(inputs);
    boolean broadcast =
        policy.mayBroadcast(build)
            && !isCopiedForEachKey(probe, join.join().keysOn(side.other()))
            && (policy.leavesRowsUnread()
                ? costs.fitsOneWorker(build.estimate())
                : costs.mayBroadcast(build.estimate(), probe.estimate()));
    boolean spread =
        goal.distribution() instanceof RequiredDistribution.Any
            || goal.distribution() instanceof RequiredDistribution.Routed;
    if (!spread
        || join.join().kind().tracksMatchesOf(side)
        || !(broadcast || build.offers().replicated())) {
      return List.of();
    }
    RequiredProperties everywhere = RequiredProperties.unordered(RequiredDistribution.REPLICATED);
    OptimizationGoal copies =
        broadcast
            ? OptimizationGoal.moving(build, everywhere)
            : OptimizationGoal.inPlace(build, everywhere);
    OutputEstimate rows = goal.group().estimate();
    double cost =
        costs.of(
                OperatorCosts.buildTable(build.estimate()),
                build.estimate(),
                RequiredDistribution.REPLICATED)
            + costs.spill(
                build.estimate(), RequiredDistribution.REPLICATED, probe.estimate().bytes())
            + OperatorCosts.probeTable(probe.estimate())
            + costs.of(
                JoinConditionCost.of(join.join(), side, inputs),
                probe.estimate(),
                likelySpreadOf(probe))
            + costs.cacheMisses(
                build.estimate(), RequiredDistribution.REPLICATED, probe.estimate().rows())
            + OperatorCosts.copy(rows);
    List<Integer> source = List.of(side.other().of(List.of(0, 1)));
    List<PlanAlternative> alternatives = new ArrayList<>();
    for (RequiredDistribution distribution : RequirementPushdown.distributions(goal, probe)) {
      for (List<SortKey> order : probeOrders) {
        OptimizationGoal inPlace =
            OptimizationGoal.inPlace(probe, new RequiredProperties(distribution, order));
        List<PlanAlternative> probes = new ArrayList<>(List.of(inPlace));
        probes.addAll(secondLayouts.movingMissingRows(inPlace));
        for (PlanAlternative probed : probes) {
          alternatives.add(
              new OperatorAlternative(
                  join, side.pair(copies, probed), cost, rows, goal.required(), source));
        }
      }
    }
    return alternatives;
  }

  /** How an input is probably spread if nothing is asked of it. */
  private static RequiredDistribution likelySpreadOf(MemoGroup input) {

    return input.offers().routings().stream()
        .findFirst()
        .<RequiredDistribution>map(offer -> offer.asRequirement(false))
        .orElse(input.offers().single() ? RequiredDistribution.SINGLE : RequiredDistribution.ANY);
  }

  /** Such copies were made to be sent to many tasks, so they must not stay in place. */
  private static boolean isCopiedForEachKey(MemoGroup input, List<Column> keys) {
    return input.operator() instanceof Expand expand && expand.varied().equals(keys);
  }
}
