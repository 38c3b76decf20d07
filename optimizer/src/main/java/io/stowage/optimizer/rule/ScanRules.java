package io.stowage.optimizer.rule;

import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.Values;
import io.stowage.model.property.Distribution;
import io.stowage.model.table.SecondLayout;
import io.stowage.optimizer.cost.OperatorCosts;
import io.stowage.optimizer.memo.MaterializedSubplan;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.memo.PlannerTableView;
import io.stowage.optimizer.property.OfferedPartitioning;
import io.stowage.optimizer.property.OfferedProperties;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.property.RequiredProperties;
import io.stowage.optimizer.prune.PartitionPruning;
import io.stowage.optimizer.search.OperatorAlternative;
import io.stowage.optimizer.search.OptimizationGoal;
import io.stowage.optimizer.search.PlanAlternative;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Implements the leaves of a plan. A leaf meets a goal only if its rows already have the required
 * properties.
 */
final class ScanRules {
  /**
   * When a scan is partitioned more finely than its slices, the share of its rows that is expected
   * to be on another worker.
   */
  private static final double AWAY_WHEN_RECUT = 0.5;

  private static final long LONGEST_SERIES_FOR_ONE_TASK = 1 << 16;

  private final Memo memo;
  private final Set<String> unpruned;
  private final IdentityHashMap<Scan, StoredRows> tableScans = new IdentityHashMap<>();

  /**
   * Rows that are already stored or materialized, and the operator that reads them.
   *
   * @param properties of these rows alone: at most one partitioning and one order. The offers of a
   *     scan's group will not do, because they mix those of all the table's layouts.
   * @param runs how many sorted runs each task has
   */
  private record StoredRows(
      PhysicalOperator reader,
      OfferedProperties properties,
      boolean nullsTogether,
      double readCost,
      double runs) {}

  ScanRules(Memo memo, Set<String> unpruned) {
    this.unpruned = unpruned;
    this.memo = memo;
  }

  List<PlanAlternative> table(OptimizationGoal goal, Scan scan) {
    if (memo.tableView().isExternal(scan)) {
      return new ExternalScanRule(memo.tableView(), memo.costs()).alternatives(goal, scan);
    }
    return stored(goal, tableScans.computeIfAbsent(scan, _ -> filesOf(scan, goal.group())));
  }

  private StoredRows filesOf(Scan scan, MemoGroup group) {
    PlannerTableView tables = memo.tableView();
    Layout layout = tables.layoutOf(scan);
    int tasks =
        switch (layout.partitioning()) {
          case TablePartitioning.Partitioned partitioned -> partitioned.slices().partitions();
          case TablePartitioning.Unpartitioned _, TablePartitioning.Replicated _ ->
              layout.partitioning().partitions();
        };
    return new StoredRows(
        new TableScan(
            scan,
            unpruned.contains(SecondLayout.tableOfStoredName(scan.table()).orElse(scan.table()))
                ? List.of(RoutingInterval.ALL)
                : PartitionPruning.wanted(scan, layout)),
        tables.offersOf(scan).normalized(group.matcher()),
        true,
        tables.readCostOf(scan),
        (double) tables.filesOf(scan) / tasks);
  }

  List<PlanAlternative> materialized(OptimizationGoal goal, MaterializedScan scan) {
    double read = OperatorCosts.compute(goal.group().estimate());
    return switch (memo.materialized(scan)) {
      case MaterializedSubplan.Undecided _ ->
          canRequestOfSharedSubplan(goal)
              ? List.of(
                  OperatorAlternative.leaf(scan, read, goal.group().estimate(), goal.required()))
              : List.of();
      case MaterializedSubplan.Planned materialized -> {
        boolean nullsTogether =
            materialized.plan().distribution() instanceof Distribution.Partitioned p
                && p.nullsTogether();
        yield stored(goal, new StoredRows(scan, goal.group().offers(), nullsTogether, read, 1));
      }
    };
  }

  static List<PlanAlternative> values(OptimizationGoal goal, Values values) {
    return goal.order().isEmpty() && !(goal.distribution() instanceof RequiredDistribution.Routed)
        ? List.of(
            OperatorAlternative.leaf(
                values,
                0,
                goal.group().estimate(),
                RequiredProperties.unordered(RequiredDistribution.SINGLE)))
        : List.of();
  }

