package io.stowage.optimizer.rule;

import io.stowage.model.expr.Operand;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.Spread;
import io.stowage.model.plan.Result;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.Write;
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
import java.util.stream.Stream;

/**
 * Implements the root of a plan: a result for the client, or a write to a table whose layout is
 * either declared or recorded as delivered.
 */
final class SinkRules {
  /**
   * What later jobs are expected to pay for an output without a partitioning, or without an order,
   * as a share of the cost of establishing one. The penalty is enough to keep a layout that is
   * nearly free, but never to justify an exchange or a full sort.
   */
  private static final double REGRET_FOR_ROUTING = 0.05;

  private static final double REGRET_FOR_ORDER = 0.25;

  private final CostModel costs;
  private final Policy policy;

  SinkRules(CostModel costs, Policy policy) {
    this.costs = costs;
    this.policy = policy;
  }

  List<Recipe> result(Result result, Group input) {
    List<Goal> goals =
        result.order().isEmpty()
            ? List.of(Goal.anyhow(input))
            : GlobalOrder.goals(input, result.order(), costs, policy);
    return goals.stream()
        .<Recipe>map(goal -> Step.over(goal, result, 0, input.estimate(), Required.NOTHING))
        .toList();
  }

  List<Recipe> write(Write write, Group input) {
    Recorder recorder = new Recorder(write, input);
    if (write.spread().isPresent()) {
      return declared(write, write.spread().get(), input, recorder);
    }
    if (write.globallyOrdered()) {
      return GlobalOrder.goals(input, write.order(), costs, policy).stream()
          .<Recipe>map(
              goal -> step(goal, recorder.table(write, spreadOf(goal, recorder), write.order()), 0))
          .toList();
    }
    List<Recipe> recipes = new ArrayList<>();
    for (Wanted distribution : recordableDistributions(input, recorder)) {
      for (List<SortKey> order : recordableOrders(write, input, recorder)) {
        Goal goal = Goal.inPlace(input, new Required(distribution, order));
        recipes.add(
            step(goal, recorder.table(write, spreadOf(goal, recorder), order), regret(goal)));
      }
    }
    return recipes;
  }

  private List<Recipe> declared(Write write, Spread declared, Group input, Recorder recorder) {
    Spread spread =
        declared instanceof Spread.Partitioned(Scheme scheme, List<Integer> keys, Scheme slices)
            ? new Spread.Partitioned(policy.closed(scheme), keys, policy.closed(slices))
            : declared;
    TableWrite table = recorder.table(write.withSpread(spread), spread, write.order());
    return distributionsOf(spread, write, input).stream()
        .<Recipe>map(
            wanted -> step(Goal.moving(input, new Required(wanted, write.order())), table, 0))
        .toList();
  }

  private List<Wanted> distributionsOf(Spread spread, Write write, Group input) {
    return switch (spread) {
      case Spread.Partitioned partitioned ->
          List.of(
              new Wanted.Routed(
                  partitioned.slices(),
                  partitioned.keys().stream().<Operand>map(write.columns()::get).toList(),
                  true));
      case Spread.Replicated _ -> List.of(Wanted.SINGLE);
      case Spread.Unpartitioned(int partitions) when partitions == 1 -> List.of(Wanted.SINGLE);
      case Spread.Unpartitioned _ -> {
        // Any distribution will do, unless it leaves a large table to a single writer.
        List<Operand> content = List.copyOf(write.columns());
        Wanted shuffled =
            new Wanted.Routed(costs.freshScheme(content, input.estimate().bytes()), content, true);
        yield policy.reuse()
            ? List.of(input.offers().single() ? Wanted.SINGLE : Wanted.ANY, shuffled)
            : List.of(shuffled);
      }
    };
  }

  private List<Wanted> recordableDistributions(Group input, Recorder recorder) {
    Stream<Wanted> routed =
        input.offers().routings().stream()
            .flatMap(offer -> offer.narrowedTo(recorder::has).stream())
            .map(offer -> offer.wanted(true));
    return policy.reuse()
        ? Stream.concat(routed, Stream.of(Wanted.ANY)).toList()
        : List.of(Wanted.ANY);
  }

  private List<List<SortKey>> recordableOrders(Write write, Group input, Recorder recorder) {
    if (!write.order().isEmpty() || !policy.reuse()) {
      return List.of(write.order());
    }
    Stream<List<SortKey>> offered =
        input.offers().orders().stream()
            .map(order -> order.stream().takeWhile(key -> recorder.has(key.column())).toList());
    return Stream.concat(offered, Stream.of(List.<SortKey>of())).distinct().toList();
  }

  private Spread spreadOf(Goal goal, Recorder recorder) {
    return switch (goal.distribution()) {
      case Wanted.Routed routed -> recorder.spread(routed);
      case Wanted.Single _ -> new Spread.Unpartitioned(1);
      case Wanted.Any _, Wanted.Replicated _ ->
          new Spread.Unpartitioned(Math.max(2, costs.cluster().slices()));
    };
  }

  private static double regret(Goal goal) {
    Estimate rows = goal.group().estimate();
    double routing =
        goal.distribution() instanceof Wanted.Routed ? 0 : REGRET_FOR_ROUTING * Work.route(rows);
    return routing
        + REGRET_FOR_ORDER * Work.sort(rows, rows.rows()) / Math.pow(4, goal.order().size());
  }

  private Step step(Goal goal, TableWrite table, double regret) {
    Estimate rows = goal.group().estimate();
    return Step.over(
        goal,
        table,
        costs.of(Work.write(rows), rows, goal.distribution()) + regret,
        rows,
        Required.NOTHING);
  }
}
