package io.stowage.coordinator.adaptive;

import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.DispatchClock;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.table.TableLookup;
import io.stowage.model.type.DataSize;
import io.stowage.optimizer.HotKeySplit;
import io.stowage.optimizer.Optimizer;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import io.stowage.optimizer.RuntimeFeedback;
import io.stowage.optimizer.check.PlanChecker;
import io.stowage.optimizer.prune.JoinKeyRangePushdown;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Holds the current plan of a running job, and plans its remainder again from what has been
 * measured and decided so far.
 */
final class MidQueryReplanner {
  /** Re-planning more operators than this would take about all the time that is allowed. */
  private static final int MOST_OPERATORS_REPLANNED = 1000;

  private final AttemptDataTracker data;
  private final ClusterShape cluster;
  private final DispatchClock clock;
  private final Map<Integer, DataSize> measured = new HashMap<>();
  private final Set<Integer> finished = new HashSet<>();
  private final Set<Integer> unbroadcastable = new HashSet<>();
  private final Set<String> ordinary = new HashSet<>();
  private Optional<Scheme> bounds = Optional.empty();
  private OptimizerSettings settings;
  private JobPlan plan;
  private int changes;
  private long nanos;

  MidQueryReplanner(
      JobPlan plan,
      AttemptDataTracker data,
      ClusterShape cluster,
      OptimizerSettings settings,
      DispatchClock clock) {
    this.data = data;
    this.plan = plan;
    this.cluster = cluster;
    this.settings = settings;
    this.clock = clock;
  }

  JobPlan plan() {
    return plan;
  }

  /** Narrows the scans of a plan that has not started, by the ranges of their partners' keys. */
  void narrowScans() {
    narrowScansExceptIn(Set.of());
  }

  /** Likewise, but these materialized subplans keep their very nodes. */
  void narrowScansExceptIn(Set<Integer> unchanged) {
    if (settings.planner() != PlannerMode.NAIVE) {
      JobPlan narrowed = JoinKeyRangePushdown.apply(plan, tables());
      SequencedMap<Integer, PhysicalPlan> materialized =
          new LinkedHashMap<>(narrowed.materialized());
      unchanged.forEach(id -> materialized.put(id, plan.materialized(id)));
      plan = new JobPlan(materialized, narrowed.root());
    }
  }

  /** Starts again with another plan for the same job, which counts as a change. */
  MidQueryReplanner restartedWith(JobPlan other) {
    PlanChecker.checkPinned(other, tables());
    var next = new MidQueryReplanner(other, data, cluster, settings, clock);
    next.changes = changes + 1;
    next.nanos = nanos;
    return next;
  }

  Set<Integer> finished() {
    return finished;
  }

  /** How many re-plans changed an algorithm, an exchange or its width. */
  int changes() {
    return changes;
  }

  Duration time() {
    return Duration.ofNanos(nanos);
  }

  /** Puts a launch's aligning exchanges into the plan, which must still pass the checker. */
  void adopt(FragmentDecision.Launch launch) {
    if (!ReadyFragmentFinder.isSame(launch.subtree(), launch.stage())) {
      plan = ReadyFragmentFinder.replace(plan, launch.subtree(), launch.stage());
      PlanChecker.checkPinned(plan, tables());
    }
  }

  /** Whether the checker would let {@link #adopt} take a launch that the job can do without. */
  boolean mayAdopt(FragmentDecision.Launch launch) {
    return PlanChecker.acceptsPinned(
        ReadyFragmentFinder.replace(plan, launch.subtree(), launch.stage()), tables());
  }

  /** Gives a window the finished stage that has summarized its rows. */
  void attach(StageExecution summary, PhysicalPlan window) {
    JobPlan reading =
        ReadyFragmentFinder.replace(plan, window, WindowSummaries.reading(window, summary));
    plan =
        ReadyFragmentFinder.materialize(
            reading, summary.plan(), summary.id(), summary.plan(), measured.keySet());
    finished.add(summary.id());
    measured.put(summary.id(), summary.output());
    PlanChecker.checkPinned(plan, tables());
  }

  /**
   * Adds a finished stage that only a later launch will read. Returns false if the checker would
   * then refuse the plan, since it keeps fewer facts of an output that has several readers.
   */
  boolean tryAdd(StageExecution side) {
    JobPlan larger =
        ReadyFragmentFinder.materialize(
            plan, side.plan(), side.id(), side.plan(), measured.keySet());
    if (!PlanChecker.acceptsPinned(larger, tables())) {
      return false;
    }
    plan = larger;
    finished.add(side.id());
    measured.put(side.id(), side.output());
    return true;
  }

