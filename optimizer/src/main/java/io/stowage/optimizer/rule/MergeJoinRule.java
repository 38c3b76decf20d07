package io.stowage.optimizer.rule;

import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.Side;
import io.stowage.model.type.Direction;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.Work;
import io.stowage.optimizer.estimate.Estimate;
import io.stowage.optimizer.fact.Facts;
import io.stowage.optimizer.memo.Group;
import io.stowage.optimizer.property.Required;
import io.stowage.optimizer.search.Goal;
import io.stowage.optimizer.search.Recipe;
import io.stowage.optimizer.search.Step;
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
  private final Goal goal;
  private final Join join;
  private final List<Group> inputs;
  private final CostModel costs;

  MergeJoinRule(Goal goal, Join join, List<Group> inputs, CostModel costs) {
    this.goal = goal;
    this.join = join;
    this.inputs = inputs;
    this.costs = costs;
  }

  List<Recipe> recipes(List<Meeting> meetings) {
    List<Recipe> recipes = new ArrayList<>();
    for (MergeJoin merge : candidates()) {
      for (Side leader : leaders(merge)) {
        for (List<SortKey> order : leaderOrders(merge, leader)) {
          meetings.forEach(meeting -> recipes.add(step(merge, leader, order, meeting)));
        }
      }
    }
    return recipes;
  }

  private Set<MergeJoin> candidates() {
    Set<MergeJoin> merges = new LinkedHashSet<>();
    for (Side side : Side.values()) {
      Group input = side.of(inputs);
      input
          .offers()
          .orders()
          .forEach(order -> along(order, side, input.facts()).ifPresent(merges::add));
      along(goal.order(), side, goal.group().facts()).ifPresent(merges::add);
    }
    return merges;
  }

  /** The merge on as many leading keys of an order as the join equates. */
  private Optional<MergeJoin> along(List<SortKey> order, Side side, Facts facts) {
    Set<Join.Key> keys = new LinkedHashSet<>();
    List<Direction> directions = new ArrayList<>();
    for (SortKey step : order) {
      Optional<Join.Key> key = Meeting.keyFor(step.column(), side, join, facts);
      if (key.isEmpty() || !keys.add(key.get())) {
        break;
      }
      directions.add(step.direction());
    }
    keys.addAll(join.keys());
    return directions.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new MergeJoin(
                new Join(join.kind(), List.copyOf(keys), join.residual(), join.output()),
                directions));
  }

  /** The inputs whose order the join can be made to keep. */
  private List<Side> leaders(MergeJoin merge) {
    return switch (join.kind()) {
      case INNER ->
          isEnough(merge, Side.LEFT) ? List.of(Side.LEFT) : List.of(Side.LEFT, Side.RIGHT);
      case LEFT, SEMI, ANTI -> List.of(Side.LEFT);
      case RIGHT -> List.of(Side.RIGHT);
      case FULL -> goal.order().isEmpty() ? List.of(Side.LEFT) : List.of();
    };
  }

  private List<List<SortKey>> leaderOrders(MergeJoin merge, Side leader) {
    Group input = leader.of(inputs);
    return isEnough(merge, leader)
        ? List.of(merge.orderOf(leader))
        : Handdown.orders(goal, input).stream()
            .filter(order -> input.matcher().implies(order, merge.orderOf(leader)))
            .toList();
  }

  private boolean isEnough(MergeJoin merge, Side leader) {
    return goal.group().matcher().implies(merge.orderOf(leader), goal.order());
  }

  private Step step(MergeJoin merge, Side leader, List<SortKey> order, Meeting meeting) {
    Goal leading = meeting.ask(leader, inputs, order);
    Goal following = meeting.ask(leader.other(), inputs, merge.orderOf(leader.other()));
    Estimate rows = goal.group().estimate();
    double work =
        Work.stream(inputs.getFirst().estimate())
            + Work.stream(inputs.getLast().estimate())
            + Work.copy(rows)
            + hashing(merge, leader);
    double cost = meeting.cost(work, inputs, costs);
    Required claim = new Required(meeting.claim(), goal.order());
    if (join.kind() == JoinKind.INNER && leader == Side.RIGHT) {
      List<Integer> sources = meeting.sources().stream().map(source -> 1 - source).toList();
      return new Step(swapped(merge), List.of(leading, following), cost, rows, claim, sources);
    }
    return new Step(merge, leader.pair(leading, following), cost, rows, claim, meeting.sources());
  }

  /**
   * The work of finding keys that are not sorted, in tables that are small enough for the cache.
   */
  private double hashing(MergeJoin merge, Side leader) {
    return merge.directions().size() == join.keys().size()
        ? 0
        : Work.buildTable(leader.other().of(inputs).estimate())
            + Work.probeTable(leader.of(inputs).estimate());
  }

  private static MergeJoin swapped(MergeJoin merge) {
    Join join = merge.join();
    List<Join.Key> keys =
        join.keys().stream()
            .map(key -> new Join.Key(key.right(), key.left(), key.nullSafe()))
            .toList();
    return new MergeJoin(
        new Join(JoinKind.INNER, keys, join.residual(), join.output()), merge.directions());
  }
}
