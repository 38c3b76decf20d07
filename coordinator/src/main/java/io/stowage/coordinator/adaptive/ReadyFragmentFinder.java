package io.stowage.coordinator.adaptive;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.coordinator.taskplanning.NaiveExchangePointFinder;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.PlannedExchange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the fragments of a plan that are ready to run, and replaces finished ones by scans of their
 * outputs.
 */
final class ReadyFragmentFinder {
  private ReadyFragmentFinder() {}

  /**
   * A subtree whose inputs are all available.
   *
   * @param exchange the repartitioning that it feeds, if any
   */
  record Fragment(PhysicalPlan plan, Optional<PlannedExchange> exchange) {}

  static List<Fragment> ready(
      JobPlan plan, Set<Integer> finished, Predicate<PhysicalPlan> isInputReady) {
    List<Fragment> ready = new ArrayList<>();
    unfinished(plan, Sets.union(finished, RecursionRounds.repeatedIn(plan)))
        .filter(top -> !(top.operator() instanceof RecursiveRows))
        .forEach(
            top -> {
              if (waitsForNothing(top, false, finished, isInputReady, ready)) {
                ready.add(new Fragment(top, Optional.empty()));
              }
            });
    return ready;
  }

  /** The materialized outputs that the rest of the job reads. */
  static Set<Integer> stillRead(JobPlan plan, Set<Integer> finished) {
    return unfinished(plan, finished)
        .flatMap(PhysicalPlan::nodes)
        .flatMap(node -> RecursiveRows.scansOf(node.operator()))
        .map(MaterializedScan::outputId)
        .collect(Collectors.toSet());
  }

  /** The materialized outputs that meet another table or output without an exchange. */
  static Set<Integer> joinedInPlace(JobPlan plan) {
    Set<Integer> outputs = new HashSet<>();
    Stream.concat(
            unfinished(plan, Set.of()),
            plan.nodes()
                .filter(node -> node.operator() instanceof Exchange)
                .map(PhysicalPlan::input))
        .map(top -> leavesInPlace(top).toList())
        .filter(
            leaves ->
                leaves.stream()
                        .map(
                            leaf ->
                                leaf.operator() instanceof MaterializedScan scan
                                    ? scan.outputId()
                                    : leaf.operator())
                        .distinct()
                        .count()
                    > 1)
        .forEach(leaves -> leaves.forEach(leaf -> outputs.addAll(materializedInputs(leaf))));
    return outputs;
  }

  private static Stream<PhysicalPlan> leavesInPlace(PhysicalPlan top) {
    Traverser<PhysicalPlan> stage =
        Traverser.forTree(
            node -> node.operator() instanceof Exchange ? List.<PhysicalPlan>of() : node.inputs());
    return Streams.stream(stage.depthFirstPreOrder(top))
        .filter(node -> node.inputs().isEmpty() && !NaiveExchangePointFinder.isReplicated(node));
  }

  /** The nodes that are in no finished or running stage. */
  static List<PhysicalPlan> notStarted(
      JobPlan plan, Set<Integer> finished, List<PhysicalPlan> running) {
    Set<PhysicalPlan> started = Sets.newIdentityHashSet();
    running.forEach(stage -> stage.nodes().forEach(started::add));
    return unfinished(plan, finished)
        .flatMap(PhysicalPlan::nodes)
        .filter(node -> !started.contains(node))
        .toList();
  }

  static Stream<PhysicalPlan> unfinished(JobPlan plan, Set<Integer> finished) {
    return Stream.concat(
        plan.materialized().entrySet().stream()
            .filter(materialized -> !finished.contains(materialized.getKey()))
            .map(Map.Entry::getValue),
        Stream.of(plan.root()));
  }

