package io.stowage.optimizer.rule;

import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.type.SortDirection;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.OperatorCosts;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.fact.LogicalFacts;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.property.RequiredProperties;
import io.stowage.optimizer.search.OperatorAlternative;
import io.stowage.optimizer.search.OptimizationGoal;
import io.stowage.optimizer.search.PlanAlternative;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Implements a join as a merge join, on each order that an input offers or that the parent
 * requires.
 */
final class MergeJoinRule {
  private final OptimizationGoal goal;
  private final Join join;
  private final List<MemoGroup> inputs;
  private final CostModel costs;

  MergeJoinRule(OptimizationGoal goal, Join join, List<MemoGroup> inputs, CostModel costs) {
    this.goal = goal;
    this.join = join;
    this.inputs = inputs;
    this.costs = costs;
  }

  List<PlanAlternative> alternatives(List<JoinCoPartitioning> coPartitionings) {
    List<PlanAlternative> alternatives = new ArrayList<>();
    for (MergeJoin merge : candidates()) {
      for (JoinSide leader : leaders(merge)) {
        for (List<SortKey> order : leaderOrders(merge, leader)) {
          coPartitionings.forEach(
              coPartitioning -> alternatives.add(step(merge, leader, order, coPartitioning)));
        }
      }
    }
    return alternatives;
  }

  private Set<MergeJoin> candidates() {
    Set<MergeJoin> merges = new LinkedHashSet<>();
    for (JoinSide side : JoinSide.values()) {
      MemoGroup input = side.of(inputs);
      input
          .offers()
          .orders()
          .forEach(order -> along(order, side, input.facts()).ifPresent(merges::add));
      along(goal.order(), side, goal.group().facts()).ifPresent(merges::add);
    }
    return merges;
  }

  /** The merge on as many leading keys of an order as the join equates. */
  private Optional<MergeJoin> along(List<SortKey> order, JoinSide side, LogicalFacts facts) {
    Set<Join.Key> keys = new LinkedHashSet<>();
    List<SortDirection> directions = new ArrayList<>();
    for (SortKey step : order) {
      Optional<Join.Key> key =
          JoinCoPartitioning.keyFor(step.column(), side, join, facts)
              .or(() -> JoinCoPartitioning.eitherKeyFor(step.column(), join, facts));
      if (key.isEmpty() || !keys.add(key.get())) {
        break;
      }
      directions.add(step.direction());
    }
    keys.addAll(join.keys());
    return directions.isEmpty()
        ? Optional.empty()
        : Optional.of(new MergeJoin(join.withKeys(List.copyOf(keys)), directions));
  }

  /** The inputs whose order the join can be made to keep. */
  private List<JoinSide> leaders(MergeJoin merge) {
    return switch (join.kind()) {
      case INNER ->
          isEnough(merge, JoinSide.LEFT)
              ? List.of(JoinSide.LEFT)
              : List.of(JoinSide.LEFT, JoinSide.RIGHT);
      case LEFT, SEMI, ANTI -> List.of(JoinSide.LEFT);
      case RIGHT -> List.of(JoinSide.RIGHT);
      case FULL -> isEnough(merge, JoinSide.LEFT) ? List.of(JoinSide.LEFT) : List.of();
    };
  }

  private List<List<SortKey>> leaderOrders(MergeJoin merge, JoinSide leader) {
    MemoGroup input = leader.of(inputs);
    return isEnough(merge, leader)
        ? List.of(merge.orderOf(leader))
        : RequirementPushdown.orders(goal, input).stream()
            .filter(order -> input.matcher().implies(order, merge.orderOf(leader)))
            .toList();
  }

  private boolean isEnough(MergeJoin merge, JoinSide leader) {
    List<SortKey> kept =
        join.kind() == JoinKind.FULL ? merge.orderOfEither() : merge.orderOf(leader);
    return goal.group().matcher().implies(kept, goal.order());
  }

  private OperatorAlternative step(
      MergeJoin merge, JoinSide leader, List<SortKey> order, JoinCoPartitioning coPartitioning) {
    OptimizationGoal leading = coPartitioning.ask(leader, inputs, order);
    OptimizationGoal following =
        coPartitioning.ask(leader.other(), inputs, merge.orderOf(leader.other()));
    OutputEstimate rows = goal.group().estimate();
    double work =
        OperatorCosts.stream(inputs.getFirst().estimate())
            + OperatorCosts.stream(inputs.getLast().estimate())
            + OperatorCosts.copy(rows)
            + hashing(merge, leader)
            + JoinConditionCost.of(join, leader.other(), inputs);
    double cost = coPartitioning.cost(work, inputs, costs);
    RequiredProperties claim = new RequiredProperties(coPartitioning.claim(), goal.order());
    if (join.kind() == JoinKind.INNER && leader == JoinSide.RIGHT) {
      List<Integer> sources = coPartitioning.sources().stream().map(source -> 1 - source).toList();
      return new OperatorAlternative(
          swapped(merge), List.of(leading, following), cost, rows, claim, sources);
    }
    return new OperatorAlternative(
        merge, leader.pair(leading, following), cost, rows, claim, coPartitioning.sources());
  }

  /**
   * The work of finding keys that are not sorted, in tables that are small enough for the cache.
   */
  private double hashing(MergeJoin merge, JoinSide leader) {
    return merge.directions().size() == join.keys().size()
        ? 0
        : OperatorCosts.buildTable(leader.other().of(inputs).estimate())
            + OperatorCosts.probeTable(leader.of(inputs).estimate());
  }

  private static MergeJoin swapped(MergeJoin merge) {
    Join join = merge.join();
    List<Join.Key> keys =
        join.keys().stream()
            .map(key -> new Join.Key(key.right(), key.left(), key.nullSafe()))
            .toList();
    return new MergeJoin(join.withKeys(keys), merge.directions());
  }
}
