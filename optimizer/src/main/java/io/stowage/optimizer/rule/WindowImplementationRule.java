package io.stowage.optimizer.rule;

import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.Window;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.OperatorCosts;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.memo.GroupCountEstimator;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.memo.OfferedPropertyDerivation;
import io.stowage.optimizer.property.OfferedPartitioning;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.property.RequiredProperties;
import io.stowage.optimizer.search.OperatorAlternative;
import io.stowage.optimizer.search.OptimizationGoal;
import io.stowage.optimizer.search.PlanAlternative;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Implements a window, which needs the rows of each window partition in one task, adjacent and
 * sorted. It preserves the properties of its input.
 */
final class WindowImplementationRule {
  private final CostModel costs;
  private final SpreadWindowRule spread;
  private final SortAndExchangeEnforcers enforcers;
  private final ImplementationRulePolicy policy;

  WindowImplementationRule(
      Memo memo, SortAndExchangeEnforcers enforcers, ImplementationRulePolicy policy) {
    this.costs = memo.costs();
    this.spread = new SpreadWindowRule(memo, enforcers, policy);
    this.enforcers = enforcers;
    this.policy = policy;
  }

  List<PlanAlternative> alternatives(OptimizationGoal goal, Window window, MemoGroup input) {
    List<PlanAlternative> shared = spread.alternatives(goal, window, input);
    if (spread.isRequired(goal, window, input)) {
      return shared;
    }
    if (goal.distribution() instanceof RequiredDistribution.Any) {
      List<OfferedPartitioning> routings =
          OfferedPropertyDerivation.clusterings(
              input, window.keys(), input.estimate().bytes(), costs);
      return Stream.concat(
              RequirementPushdown.withConcreteDistributions(goal, routings, policy).stream(),
              shared.stream())
          .toList();
    }
    List<PlanAlternative> alternatives = new ArrayList<>(shared);
    Set<List<SortKey>> orders = orders(goal, window, input);
    for (RequiredDistribution distribution :
        RequirementPushdown.clustering(goal, input, window.keys())) {
      for (List<SortKey> order : orders) {
        OptimizationGoal arranged =
            OptimizationGoal.moving(input, new RequiredProperties(distribution, order));
        alternatives.add(step(goal, window, arranged, input.estimate(), distribution));
        if (window.rankLimit().isPresent()
            && policy.reuse()
            && SortAndExchangeEnforcers.canMove(input, arranged.required())) {
          alternatives.addAll(overTopRows(goal, window, arranged));
          overFirstRows(goal, window, arranged).ifPresent(alternatives::add);
        }
      }
    }
    return alternatives;
  }

  /**
   * The input orders worth trying. The partition keys may be sorted in any order and direction, so
   * each available order is extended to one that the window can use.
   */
  private static Set<List<SortKey>> orders(OptimizationGoal goal, Window window, MemoGroup input) {
    Stream<List<SortKey>> completed =
        Stream.of(
                input.offers().orders(),
                List.of(input.matcher().prefixWithin(goal.order(), window.keys())))
            .flatMap(List::stream)
            .map(order -> input.matcher().complete(order, window.keys(), window.order()));
    Stream<List<SortKey>> handedDown =
        RequirementPushdown.orders(goal, input).stream()
            .map(order -> OfferedPropertyDerivation.orderFor(window, order, input));
    return Stream.concat(completed, handedDown)
        .filter(order -> goal.group().matcher().implies(order, goal.order()))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Rows that cannot rank high enough are dropped before they are sorted, or moved. */
  private List<PlanAlternative> overTopRows(
      OptimizationGoal goal, Window window, OptimizationGoal arranged) {
    MemoGroup input = arranged.group();
    Window.RankLimit limit = window.rankLimit().orElseThrow();
    TopNPerGroup top = new TopNPerGroup(window.keys(), window.order(), limit);
    OutputEstimate all = input.estimate();
    double groups = GroupCountEstimator.of(input, window.keys());
    RequiredDistribution distribution = arranged.distribution();

    OutputEstimate kept = all.withRows(Math.min(all.rows(), groups * limit.limit()));
    RequiredProperties together = RequiredProperties.unordered(distribution);
    BiFunction<PlanAlternative, OutputEstimate, PlanAlternative> onceTogether =
        (rows, size) -> {
          double cost = costs.of(OperatorCosts.topNPerGroup(size, kept), size, distribution);
          OperatorAlternative sorted =
              enforcers.sorted(
                  OperatorAlternative.over(rows, top, cost, kept, together),
                  kept,
                  arranged.required());
          return step(goal, window, sorted, kept, distribution);
        };
    List<PlanAlternative> alternatives =
        new ArrayList<>(List.of(onceTogether.apply(OptimizationGoal.moving(input, together), all)));
    if (enforcers.mayShrink(input)) {
      double found = GroupCountEstimator.inTasks(input, window.keys(), costs.cluster().slices());
      OutputEstimate sent = all.withRows(Math.min(all.rows(), found * limit.limit()));
      OperatorAlternative shrunk =
          OperatorAlternative.over(
              OptimizationGoal.unconstrained(input),
              top,
              OperatorCosts.topNPerGroup(all, sent),
              sent,
              RequiredProperties.NOTHING);
      alternatives.add(
          step(
              goal,
              window,
              enforcers.moved(shrunk, sent, arranged.required()),
              sent,
              distribution));
      alternatives.add(onceTogether.apply(enforcers.exchange(shrunk, sent, together), sent));
    }
    return alternatives;
  }

  /**
   * If only the first row of each group is wanted, an input that is sorted by the group keys needs
   * no further sort.
   */
  private Optional<PlanAlternative> overFirstRows(
      OptimizationGoal goal, Window window, OptimizationGoal arranged) {
    MemoGroup input = arranged.group();
    Window.RankLimit limit = window.rankLimit().orElseThrow();
    List<SortKey> groups = input.matcher().prefixWithin(arranged.order(), window.keys());
    List<SortKey> delivered = Stream.concat(groups.stream(), window.order().stream()).toList();
    if (!limit.isOneRow()
        || groups.size() == arranged.order().size()
        || !input.facts().determines(groups.stream().map(SortKey::column).toList(), window.keys())
        || !input.matcher().implies(delivered, arranged.order())) {
      return Optional.empty();
    }
    OutputEstimate all = input.estimate();
    OutputEstimate kept = all.withRows(GroupCountEstimator.of(input, window.keys()));
    OperatorAlternative first =
        OperatorAlternative.over(
            OptimizationGoal.inPlace(input, arranged.required().withOrder(groups)),
            new TopNPerGroup(window.keys(), window.order(), limit),
            costs.of(OperatorCosts.firstOfGroups(all, kept), all, arranged.distribution()),
            kept,
            arranged.required());
    return Optional.of(step(goal, window, first, kept, arranged.distribution()));
  }

  private OperatorAlternative step(
      OptimizationGoal goal,
      Window window,
      PlanAlternative input,
      OutputEstimate rows,
      RequiredDistribution distribution) {
    double cost =
        costs.of(OperatorCosts.stream(rows) * (1 + window.calls().size()), rows, distribution);
    return OperatorAlternative.over(
        input, window, cost, goal.group().estimate().withRows(rows.rows()), goal.required());
  }
}
