package io.stowage.coordinator.run;

import io.stowage.coordinator.dispatch.Holdings;
import io.stowage.coordinator.dispatch.Pacer;
import io.stowage.coordinator.dispatch.StageRun;
import io.stowage.model.expr.Operand;
import io.stowage.model.layout.Cluster;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Movement;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.Tables;
import io.stowage.model.type.Measure;
import io.stowage.optimizer.HotKeys;
import io.stowage.optimizer.Optimizer;
import io.stowage.optimizer.Planner;
import io.stowage.optimizer.Progress;
import io.stowage.optimizer.Settings;
import io.stowage.optimizer.check.PlanChecker;
import io.stowage.optimizer.prune.KeyRanges;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Holds the current plan of a running job, and plans its remainder again from what has been
 * measured and decided so far.
 */
final class Replanner {
  /** Re-planning more operators than this would take about all the time that is allowed. */
  private static final int MOST_OPERATORS_REPLANNED = 1000;

  private final Holdings holdings;
  private final Cluster cluster;
  private final Pacer pacer;
  private final Map<Integer, Measure> measured = new HashMap<>();
  private final Set<Integer> unbroadcastable = new HashSet<>();
  private final Set<String> ordinary = new HashSet<>();
  private Optional<Scheme> bounds = Optional.empty();
  private Settings settings;
  private JobPlan plan;
  private int changes;
  private long nanos;

  Replanner(JobPlan plan, Holdings holdings, Cluster cluster, Settings settings, Pacer pacer) {
    this.holdings = holdings;
    this.plan = settings.planner() == Planner.NAIVE ? plan : KeyRanges.apply(plan, tables());
    this.cluster = cluster;
    this.settings = settings;
    this.pacer = pacer;
  }

  JobPlan plan() {
    return plan;
  }

  Set<Integer> finished() {
    return measured.keySet();
  }

  /** How many re-plans changed an algorithm, an exchange or its width. */
  int changes() {
    return changes;
  }

  Duration time() {
    return Duration.ofNanos(nanos);
  }

  /** Puts a launch's aligning exchanges into the plan, which must still pass the checker. */
  void adopt(Move.Launch launch) {
    if (!Fragments.isSame(launch.subtree(), launch.stage())) {
      plan = Fragments.replace(plan, launch.subtree(), launch.stage());
      PlanChecker.checkPinned(plan, tables());
    }
  }

  /** The id for a subtree's output: its own if it is a shared subplan, or else a new one. */
  int idFor(PhysicalPlan subtree, int offset) {
    return Fragments.idOf(plan, subtree)
        .orElseGet(
            () -> plan.held().keySet().stream().max(Integer::compare).orElse(0) + 1 + offset);
  }

  /**
   * Replaces finished stages by their measured outputs, and plans the rest again. Once re-planning
   * has taken {@code enough} time in total, the job keeps the plan that it has. A very large job
   * keeps its plan from the start.
   */
  void advance(List<StageRun> stages, Duration enough) {
    for (StageRun stage : stages) {
      plan = Fragments.hold(plan, stage.plan(), stage.id(), stage.plan(), finished());
      measured.put(stage.id(), stage.output());
    }
    if (time().compareTo(enough) < 0 && !isVeryLarge()) {
      replan(Optional.empty());
    }
  }

  /**
   * Plans the rest again under a decision. Each refused broadcast costs a new plan, and a large job
   * can have hundreds. So once re-planning has taken twice {@code enough}, or if the job is very
   * large, the next plan has no broadcasts at all.
   */
  void heed(Move.Replan move, Duration enough) {
    if (move instanceof Move.RefuseBroadcast
        && (time().compareTo(enough.multipliedBy(2)) >= 0 || isVeryLarge())) {
      settings = settings.withBroadcast(false);
    }
    switch (move) {
      case Move.CloseBounds(Scheme scheme) -> bounds = Optional.of(scheme);
      case Move.RefuseBroadcast(int held) -> unbroadcastable.add(held);
      case Move.TreatAsOrdinary(String table) -> ordinary.add(table);
      case Move.Split _ -> {}
    }
    replan(move instanceof Move.Split(HotKeys keys) ? Optional.of(keys) : Optional.empty());
  }

  private boolean isVeryLarge() {
    return plan.nodes().count() > MOST_OPERATORS_REPLANNED;
  }

  private void replan(Optional<HotKeys> hot) {
    long start = pacer.nanos();
    Optimizer optimizer = new Optimizer(tables(), cluster, settings);
    Progress progress = new Progress(measured, unbroadcastable, ordinary, bounds);
    JobPlan next =
        hot.isPresent()
            ? optimizer.replan(plan, progress, hot.get())
            : optimizer.replan(plan, progress);
    changes += outline(next).equals(outline(plan)) ? 0 : 1;
    plan = next;
    nanos += pacer.nanos() - start;
  }

  private Tables tables() {
    return Tables.of(holdings.manifests().stream().map(Manifest::table).toList());
  }

  private static List<Object> outline(JobPlan plan) {
    return plan.nodes()
        .<Object>map(
            node ->
                switch (node.operator()) {
                  case Exchange(Movement.Repartition(Scheme scheme, List<Operand> _))
                      when scheme.routing() instanceof Routing.Hash ->
                      scheme.partitions();
                  case Exchange(Movement movement) -> movement.getClass();
                  case PhysicalOperator other -> other.getClass();
                })
        .toList();
  }
}
