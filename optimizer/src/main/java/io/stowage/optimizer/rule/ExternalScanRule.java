package io.stowage.optimizer.rule;

import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.OperatorCosts;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.memo.PlannerTableView;
import io.stowage.optimizer.property.OfferedProperties;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.property.RequiredProperties;
import io.stowage.optimizer.search.OperatorAlternative;
import io.stowage.optimizer.search.OptimizationGoal;
import io.stowage.optimizer.search.PlanAlternative;
import java.util.List;

/**
 * Implements the scan of an external table. Any worker can read any of its files, so a bucketed
 * table can deliver every scheme under which its buckets are intervals. A table of 12 buckets
 * delivers:
 *
 * <pre>
 *   12 partitions   one bucket for each task
 *   6 or 4          two or three buckets for each task, merged if an order is wanted
 *   24 or 8         each file is read by two tasks, which keep their own rows
 * </pre>
 *
 * The scan claims only what its goal requires, because workers check each claim row by row.
 */
record ExternalScanRule(PlannerTableView tables, CostModel costs) {
  /** The network cost of reading a file once more, as a share of that of shuffling its rows. */
  private static final double COMPRESSED_SHARE = 0.25;

  List<PlanAlternative> alternatives(OptimizationGoal goal, Scan scan) {
    OfferedProperties offers = tables.offersOf(scan).normalized(goal.group().matcher());
    if (!ScanRules.isSortedAsAsked(goal, offers)) {
      return List.of();
    }
    return switch (goal.distribution()) {
      case RequiredDistribution.Any any ->
          List.of(
              read(goal, scan, any, 1, (double) tables.filesOf(scan) / costs.cluster().slices()));
      case RequiredDistribution.Single single ->
          offers.single() ? List.of(read(goal, scan, single, 1, tables.filesOf(scan))) : List.of();
      case RequiredDistribution.Replicated _ -> List.of();
      case RequiredDistribution.Routed routed ->
          offers.routings().stream()
              .filter(offer -> offer.scheme().routing().equals(routed.scheme().routing()))
              .filter(offer -> goal.group().facts().same(offer.keys(), routed.keys()))
              .map(offer -> readInBuckets(goal, scan, offer.scheme(), routed))
              .toList();
    };
  }

  private PlanAlternative readInBuckets(
      OptimizationGoal goal, Scan scan, Scheme buckets, RequiredDistribution.Routed wanted) {
    double readings =
        (double) costs.commonCut(buckets, wanted.scheme()).partitions() / buckets.partitions();
    return read(
        goal,
        scan,
        new RequiredDistribution.Routed(wanted.scheme(), wanted.keys(), true),
        readings,
        readings * tables.filesOf(scan) / wanted.scheme().partitions());
  }

  private PlanAlternative read(
      OptimizationGoal goal, Scan scan, RequiredDistribution claim, double readings, double runs) {
    OutputEstimate rows = goal.group().estimate();
    double cost =
        readings * tables.readCostOf(scan)
            + (readings - 1) * OperatorCosts.network(COMPRESSED_SHARE * rows.bytes())
            + (goal.order().isEmpty() ? 0 : OperatorCosts.merge(rows, runs));
    return OperatorAlternative.leaf(
        new TableScan(scan, List.of(RoutingInterval.ALL)),
        costs.of(cost, rows, claim),
        rows,
        new RequiredProperties(claim, goal.order()));
  }
}
