package io.stowage.acceptance.fuzz.check;

import io.stowage.acceptance.fuzz.testbed.FuzzJobOutcome;
import io.stowage.coordinator.taskplanning.NaiveExchangePointFinder;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import io.stowage.optimizer.HotKeySplit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Detects which adaptations happened, and where, by comparing a job's first plan with the plan that
 * was executed.
 */
public final class PlanAdaptationDetector {
  private final FuzzJobOutcome outcome;
  private final JobPlan planned;
  private final JobPlan executed;

  /**
   * An adaptation that fired.
   *
   * @param belowSkippedExchange whether an operator above it was planned to leave its rows in place
   */
  public record ObservedAdaptation(PlanAdaptationKind adaptation, boolean belowSkippedExchange) {}

  /**
   * A position in the logical plan, which all physical plans of a job share. It is identified by
   * the leaves below it, and by the number of operators at or below it that the naive plan
   * exchanges for.
   */
  private record LogicalPlanPosition(Set<Object> leaves, long exchangingOperators) {
    boolean isBelow(LogicalPlanPosition other) {
      return other.leaves.containsAll(leaves) && other.exchangingOperators > exchangingOperators;
    }
  }

  private PlanAdaptationDetector(FuzzJobOutcome outcome) {
    this.outcome = outcome;
    this.planned = outcome.planned();
    this.executed = outcome.run().plan();
  }

  public static Set<ObservedAdaptation> of(FuzzJobOutcome outcome) {
    PlanAdaptationDetector detector = new PlanAdaptationDetector(outcome);
    List<LogicalPlanPosition> skipped = detector.skippedExchanges();
    Set<ObservedAdaptation> found = new HashSet<>();
    for (PlanAdaptationKind adaptation : PlanAdaptationKind.values()) {
      detector
          .positionsOf(adaptation)
          .forEach(
              position ->
                  found.add(
                      new ObservedAdaptation(
                          adaptation, skipped.stream().anyMatch(position::isBelow))));
    }
    return found;
  }

  private List<LogicalPlanPosition> skippedExchanges() {
    return planned
        .nodes()
        .filter(
            node ->
                NaiveShuffleMeteringPoints.hasNaiveTwin(node.operator())
                    && node.inputs().stream().noneMatch(NaiveExchangePointFinder::isReplicated))
        .flatMap(NaiveExchangePointFinder::of)
        .filter(input -> !(input.operator() instanceof Exchange))
        .map(input -> position(planned, input))
        .toList();
  }

  private Stream<LogicalPlanPosition> positionsOf(PlanAdaptationKind adaptation) {
    Predicate<PhysicalPlan> isBroadcast =
        node -> node.operator() instanceof Exchange(ExchangeKind.Broadcast _);
    Predicate<PhysicalPlan> isReplica =
        node -> node.operator() instanceof TableScan && NaiveExchangePointFinder.isReplicated(node);
    boolean split = executed.nodes().anyMatch(HotKeySplit::isHalf);
    return switch (adaptation) {
      case BROADCAST_REFUSED -> split ? Stream.empty() : onlyIn(planned, executed, isBroadcast);
      case BROADCAST_FOUND -> split ? Stream.empty() : onlyIn(executed, planned, isBroadcast);
      case ROWS_COUNTED ->
          stages(
              task ->
                  task.stage().plan().columns().isEmpty()
                      && task.stage().plan().inputs().stream()
                          .anyMatch(input -> input.operator() instanceof PartialLimit)
                      && !executed.materialized().containsKey(task.stage().id()));
      case WIDTH_CHANGED -> {
        Map<LogicalPlanPosition, Integer> before = widths(planned);
        yield widths(executed).entrySet().stream()
            .filter(
                after ->
                    !before.getOrDefault(after.getKey(), after.getValue()).equals(after.getValue()))
            .map(Map.Entry::getKey);
      }
      case HOT_KEYS_SPLIT -> positions(executed, HotKeySplit::isHalf);
      case BOUNDS_SAMPLED ->
          onlyIn(planned, executed, node -> scheme(node).filter(Scheme::isOpen).isPresent());
      case HOLDERS_ALIGNED ->
          positions(executed, node -> node.operator() instanceof Exchange(ExchangeKind.Align _));
      case REPLICA_MISSING -> onlyIn(planned, executed, isReplica);
      case SPILLED -> stages(task -> task.counters().spilledBytes() > 0);
    };
  }

  private Stream<LogicalPlanPosition> stages(Predicate<FuzzJobOutcome.CompletedTask> test) {
    return outcome.tasks().stream()
        .filter(test)
        .map(task -> position(executed, task.stage().plan()));
  }

  private static Map<LogicalPlanPosition, Integer> widths(JobPlan plan) {
    Map<LogicalPlanPosition, Integer> widths = new HashMap<>();
    plan.nodes()
        .forEach(
            node ->
                scheme(node)
                    .filter(scheme -> scheme.routing() instanceof Routing.Hash)
                    .ifPresent(scheme -> widths.put(position(plan, node), scheme.partitions())));
    return widths;
  }

  private static Optional<Scheme> scheme(PhysicalPlan node) {
    return node.operator() instanceof Exchange(ExchangeKind.Repartition movement)
        ? Optional.of(movement.scheme())
        : Optional.empty();
  }

  private static Stream<LogicalPlanPosition> onlyIn(
      JobPlan plan, JobPlan other, Predicate<PhysicalPlan> test) {
    List<LogicalPlanPosition> common = positions(other, test).toList();
    return positions(plan, test).filter(position -> !common.contains(position));
  }

  private static Stream<LogicalPlanPosition> positions(JobPlan plan, Predicate<PhysicalPlan> test) {
    return plan.nodes().filter(test).map(node -> position(plan, node));
  }

  private static LogicalPlanPosition position(JobPlan plan, PhysicalPlan node) {
    // The outputs of a recursion's rounds are not part of the job's plan.
    if (node.operator() instanceof MaterializedScan scan
        && plan.materialized().containsKey(scan.outputId())) {
      return position(plan, plan.materialized(scan.outputId()));
    }
    if (node.inputs().isEmpty()) {
      return new LogicalPlanPosition(
          Set.of(
              node.operator() instanceof TableScan table
                  ? List.of(table.scan().table(), table.scan().columns())
                  : node.operator()),
          0);
    }
    Set<Object> leaves = new HashSet<>();
    long exchangingOperators = NaiveShuffleMeteringPoints.hasNaiveTwin(node.operator()) ? 1 : 0;
    for (PhysicalPlan input : node.inputs()) {
      LogicalPlanPosition below = position(plan, input);
      leaves.addAll(below.leaves());
      exchangingOperators += below.exchangingOperators();
    }
    return new LogicalPlanPosition(leaves, exchangingOperators);
  }
}