  private static boolean waitsForNothing(
      PhysicalPlan node,
      boolean isGrouped,
      Set<Integer> finished,
      Predicate<PhysicalPlan> isInputReady,
      List<Fragment> ready) {
    if (node.operator() instanceof MaterializedScan scan) {
      return finished.contains(scan.outputId());
    }
    boolean free = true;
    for (int i = 0; i < node.inputs().size(); i++) {
      boolean groups =
          node.operator() instanceof HashAggregate
              || (isGrouped && keepsBuckets(node.operator(), i));
      free &= waitsForNothing(node.inputs().get(i), groups, finished, isInputReady, ready);
    }
    if (free && node.operator() instanceof Exchange exchange && !isInputReady.test(node)) {
      ready.add(
          new Fragment(
              node.input(),
              exchange.movement() instanceof ExchangeKind.Repartition movement
                  ? Optional.of(new PlannedExchange(movement, isGrouped))
                  : Optional.empty()));
      return false;
    }
    if (free
        && WindowSummaries.lacksSummary(node)
        && !WindowSummaries.canBeReadAgain(node.input())) {
      ready.add(new Fragment(node.input(), Optional.empty()));
      return false;
    }
    return free;
  }

  /** Whether an operator can pass the rows of one of its inputs on bucket by bucket. */
  private static boolean keepsBuckets(PhysicalOperator operator, int input) {
    return operator instanceof Project
        || operator instanceof Filter
        || (operator instanceof HashJoin join && join.build().of(List.of(1, 0)) == input);
  }

  /** The materialized outputs that a subtree reads. */
  static Set<Integer> materializedInputs(PhysicalPlan plan) {
    return plan.nodes()
        .flatMap(
            node ->
                node.operator() instanceof MaterializedScan scan
                    ? Stream.of(scan.outputId())
                    : Stream.empty())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  static JobPlan replace(JobPlan plan, PhysicalPlan node, PhysicalPlan replacement) {
    SequencedMap<Integer, PhysicalPlan> materialized = new LinkedHashMap<>();
    plan.materialized()
        .forEach((id, tree) -> materialized.put(id, tree.replacing(node, replacement)));
    return new JobPlan(materialized, plan.root().replacing(node, replacement));
  }

  /** The id under which a subtree is materialized, if it is a whole shared subplan. */
  static Optional<Integer> idOf(JobPlan plan, PhysicalPlan subtree) {
    return plan.materialized().entrySet().stream()
        .filter(materialized -> isSame(materialized.getValue(), subtree))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** Whether a scan of this subtree's output would have every column that it is sorted by. */
  static boolean canBeMaterialized(PhysicalPlan subtree) {
    return !NaiveExchangePointFinder.isReplicated(subtree) && returnsItsSortKeys(subtree);
  }

  static boolean returnsItsSortKeys(PhysicalPlan subtree) {
    return subtree.delivered().order().stream()
        .allMatch(key -> subtree.columns().contains(key.column()));
  }

  /**
   * The plan in which a subtree has become the materialized output {@code id}, computed by {@code
   * stage}.
   */
  static JobPlan materialize(
      JobPlan plan, PhysicalPlan subtree, int id, PhysicalPlan stage, Set<Integer> finished) {
    PhysicalPlan scan =
        new PhysicalPlan(
            MaterializedScan.whole(id, subtree.columns()),
            List.of(),
            subtree.delivered(),
            subtree.estimate());
    JobPlan cut = replace(plan, subtree, scan);
    SequencedMap<Integer, PhysicalPlan> materialized = new LinkedHashMap<>(cut.materialized());
    materialized.keySet().retainAll(finished);
    materialized.put(id, stage);
    cut.materialized().forEach(materialized::putIfAbsent);
    return new JobPlan(materialized, cut.root());
  }

  /** An input that gives every task the whole output of a finished stage. */
  static PhysicalPlan broadcastOf(StageExecution stage) {
    PhysicalPlan scan =
        new PhysicalPlan(
            MaterializedScan.whole(stage.id(), stage.plan().columns()),
            List.of(),
            stage.plan().delivered(),
            stage.output());
    return new PhysicalPlan(
        new Exchange(new ExchangeKind.Broadcast()),
        List.of(scan),
        DeliveredProperties.unordered(Distribution.REPLICATED),
        stage.output());
  }

  /** Two branches of a plan may be equal and still be different work. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isSame(PhysicalPlan a, PhysicalPlan b) {
    return a == b;
  }
}