  static List<PlanAlternative> series(OptimizationGoal goal, GenerateSeries series) {
    boolean brief = series.count() <= LONGEST_SERIES_FOR_ONE_TASK;
    boolean spread =
        goal.distribution() instanceof RequiredDistribution.Any
            || (brief && goal.distribution() instanceof RequiredDistribution.Single);
    if (!spread || !goal.group().matcher().implies(series.order(), goal.order())) {
      return List.of();
    }
    return List.of(
        OperatorAlternative.leaf(
            series,
            0,
            goal.group().estimate(),
            new RequiredProperties(
                brief ? RequiredDistribution.SINGLE : RequiredDistribution.ANY, goal.order())));
  }

  private static List<PlanAlternative> stored(OptimizationGoal goal, StoredRows rows) {
    MemoGroup group = goal.group();
    OfferedProperties properties = rows.properties();
    if (!isSortedAsAsked(goal, properties)) {
      return List.of();
    }
    boolean nullsTogether = rows.nullsTogether();
    double read = rows.readCost();
    Optional<OfferedPartitioning> routing = properties.routings().stream().findFirst();
    Optional<RequiredDistribution> claim =
        switch (goal.distribution()) {
          case RequiredDistribution.Any any ->
              Optional.of(
                  properties.single()
                      ? RequiredDistribution.SINGLE
                      : routing
                          .<RequiredDistribution>map(offer -> offer.asRequirement(nullsTogether))
                          .orElse(any));
          case RequiredDistribution.Single single ->
              Optional.<RequiredDistribution>of(single).filter(_ -> properties.single());
          case RequiredDistribution.Replicated replicated -> Optional.of(replicated);
          case RequiredDistribution.Routed routed ->
              routing
                  .filter(
                      offer ->
                          fits(offer, routed, group)
                              && (nullsTogether || toleratesStrayNulls(offer, routed)))
                  .map(
                      _ ->
                          new RequiredDistribution.Routed(
                              routed.scheme(), routed.keys(), nullsTogether));
        };
    double merge = goal.order().isEmpty() ? 0 : OperatorCosts.merge(group.estimate(), rows.runs());
    return claim.stream()
        .<PlanAlternative>map(
            wanted ->
                OperatorAlternative.leaf(
                    rows.reader(),
                    read + merge + recut(routing, wanted, read, group),
                    group.estimate(),
                    new RequiredProperties(wanted, goal.order())))
        .toList();
  }

  /**
   * The extra cost of reading slices in finer partitions: each slice is read several times, and
   * partly from other workers. In another group, all its rows are on other workers.
   */
  private static double recut(
      Optional<OfferedPartitioning> routing,
      RequiredDistribution wanted,
      double read,
      MemoGroup group) {
    if (routing.isPresent()
        && wanted instanceof RequiredDistribution.Routed routed
        && !routed.scheme().equals(routing.get().scheme())) {
      Scheme stored = routing.get().scheme();
      double readings = (double) routed.scheme().partitions() / stored.partitions();
      double away =
          !stored.group().liesWith(routed.scheme().group())
              ? 1
              : stored.in(routed.scheme().group()).equals(routed.scheme()) ? 0 : AWAY_WHEN_RECUT;
      return read * (readings - 1) + OperatorCosts.network(away * group.estimate().bytes());
    }
    return 0;
  }

  private static boolean canRequestOfSharedSubplan(OptimizationGoal goal) {
    MemoGroup group = goal.group();
    return isSortedAsAsked(goal, group.offers())
        && switch (goal.distribution()) {
          case RequiredDistribution.Any _ -> true;
          case RequiredDistribution.Single _ -> group.offers().single();
          case RequiredDistribution.Replicated _ -> false;
          case RequiredDistribution.Routed routed ->
              group.offers().routings().stream()
                  .anyMatch(
                      offer ->
                          offer.stored()
                              ? fits(offer, routed, group)
                              : !routed.scheme().isOpen()
                                  && offer.keys().containsAll(routed.keys()));
        };
  }

  private static boolean fits(
      OfferedPartitioning offer, RequiredDistribution.Routed routed, MemoGroup group) {
    return group.facts().same(offer.keys(), routed.keys())
        && routed.scheme().refines(offer.scheme());
  }

  /**
   * Whether a requirement accepts NULL keys in any partition. A finer scheme does not: its
   * partitions are filtered by key, which would lose those rows.
   */
  private static boolean toleratesStrayNulls(
      OfferedPartitioning offer, RequiredDistribution.Routed routed) {
    return !routed.nullsTogether() && routed.scheme().equals(offer.scheme());
  }

  static boolean isSortedAsAsked(OptimizationGoal goal, OfferedProperties properties) {
    return goal.order().isEmpty()
        || properties.orders().stream()
            .anyMatch(order -> goal.group().matcher().implies(order, goal.order()));
  }
}