  /** Takes finished subplans as they are described, with their sizes. */
  void supply(Map<Integer, PhysicalPlan> outputs, boolean replans) {
    SequencedMap<Integer, PhysicalPlan> materialized = new LinkedHashMap<>(plan.materialized());
    materialized.putAll(outputs);
    plan = new JobPlan(materialized, plan.root());
    finished.addAll(outputs.keySet());
    outputs.forEach((id, leaf) -> measured.put(id, leaf.estimate()));
    if (replans) {
      replan(Optional.empty());
    } else {
      PlanChecker.checkPinned(plan, tables());
    }
  }

  /** The id for a subtree's output: its own if it is a shared subplan, or else a new one. */
  int idFor(PhysicalPlan subtree, int offset) {
    return ReadyFragmentFinder.idOf(plan, subtree)
        .orElseGet(
            () ->
                plan.materialized().keySet().stream().max(Integer::compare).orElse(0) + 1 + offset);
  }

  /**
   * Replaces finished stages by their measured outputs, and plans the rest again. Once re-planning
   * has taken {@code enough} time in total, the job keeps the plan that it has. A very large job
   * keeps its plan from the start.
   *
   * @param running stages that cannot change either, and whose estimates stand in for measurements
   */
  void advance(List<StageExecution> stages, List<StageExecution> running, Duration enough) {
    stages.forEach(stage -> finished.add(stage.id()));
    for (StageExecution stage : Stream.concat(stages.stream(), running.stream()).toList()) {
      plan =
          ReadyFragmentFinder.materialize(
              plan, stage.plan(), stage.id(), stage.plan(), measured.keySet());
      measured.put(
          stage.id(), finished.contains(stage.id()) ? stage.output() : stage.plan().estimate());
    }
    boolean losesOrder =
        stages.stream()
            .map(StageExecution::plan)
            .anyMatch(stage -> !ReadyFragmentFinder.returnsItsSortKeys(stage));
    if (losesOrder || (time().compareTo(enough) < 0 && !isVeryLarge())) {
      replan(Optional.empty());
    }
  }

  /**
   * Plans the rest again under a decision. Each refused broadcast costs a new plan, and a large job
   * can have hundreds. So once re-planning has taken twice {@code enough}, or if the job is very
   * large, the next plan has no broadcasts at all.
   */
  void apply(FragmentDecision.Replan move, Duration enough) {
    if (move instanceof FragmentDecision.RefuseBroadcast
        && (time().compareTo(enough.multipliedBy(2)) >= 0 || isVeryLarge())) {
      settings = settings.withBroadcast(false);
    }
    switch (move) {
      case FragmentDecision.SetRangeBounds(Scheme scheme) -> bounds = Optional.of(scheme);
      case FragmentDecision.RefuseBroadcast(int materialized) -> unbroadcastable.add(materialized);
      case FragmentDecision.TreatAsUnreplicated(String table) -> ordinary.add(table);
      case FragmentDecision.SplitHotKeys _ -> {}
    }
    replan(
        move instanceof FragmentDecision.SplitHotKeys(HotKeySplit keys)
            ? Optional.of(keys)
            : Optional.empty());
  }

  private boolean isVeryLarge() {
    return plan.nodes().count() > MOST_OPERATORS_REPLANNED;
  }

  private void replan(Optional<HotKeySplit> hot) {
    long start = clock.nanos();
    Optimizer optimizer = new Optimizer(tables(), cluster, settings);
    RuntimeFeedback feedback = new RuntimeFeedback(measured, unbroadcastable, ordinary, bounds);
    JobPlan next =
        hot.isPresent()
            ? optimizer.replan(plan, feedback, hot.get())
            : optimizer.replan(plan, feedback);
    changes += outline(next).equals(outline(plan)) ? 0 : 1;
    plan = next;
    nanos += clock.nanos() - start;
  }

  private TableLookup tables() {
    return data.tables();
  }

  private static List<Object> outline(JobPlan plan) {
    return plan.nodes()
        .<Object>map(
            node ->
                switch (node.operator()) {
                  case Exchange(ExchangeKind.Repartition(Scheme scheme, List<ColumnOrLiteral> _))
                      when scheme.routing() instanceof Routing.Hash ->
                      scheme.partitions();
                  case Exchange(ExchangeKind movement) -> movement.getClass();
                  case PhysicalOperator other -> other.getClass();
                })
        .toList();
  }
}
