package io.stowage.acceptance.fuzz.check;

import io.stowage.acceptance.fuzz.testbed.Outcome;
import io.stowage.coordinator.tiling.Inputs;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Movement;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.stage.Metering;
import io.stowage.optimizer.HotKeys;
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
public final class Departures {
  private final Outcome outcome;
  private final JobPlan planned;
  private final JobPlan executed;

  /**
   * An adaptation that fired.
   *
   * @param belowSkippedExchange whether an operator above it was planned to leave its rows in place
   */
  public record Departure(Adaptation adaptation, boolean belowSkippedExchange) {}

  /**
   * A position in the logical plan, which all physical plans of a job share. It is identified by
   * the leaves below it, and by the number of operators at or below it that the naive plan
   * exchanges for.
   */
  private record Site(Set<Object> leaves, long meetings) {
    boolean isBelow(Site other) {
      return other.leaves.containsAll(leaves) && other.meetings > meetings;
    }
  }

  private Departures(Outcome outcome) {
    this.outcome = outcome;
    this.planned = outcome.planned();
    this.executed = outcome.run().plan();
  }

  public static Set<Departure> of(Outcome outcome) {
    Departures departures = new Departures(outcome);
    List<Site> skipped = departures.skippedExchanges();
    Set<Departure> found = new HashSet<>();
    for (Adaptation adaptation : Adaptation.values()) {
      departures
          .sitesOf(adaptation)
          .forEach(
              site ->
                  found.add(new Departure(adaptation, skipped.stream().anyMatch(site::isBelow))));
    }
    return found;
  }

  private List<Site> skippedExchanges() {
    return planned
        .nodes()
        .filter(
            node ->
                Metering.hasNaiveTwin(node.operator())
                    && node.inputs().stream().noneMatch(Inputs::isReplicated))
        .flatMap(Inputs::of)
        .filter(input -> !(input.operator() instanceof Exchange))
        .map(input -> site(planned, input))
        .toList();
  }

  private Stream<Site> sitesOf(Adaptation adaptation) {
    Predicate<PhysicalPlan> isBroadcast =
        node -> node.operator() instanceof Exchange(Movement.Broadcast _);
    Predicate<PhysicalPlan> isReplica =
        node -> node.operator() instanceof TableScan && Inputs.isReplicated(node);
    boolean split = executed.nodes().anyMatch(HotKeys::isHalf);
    return switch (adaptation) {
      case BROADCAST_REFUSED -> split ? Stream.empty() : onlyIn(planned, executed, isBroadcast);
      case BROADCAST_FOUND -> split ? Stream.empty() : onlyIn(executed, planned, isBroadcast);
      case ROWS_COUNTED ->
          stages(
              work ->
                  work.stage().plan().operator() instanceof PartialLimit
                      && !executed.held().containsKey(work.stage().id()));
      case WIDTH_CHANGED -> {
        Map<Site, Integer> before = widths(planned);
        yield widths(executed).entrySet().stream()
            .filter(
                after ->
                    !before.getOrDefault(after.getKey(), after.getValue()).equals(after.getValue()))
            .map(Map.Entry::getKey);
      }
      case HOT_KEYS_SPLIT -> sites(executed, HotKeys::isHalf);
      case BOUNDS_SAMPLED ->
          onlyIn(planned, executed, node -> scheme(node).filter(Scheme::isOpen).isPresent());
      case HOLDERS_ALIGNED ->
          sites(executed, node -> node.operator() instanceof Exchange(Movement.Align _));
      case REPLICA_MISSING -> onlyIn(planned, executed, isReplica);
      case SPILLED -> stages(work -> work.counters().spilledBytes() > 0);
    };
  }

  private Stream<Site> stages(Predicate<Outcome.Work> test) {
    return outcome.work().stream().filter(test).map(work -> site(executed, work.stage().plan()));
  }

  private static Map<Site, Integer> widths(JobPlan plan) {
    Map<Site, Integer> widths = new HashMap<>();
    plan.nodes()
        .forEach(
            node ->
                scheme(node)
                    .filter(scheme -> scheme.routing() instanceof Routing.Hash)
                    .ifPresent(scheme -> widths.put(site(plan, node), scheme.partitions())));
    return widths;
  }

  private static Optional<Scheme> scheme(PhysicalPlan node) {
    return node.operator() instanceof Exchange(Movement.Repartition movement)
        ? Optional.of(movement.scheme())
        : Optional.empty();
  }

  private static Stream<Site> onlyIn(JobPlan plan, JobPlan other, Predicate<PhysicalPlan> test) {
    List<Site> common = sites(other, test).toList();
    return sites(plan, test).filter(site -> !common.contains(site));
  }

  private static Stream<Site> sites(JobPlan plan, Predicate<PhysicalPlan> test) {
    return plan.nodes().filter(test).map(node -> site(plan, node));
  }

  private static Site site(JobPlan plan, PhysicalPlan node) {
    if (node.operator() instanceof HeldScan scan) {
      return site(plan, plan.held(scan.held()));
    }
    if (node.inputs().isEmpty()) {
      return new Site(
          Set.of(
              node.operator() instanceof TableScan table
                  ? List.of(table.scan().table(), table.scan().columns())
                  : node.operator()),
          0);
    }
    Set<Object> leaves = new HashSet<>();
    long meetings = Metering.hasNaiveTwin(node.operator()) ? 1 : 0;
    for (PhysicalPlan input : node.inputs()) {
      Site below = site(plan, input);
      leaves.addAll(below.leaves());
      meetings += below.meetings();
    }
    return new Site(leaves, meetings);
  }
}
