package io.stowage.coordinator.run;

import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalPlan;
import java.util.ArrayList;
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
final class Fragments {
  private Fragments() {}

  /**
   * A subtree whose inputs are all available.
   *
   * @param exchange the exchange that it feeds; empty for the root or a whole shared subplan
   */
  record Fragment(PhysicalPlan plan, Optional<Exchange> exchange) {}

  static List<Fragment> ready(JobPlan plan, Set<Integer> finished, Predicate<PhysicalPlan> isFed) {
    List<Fragment> ready = new ArrayList<>();
    unfinished(plan, finished)
        .forEach(
            top -> {
              if (waitsForNothing(top, finished, isFed, ready)) {
                ready.add(new Fragment(top, Optional.empty()));
              }
            });
    return ready;
  }

  /** The materialized outputs that the rest of the job reads. */
  static Set<Integer> stillRead(JobPlan plan, Set<Integer> finished) {
    return unfinished(plan, finished)
        .flatMap(top -> heldInputs(top).stream())
        .collect(Collectors.toSet());
  }

  private static Stream<PhysicalPlan> unfinished(JobPlan plan, Set<Integer> finished) {
    return Stream.concat(
        plan.held().entrySet().stream()
            .filter(held -> !finished.contains(held.getKey()))
            .map(Map.Entry::getValue),
        Stream.of(plan.root()));
  }

  private static boolean waitsForNothing(
      PhysicalPlan node,
      Set<Integer> finished,
      Predicate<PhysicalPlan> isFed,
      List<Fragment> ready) {
    if (node.operator() instanceof HeldScan scan) {
      return finished.contains(scan.held());
    }
    boolean free = true;
    for (PhysicalPlan input : node.inputs()) {
      free &= waitsForNothing(input, finished, isFed, ready);
    }
    if (free && node.operator() instanceof Exchange exchange && !isFed.test(node)) {
      ready.add(new Fragment(node.input(), Optional.of(exchange)));
      return false;
    }
    return free;
  }

  /** The materialized outputs that a subtree reads. */
  static Set<Integer> heldInputs(PhysicalPlan plan) {
    return plan.nodes()
        .flatMap(
            node ->
                node.operator() instanceof HeldScan scan ? Stream.of(scan.held()) : Stream.empty())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  static JobPlan replace(JobPlan plan, PhysicalPlan node, PhysicalPlan replacement) {
    SequencedMap<Integer, PhysicalPlan> held = new LinkedHashMap<>();
    plan.held().forEach((id, tree) -> held.put(id, tree.replacing(node, replacement)));
    return new JobPlan(held, plan.root().replacing(node, replacement));
  }

  /** The id under which a subtree is materialized, if it is a whole shared subplan. */
  static Optional<Integer> idOf(JobPlan plan, PhysicalPlan subtree) {
    return plan.held().entrySet().stream()
        .filter(held -> isSame(held.getValue(), subtree))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /**
   * The plan in which a subtree has become the materialized output {@code id}, computed by {@code
   * stage}.
   */
  static JobPlan hold(
      JobPlan plan, PhysicalPlan subtree, int id, PhysicalPlan stage, Set<Integer> finished) {
    PhysicalPlan scan =
        new PhysicalPlan(
            HeldScan.whole(id, subtree.columns()),
            List.of(),
            subtree.delivered(),
            subtree.estimate());
    JobPlan cut = replace(plan, subtree, scan);
    SequencedMap<Integer, PhysicalPlan> held = new LinkedHashMap<>(cut.held());
    held.keySet().retainAll(finished);
    held.put(id, stage);
    cut.held().forEach(held::putIfAbsent);
    return new JobPlan(held, cut.root());
  }

  /** Two branches of a plan may be equal and still be different work. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isSame(PhysicalPlan a, PhysicalPlan b) {
    return a == b;
  }
}
