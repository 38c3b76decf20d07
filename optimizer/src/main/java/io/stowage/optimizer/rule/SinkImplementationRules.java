package io.stowage.optimizer.rule;

import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableWrite;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.OperatorCosts;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.memo.PlannerTableView;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.property.RequiredProperties;
import io.stowage.optimizer.search.OperatorAlternative;
import io.stowage.optimizer.search.OptimizationGoal;
import io.stowage.optimizer.search.PlanAlternative;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Implements the root of a plan: a result for the client, or a write to a table whose layout is
 * either declared or recorded as delivered.
 */
final class SinkImplementationRules {
  /**
   * What later jobs are expected to pay for an output without a partitioning, or without an order,
   * as a share of the cost of establishing one. The penalty is enough to keep a layout that is
   * nearly free, but never to justify an exchange or a full sort.
   */
  private static final double PENALTY_WITHOUT_ROUTING = 0.05;

  private static final double PENALTY_WITHOUT_ORDER = 0.25;

  /**
   * The penalty for a routing that serves none of the known readers. It is below that for no
   * routing, so the readers decide between keys of an exchange, and never cause one.
   */
  private static final double PENALTY_FOR_UNWANTED_ROUTING = 0.8 * PENALTY_WITHOUT_ROUTING;

  private static final double PENALTY_OF_LAST_RESORT = 1e15;

  private final CostModel costs;
  private final PlannerTableView tables;
  private final ImplementationRulePolicy policy;

  SinkImplementationRules(Memo memo, ImplementationRulePolicy policy) {
    this.costs = memo.costs();
    this.tables = memo.tableView();
    this.policy = policy;
  }

  List<PlanAlternative> result(ResultSink result, MemoGroup input) {
    List<OptimizationGoal> goals =
        result.order().isEmpty()
            ? List.of(OptimizationGoal.unconstrained(input))
            : GlobalOrderRule.goals(input, result.order(), costs, policy);
    return goals.stream()
        .<PlanAlternative>map(
            goal ->
                OperatorAlternative.over(
                    goal, result, 0, input.estimate(), RequiredProperties.NOTHING))
        .toList();
  }

  List<PlanAlternative> write(LogicalWrite write, MemoGroup input) {
    OutputLayoutDerivation recorder = new OutputLayoutDerivation(write, input);
    if (write.partitioning().isPresent()) {
      return declared(write, write.partitioning().get(), input, recorder);
    }
    if (write.globallyOrdered()) {
      return GlobalOrderRule.goals(input, write.order(), costs, policy).stream()
          .<PlanAlternative>map(
              goal ->
                  step(
                      goal,
                      recorder.table(write, partitioningOf(goal, recorder), write.order()),
                      0))
          .toList();
    }
    ExpectedDownstreamKeys readers = new ExpectedDownstreamKeys(write, input.facts());
    List<PlanAlternative> alternatives = new ArrayList<>();
    for (RequiredDistribution distribution : recordableDistributions(input, recorder, readers)) {
      for (List<SortKey> order : recordableOrders(write, input, recorder)) {
        OptimizationGoal goal =
            OptimizationGoal.inPlace(input, new RequiredProperties(distribution, order));
        alternatives.add(
            step(
                goal,
                recorder.table(write, partitioningOf(goal, recorder), order),
                adoptsExternalTable(input)
                    ? penaltyForDroppedLayout(goal)
                    : penaltyForLaterReaders(goal, readers)));
      }
    }
    return alternatives;
  }

  private List<PlanAlternative> declared(
      LogicalWrite write,
      TablePartitioning declared,
      MemoGroup input,
      OutputLayoutDerivation recorder) {
    TablePartitioning partitioning =
        declared
                instanceof
                TablePartitioning.Partitioned(Scheme scheme, List<Integer> keys, Scheme slices)
            ? new TablePartitioning.Partitioned(policy.closed(scheme), keys, policy.closed(slices))
            : declared;
    TableWrite table =
        recorder.table(write.withPartitioning(partitioning), partitioning, write.order());
    return distributionsOf(partitioning, write, input).stream()
        .map(wanted -> new RequiredProperties(wanted, write.order()))
        .<PlanAlternative>flatMap(
            required ->
                write.avoidsExchange()
                    ? Stream.of(
                        step(OptimizationGoal.inPlace(input, required), table, 0),
                        step(
                            OptimizationGoal.moving(input, required),
                            table,
                            PENALTY_OF_LAST_RESORT))
                    : Stream.of(step(OptimizationGoal.moving(input, required), table, 0)))
        .toList();
  }

