package io.stowage.optimizer.rule;

import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Spread;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.Values;
import io.stowage.model.property.Distribution;
import io.stowage.model.table.TableStatistics;
import io.stowage.optimizer.cost.Work;
import io.stowage.optimizer.memo.Group;
import io.stowage.optimizer.memo.Held;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.property.Offer;
import io.stowage.optimizer.property.Required;
import io.stowage.optimizer.property.Wanted;
import io.stowage.optimizer.prune.PartitionPruning;
import io.stowage.optimizer.search.Goal;
import io.stowage.optimizer.search.Recipe;
import io.stowage.optimizer.search.Step;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;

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
  private final IdentityHashMap<Scan, TableScan> pruned = new IdentityHashMap<>();

  ScanRules(Memo memo) {
    this.memo = memo;
  }

  List<Recipe> table(Goal goal, Scan scan) {
    Layout layout = memo.knowledge().layoutOf(scan);
    TableStatistics table = memo.knowledge().statisticsOf(scan);
    TableScan operator =
        pruned.computeIfAbsent(
            scan, _ -> new TableScan(scan, PartitionPruning.wanted(scan, layout)));
    int tasks =
        switch (layout.spread()) {
          case Spread.Partitioned spread -> spread.slices().partitions();
          case Spread.Unpartitioned _, Spread.Replicated _ -> layout.spread().partitions();
        };
    return stored(goal, operator, goal.group().floor(), (double) table.files() / tasks, true);
  }

  List<Recipe> held(Goal goal, HeldScan scan) {
    double read = Work.compute(goal.group().estimate());
    return switch (memo.held(scan)) {
      case Held.Undecided _ ->
          canWishFor(goal)
              ? List.of(Step.leaf(scan, read, goal.group().estimate(), goal.required()))
              : List.of();
      case Held.Planned held -> {
        boolean nullsTogether =
            held.plan().distribution() instanceof Distribution.Partitioned p && p.nullsTogether();
        yield stored(goal, scan, read, 1, nullsTogether);
      }
    };
  }

  static List<Recipe> values(Goal goal, Values values) {
    return goal.order().isEmpty() && !(goal.distribution() instanceof Wanted.Routed)
        ? List.of(Step.leaf(values, 0, goal.group().estimate(), Required.unordered(Wanted.SINGLE)))
        : List.of();
  }

  static List<Recipe> series(Goal goal, Series series) {
    boolean brief = series.count() <= LONGEST_SERIES_FOR_ONE_TASK;
    boolean spread =
        goal.distribution() instanceof Wanted.Any
            || (brief && goal.distribution() instanceof Wanted.Single);
    if (!spread || !goal.group().matcher().implies(series.order(), goal.order())) {
      return List.of();
    }
    return List.of(
        Step.leaf(
            series,
            0,
            goal.group().estimate(),
            new Required(brief ? Wanted.SINGLE : Wanted.ANY, goal.order())));
  }

  /**
   * Reads stored or materialized rows, with the properties that their group offers, in this many
   * sorted runs for each task.
   */
  private static List<Recipe> stored(
      Goal goal, PhysicalOperator operator, double read, double runs, boolean nullsTogether) {
    Group group = goal.group();
    if (!isSortedAsAsked(goal)) {
      return List.of();
    }
    Optional<Offer> routing = group.offers().routings().stream().findFirst();
    Optional<Wanted> claim =
        switch (goal.distribution()) {
          case Wanted.Any any ->
              Optional.of(
                  group.offers().single()
                      ? Wanted.SINGLE
                      : routing.<Wanted>map(offer -> offer.wanted(nullsTogether)).orElse(any));
          case Wanted.Single single ->
              Optional.<Wanted>of(single).filter(_ -> group.offers().single());
          case Wanted.Replicated replicated -> Optional.of(replicated);
          case Wanted.Routed routed ->
              routing
                  .filter(
                      offer ->
                          fits(offer, routed, group)
                              && (nullsTogether || toleratesStrayNulls(offer, routed)))
                  .map(_ -> new Wanted.Routed(routed.scheme(), routed.keys(), nullsTogether));
        };
    double merge = goal.order().isEmpty() ? 0 : Work.merge(group.estimate(), runs);
    return claim.stream()
        .<Recipe>map(
            wanted ->
                Step.leaf(
                    operator,
                    read + merge + recut(routing, wanted, read, group),
                    group.estimate(),
                    new Required(wanted, goal.order())))
        .toList();
  }

  /**
   * The extra cost of reading slices in finer partitions: each slice is read several times, and
   * partly from other workers.
   */
  private static double recut(Optional<Offer> routing, Wanted wanted, double read, Group group) {
    if (routing.isPresent()
        && wanted instanceof Wanted.Routed routed
        && !routed.scheme().equals(routing.get().scheme())) {
      double readings = (double) routed.scheme().partitions() / routing.get().scheme().partitions();
      return read * (readings - 1) + Work.network(AWAY_WHEN_RECUT * group.estimate().bytes());
    }
    return 0;
  }

  private static boolean canWishFor(Goal goal) {
    Group group = goal.group();
    return isSortedAsAsked(goal)
        && switch (goal.distribution()) {
          case Wanted.Any _ -> true;
          case Wanted.Single _ -> group.offers().single();
          case Wanted.Replicated _ -> false;
          case Wanted.Routed routed ->
              group.offers().routings().stream()
                  .anyMatch(
                      offer ->
                          offer.stored()
                              ? fits(offer, routed, group)
                              : !routed.scheme().isOpen()
                                  && offer.keys().containsAll(routed.keys()));
        };
  }

  private static boolean fits(Offer offer, Wanted.Routed routed, Group group) {
    return group.facts().same(offer.keys(), routed.keys())
        && routed.scheme().refines(offer.scheme());
  }

  /**
   * Whether a requirement accepts NULL keys in any partition. A finer scheme does not: its
   * partitions are filtered by key, which would lose those rows.
   */
  private static boolean toleratesStrayNulls(Offer offer, Wanted.Routed routed) {
    return !routed.nullsTogether() && routed.scheme().equals(offer.scheme());
  }

  private static boolean isSortedAsAsked(Goal goal) {
    Group group = goal.group();
    return goal.order().isEmpty()
        || group.offers().orders().stream()
            .anyMatch(order -> group.matcher().implies(order, goal.order()));
  }
}
