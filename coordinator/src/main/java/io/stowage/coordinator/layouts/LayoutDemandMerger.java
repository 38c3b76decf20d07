package io.stowage.coordinator.layouts;

import io.stowage.coordinator.workload.LayoutDemand;
import io.stowage.coordinator.workload.RecurrenceStatistics;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.optimizer.advice.LayoutProposal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Merges the demands on one table into a few layouts.
 *
 * <p>For example, one job groups {@code shipments} by (customer, postcode) and another by
 * (customer, depot), and both filter on the booking time. Two layouts would store the customer and
 * the time twice. One layout of all four fields, partitioned by customer alone, serves both jobs.
 * But a third job that also needs a wide text field is left out, unless its own exchanges justify
 * the extra bytes.
 */
public final class LayoutDemandMerger {
  /** A layout is designed for demands to go on, until they have moved this many times as much. */
  private static final int EXPECTED_GROWTH = 4;

  /** The work grows with the fourth power of the demands, so only the largest are considered. */
  private static final int MOST_DEMANDS = 24;

  /** Some of a demand's keys replace all of them only if they spread rows this finely. */
  private static final int FEWEST_VALUES_PER_SLICE = 16;

  private final Table table;
  private final int slices;

  /** A layout, and the demands that it serves. */
  public record Design(LayoutProposal layout, List<LayoutDemand> served) {
    /** All the exchanges that it would have removed. */
    public RecurrenceStatistics exchanges() {
      return served.stream()
          .map(LayoutDemand::exchanges)
          .reduce(RecurrenceStatistics::merge)
          .orElseThrow();
    }
  }

  public LayoutDemandMerger(Table table, int slices) {
    this.table = table;
    this.slices = slices;
  }

  /** Designs the layouts of each table, and of each join, for the demands on that one. */
  public static Stream<Design> designAll(
      Stream<LayoutDemand> demands, TableLookup tables, int slices) {
    return demands
        .collect(
            Collectors.groupingBy(
                demand -> demand.layout().sourceName(), TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(
            alike ->
                new LayoutDemandMerger(alike.getFirst().layout().source(tables), slices)
                    .design(alike).stream());
  }

  /** Layouts that together serve these demands, each demand once. */
  public List<Design> design(List<LayoutDemand> demands) {
    List<LayoutDemand> open =
        demands.stream()
            .sorted(Comparator.comparingLong(demand -> -demand.exchanges().bytes()))
            .limit(MOST_DEMANDS)
            .collect(Collectors.toCollection(ArrayList::new));
    List<Design> designs = new ArrayList<>();
    while (!open.isEmpty()) {
      Design best =
          keyChoices(open)
              .map(keys -> designOn(keys, open))
              .max(Comparator.comparingLong(this::expectedGain))
              .orElseThrow();
      designs.add(best);
      open.removeAll(best.served());
    }
    return designs;
  }

  /** The keys of the largest demand, and what they have in common with those of each other one. */
  private Stream<List<Integer>> keyChoices(List<LayoutDemand> demands) {
    LayoutProposal largest = demands.getFirst().layout();
    List<Integer> keys = largest.keys();
    return demands.stream()
        .map(other -> keys.stream().filter(other.layout().keys()::contains).toList())
        .distinct()
        .filter(common -> common.equals(keys) || (!largest.byRange() && spreadsEvenly(common)));
  }

  private boolean spreadsEvenly(List<Integer> keys) {
    return keys.stream()
        .mapToLong(key -> table.statistics().fields().get(key).distinct())
        .anyMatch(distinct -> distinct >= (long) FEWEST_VALUES_PER_SLICE * slices);
  }

  /** Starts from the largest demand, and adds the fields of each other one that is worth them. */
  private Design designOn(List<Integer> keys, List<LayoutDemand> demands) {
    LayoutProposal largest = demands.getFirst().layout();
    Design design = design(largest.fields(), keys, demands);
    for (LayoutDemand demand : demands) {
      List<Integer> fields =
          Stream.concat(design.layout().fields().stream(), demand.layout().fields().stream())
              .distinct()
              .sorted()
              .toList();
      Design wider = design(fields, keys, demands);
      design = expectedGain(wider) > expectedGain(design) ? wider : design;
    }
    return design;
  }

  private Design design(List<Integer> fields, List<Integer> keys, List<LayoutDemand> demands) {
    LayoutProposal largest = demands.getFirst().layout();
    LayoutProposal layout = largest.with(fields, keys);
    return new Design(
        layout, demands.stream().filter(demand -> layout.serves(demand.layout())).toList());
  }

  private long expectedGain(Design design) {
    return EXPECTED_GROWTH * design.exchanges().bytes()
        - SecondLayoutSizeEstimator.buildCost(table, design.layout().fields());
  }
}