  private List<RequiredDistribution> distributionsOf(
      TablePartitioning partitioning, LogicalWrite write, MemoGroup input) {
    return switch (partitioning) {
      case TablePartitioning.Partitioned partitioned ->
          List.of(
              new RequiredDistribution.Routed(
                  partitioned.slices(),
                  partitioned.keys().stream().<ColumnOrLiteral>map(write.columns()::get).toList(),
                  true));
      case TablePartitioning.Replicated _ -> List.of(RequiredDistribution.SINGLE);
      case TablePartitioning.Unpartitioned(int partitions) when partitions == 1 ->
          List.of(RequiredDistribution.SINGLE);
      case TablePartitioning.Unpartitioned _ -> {
        // Any distribution will do, unless it leaves a large table to a single writer.
        List<ColumnOrLiteral> content = List.copyOf(write.columns());
        RequiredDistribution shuffled =
            new RequiredDistribution.Routed(
                costs.freshScheme(content, input.estimate().bytes()), content, true);
        yield policy.reuse()
            ? List.of(
                input.offers().single() ? RequiredDistribution.SINGLE : RequiredDistribution.ANY,
                shuffled)
            : List.of(shuffled);
      }
    };
  }

  private List<RequiredDistribution> recordableDistributions(
      MemoGroup input, OutputLayoutDerivation recorder, ExpectedDownstreamKeys readers) {
    Stream<RequiredDistribution> routed =
        input.offers().routings().stream()
            .flatMap(offer -> offer.narrowedTo(recorder::has).stream())
            .flatMap(readers::withNarrowerVariants)
            .<RequiredDistribution>map(offer -> offer.asRequirement(true))
            .distinct();
    return policy.reuse()
        ? Stream.concat(routed, Stream.of(RequiredDistribution.ANY)).toList()
        : List.of(RequiredDistribution.ANY);
  }

  private List<List<SortKey>> recordableOrders(
      LogicalWrite write, MemoGroup input, OutputLayoutDerivation recorder) {
    if (!write.order().isEmpty() || !policy.reuse()) {
      return List.of(write.order());
    }
    Stream<List<SortKey>> offered =
        input.offers().orders().stream()
            .map(order -> order.stream().takeWhile(key -> recorder.has(key.column())).toList());
    return Stream.concat(offered, Stream.of(List.<SortKey>of())).distinct().toList();
  }

  private TablePartitioning partitioningOf(OptimizationGoal goal, OutputLayoutDerivation recorder) {
    return switch (goal.distribution()) {
      case RequiredDistribution.Routed routed -> recorder.partitioning(routed, policy);
      case RequiredDistribution.Single _ -> new TablePartitioning.Unpartitioned(1);
      case RequiredDistribution.Any _, RequiredDistribution.Replicated _ ->
          new TablePartitioning.Unpartitioned(Math.max(2, costs.cluster().slices()));
    };
  }

  private boolean adoptsExternalTable(MemoGroup input) {
    if (input.operator() instanceof Project || input.operator() instanceof Filter) {
      return adoptsExternalTable(input.expressions(1).getFirst().input());
    }
    return input.operator() instanceof Scan scan && tables.isExternal(scan);
  }

  /**
   * Somebody chose the layout of a table that is copied in, so later jobs are expected to pay in
   * full for whatever is dropped of it. The plan has no place for an exchange, so this cannot cause
   * one.
   */
  private static double penaltyForDroppedLayout(OptimizationGoal goal) {
    OutputEstimate rows = goal.group().estimate();
    int partitions =
        goal.distribution() instanceof RequiredDistribution.Routed routed
            ? routed.scheme().partitions()
            : 1;
    int offered =
        goal.group().offers().routings().stream()
            .mapToInt(offer -> offer.scheme().partitions())
            .max()
            .orElse(1);
    boolean keepsBuckets = partitions == offered;
    return (keepsBuckets ? 0 : OperatorCosts.route(rows))
        + OperatorCosts.sort(rows, rows.rows()) / Math.pow(4, goal.order().size());
  }

  private static double penaltyForLaterReaders(
      OptimizationGoal goal, ExpectedDownstreamKeys readers) {
    OutputEstimate rows = goal.group().estimate();
    double routing =
        goal.distribution() instanceof RequiredDistribution.Routed routed
            ? PENALTY_FOR_UNWANTED_ROUTING * readers.shareNotServedBy(routed.keys())
            : PENALTY_WITHOUT_ROUTING;
    return routing * OperatorCosts.route(rows)
        + PENALTY_WITHOUT_ORDER
            * OperatorCosts.sort(rows, rows.rows())
            / Math.pow(4, goal.order().size());
  }

  private OperatorAlternative step(OptimizationGoal goal, TableWrite table, double penalty) {
    OutputEstimate rows = goal.group().estimate();
    return OperatorAlternative.over(
        goal,
        table,
        costs.of(OperatorCosts.write(rows), rows, goal.distribution()) + penalty,
        rows,
        RequiredProperties.NOTHING);
  }
}
