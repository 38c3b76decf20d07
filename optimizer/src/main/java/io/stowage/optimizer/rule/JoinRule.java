package io.stowage.optimizer.rule;

import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Side;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.Work;
import io.stowage.optimizer.estimate.Estimate;
import io.stowage.optimizer.memo.Group;
import io.stowage.optimizer.property.Required;
import io.stowage.optimizer.property.Wanted;
import io.stowage.optimizer.search.Goal;
import io.stowage.optimizer.search.Recipe;
import io.stowage.optimizer.search.Step;
import java.util.ArrayList;
import java.util.List;

/**
 * Implements a join: as a merge or hash join of co-partitioned inputs, or as a hash join against a
 * replicated or broadcast input.
 */
final class JoinRule {
  private final CostModel costs;
  private final Policy policy;

  JoinRule(CostModel costs, Policy policy) {
    this.costs = costs;
    this.policy = policy;
  }

  List<Recipe> recipes(Goal goal, Join join, List<Group> inputs) {
    List<Recipe> recipes = new ArrayList<>();
    List<Meeting> meetings = Meeting.candidates(goal, join, inputs, costs, policy);
    if (policy.reuse()
        && !meetings.isEmpty()
        && !(goal.distribution() instanceof Wanted.Replicated)) {
      recipes.addAll(new MergeJoinRule(goal, join, inputs, costs).recipes(meetings));
    }
    for (Side build : List.of(Side.RIGHT, Side.LEFT)) {
      List<List<SortKey>> orders = probeOrders(goal, join, build, inputs);
      if (!orders.isEmpty()) {
        recipes.addAll(againstCopies(goal, new HashJoin(join, build), inputs, orders));
        for (Meeting meeting : meetings) {
          orders.forEach(
              order ->
                  recipes.add(hashJoin(goal, new HashJoin(join, build), inputs, meeting, order)));
        }
      }
    }
    return recipes;
  }

  /**
   * The orders to require of the probe side. There are none if the goal needs an order and the join
   * tracks matches of build rows, because those rows are returned last.
   */
  private static List<List<SortKey>> probeOrders(
      Goal goal, Join join, Side build, List<Group> inputs) {
    return !goal.order().isEmpty() && join.kind().tracksMatchesOf(build)
        ? List.of()
        : Handdown.orders(goal, build.other().of(inputs));
  }

  private Recipe hashJoin(
      Goal goal, HashJoin join, List<Group> inputs, Meeting meeting, List<SortKey> probeOrder) {
    Side build = join.build();
    Estimate built = build.of(inputs).estimate();
    Estimate probed = build.other().of(inputs).estimate();
    Estimate rows = goal.group().estimate();
    double spill = costs.spill(built, build.of(meeting.asked()), built.bytes() + probed.bytes());
    // Each build row causes two cache misses: one to find its slot and one to copy it.
    double misses =
        costs.misses(built, build.of(meeting.asked()), 2 * built.rows() + probed.rows());
    double work =
        Work.buildTable(built) + probe(join, built, probed) + Work.copy(rows) + spill + misses;
    List<Recipe> goals =
        build.pair(
            meeting.ask(build, inputs, List.of()), meeting.ask(build.other(), inputs, probeOrder));
    return new Step(
        join,
        goals,
        meeting.cost(work, inputs, costs),
        rows,
        new Required(meeting.claim(), goal.order()),
        meeting.sources());
  }

  /** The probe side stays as it is, and the build side is replicated or broadcast. */
  private List<Recipe> againstCopies(
      Goal goal, HashJoin join, List<Group> inputs, List<List<SortKey>> probeOrders) {
    Side side = join.build();
    Group build = side.of(inputs);
    Group probe = side.other().of(inputs);
    boolean broadcast =
        policy.mayBroadcast(build) && costs.mayBroadcast(build.estimate(), probe.estimate());
    boolean spread =
        goal.distribution() instanceof Wanted.Any || goal.distribution() instanceof Wanted.Routed;
    if (!spread
        || join.join().kind().tracksMatchesOf(side)
        || !(broadcast || build.offers().replicated())) {
      return List.of();
    }
    Required everywhere = Required.unordered(Wanted.REPLICATED);
    Goal copies = broadcast ? Goal.moving(build, everywhere) : Goal.inPlace(build, everywhere);
    Estimate rows = goal.group().estimate();
    double cost =
        costs.of(Work.buildTable(build.estimate()), build.estimate(), Wanted.REPLICATED)
            + costs.spill(build.estimate(), Wanted.REPLICATED, probe.estimate().bytes())
            + probe(join, build.estimate(), probe.estimate())
            + costs.misses(build.estimate(), Wanted.REPLICATED, probe.estimate().rows())
            + Work.copy(rows);
    List<Integer> source = List.of(side.other().of(List.of(0, 1)));
    List<Recipe> recipes = new ArrayList<>();
    for (Wanted distribution : Handdown.distributions(goal, probe)) {
      for (List<SortKey> order : probeOrders) {
        Goal inPlace = Goal.inPlace(probe, new Required(distribution, order));
        recipes.add(
            new Step(join, side.pair(copies, inPlace), cost, rows, goal.required(), source));
      }
    }
    return recipes;
  }

  private static double probe(HashJoin join, Estimate built, Estimate probed) {
    return join.join().keys().isEmpty()
        ? Work.comparePairs(built.rows() * probed.rows())
        : Work.probeTable(probed);
  }
}
