package io.stowage.coordinator.adaptive;

import com.google.common.math.LongMath;
import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.taskplanning.NaiveExchangePointFinder;
import io.stowage.coordinator.taskplanning.TaskPlacement;
import io.stowage.coordinator.taskplanning.TaskPlanner;
import io.stowage.coordinator.taskplanning.TaskPlanningResult;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.PlanWalk;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Finds what a plan that has not started is sure to move less than its naive plan. Only subtrees
 * count that can run just as they are planned, whatever their sizes turn out to be. Such a subtree
 * saves the inputs that it leaves in place, less the most that its broadcasts can move.
 *
 * <pre>
 *   HashJoin                       saves 100 MB - 8 workers * 2 MB
 *     Scan scans                   100 MB, which stay in place
 *     Broadcast
 *       Scan depots where open     at most 2 MB, if all are open
 * </pre>
 */
final class SureSavings {
  private final List<PhysicalPlan> trees;
  private final AttemptDataTracker data;
  private final TaskPlacement placement;
  private final UpperBoundDerivation upperBounds;
  private final PlanWalk<PhysicalPlan, Optional<Saving>> savings = PlanWalk.byNode();

  /** One subtree's saving. */
  record Saving(PhysicalPlan subtree, List<PhysicalPlan> inPlace, long broadcastBytes) {
    long bytes(ToLongFunction<PhysicalPlan> sizes) {
      return inPlace.stream().mapToLong(sizes).reduce(-broadcastBytes, LongMath::saturatedAdd);
    }
  }

  /** {@code trees} are those of the plan that run exactly once. */
  SureSavings(
      JobPlan plan, List<PhysicalPlan> trees, AttemptDataTracker data, TaskPlacement placement) {
    this.trees = trees;
    this.data = data;
    this.placement = placement;
    this.upperBounds = new UpperBoundDerivation(plan, Set.of(), Map.of(), data);
  }

  /** The separate subtrees that save most together, if their inputs have these sizes. */
  List<Saving> best(ToLongFunction<PhysicalPlan> sizes) {
    return best(trees, sizes);
  }

  static long total(List<Saving> parts, ToLongFunction<PhysicalPlan> sizes) {
    return parts.stream().mapToLong(part -> part.bytes(sizes)).reduce(0, LongMath::saturatedAdd);
  }

  private List<Saving> best(List<PhysicalPlan> nodes, ToLongFunction<PhysicalPlan> sizes) {
    List<Saving> chosen = new ArrayList<>();
    for (PhysicalPlan node : nodes) {
      List<Saving> below = best(node.inputs(), sizes);
      Optional.of(node)
          .filter(top -> isTwin(top) && ReadyFragmentFinder.canBeMaterialized(top))
          .flatMap(this::savingOf)
          .filter(whole -> whole.bytes(sizes) > total(below, sizes))
          .ifPresentOrElse(chosen::add, () -> chosen.addAll(below));
    }
    return chosen;
  }

  /** Empty if the subtree may have to be planned again. */
  private Optional<Saving> savingOf(PhysicalPlan node) {
    return savings.visit(node, () -> findSaving(node));
  }

  private Optional<Saving> findSaving(PhysicalPlan node) {
    List<Saving> below = node.inputs().stream().flatMap(input -> savingOf(input).stream()).toList();
    if (below.size() < node.inputs().size() || !runsAsPlanned(node)) {
      return Optional.empty();
    }
    List<PhysicalPlan> inPlace = new ArrayList<>();
    below.forEach(input -> inPlace.addAll(input.inPlace()));
    long broadcastBytes = below.stream().mapToLong(Saving::broadcastBytes).sum();
    if (isTwin(node)) {
      for (PhysicalPlan input : NaiveExchangePointFinder.of(node).toList()) {
        if (NaiveExchangePointFinder.movesNothing(input)) {
          inPlace.add(input);
        } else if (input.operator() instanceof Exchange(ExchangeKind.Broadcast _)) {
          broadcastBytes += (long) Math.ceil(upperBounds.of(input).bytes()) * mostReceivers(node);
        }
      }
    }
    return Optional.of(new Saving(node, inPlace, broadcastBytes));
  }

  /** Each branch of a union may have tasks of its own, which fetch a broadcast again. */
  private long mostReceivers(PhysicalPlan join) {
    return data.topology().workers().size()
        * (1
            + join.nodes()
                .filter(node -> node.operator() instanceof UnionAll)
                .mapToLong(union -> union.inputs().size() - 1L)
                .sum());
  }

  private boolean runsAsPlanned(PhysicalPlan node) {
    return switch (node.operator()) {
      case MaterializedScan _, SpreadWindow _, RecursiveRows _, ResultSink _, TableWrite _ -> false;
      case Exchange(ExchangeKind.Repartition movement) -> !movement.scheme().isOpen();
      case Exchange(ExchangeKind.Broadcast _) ->
          upperBounds.of(node).bytes()
              <= (double) data.topology().cluster(1, data.group()).workerMemory();
      case TableScan table when NaiveExchangePointFinder.isReplicated(node) ->
          data.manifestOf(table.scan()).files().stream()
              .allMatch(
                  file ->
                      data.usableWorkers().stream().allMatch(worker -> data.holds(worker, file)));
      case PhysicalOperator _ -> !isTwin(node) || findsItsFiles(node);
    };
  }

  /** Whether each task of an operator has a worker that holds all the files that it reads. */
  private boolean findsItsFiles(PhysicalPlan twin) {
    if (NaiveExchangePointFinder.isReplicated(twin)
        || NaiveExchangePointFinder.joinsReplicatedInput(twin)) {
      return true;
    }
    if (NaiveExchangePointFinder.movesNothing(twin)) {
      return hasTasks(twin);
    }
    List<PhysicalPlan> local = partsThatReadFiles(twin).toList();
    return local.isEmpty() || (local.size() == 1 && hasTasks(byWholePartitions(local.getFirst())));
  }

  private static Stream<PhysicalPlan> partsThatReadFiles(PhysicalPlan node) {
    if (node.operator() instanceof Exchange || NaiveExchangePointFinder.isReplicated(node)) {
      return Stream.empty();
    }
    return NaiveExchangePointFinder.movesNothing(node)
        ? Stream.of(node)
        : node.inputs().stream().flatMap(SureSavings::partsThatReadFiles);
  }

  /** Stands in for an operator whose tasks cannot be planned until its other inputs have run. */
  private static PhysicalPlan byWholePartitions(PhysicalPlan input) {
    return new PhysicalPlan(
        new Limit(List.of(), 0, Limit.ALL), List.of(input), input.delivered(), input.estimate());
  }

  private boolean hasTasks(PhysicalPlan stage) {
    return TaskPlanner.plan(stage, data, placement, Long.MAX_VALUE)
        instanceof TaskPlanningResult.Planned;
  }

  private static boolean isTwin(PhysicalPlan node) {
    return NaiveShuffleMeteringPoints.hasNaiveTwin(node.operator());
  }
}
