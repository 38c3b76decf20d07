package io.stowage.optimizer;

import io.stowage.model.expr.Column;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.optimizer.cost.ExchangeWidthPolicy;
import io.stowage.optimizer.property.RequiredProperties;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The logical form of a job, together with the decisions that earlier planning passes have fixed.
 *
 * @param materialized the logical plan of every materialized subplan, each after those that it
 *     reads
 * @param finished the physical plans that have already run, and so cannot change
 * @param preferredLayouts for each other materialized subplan, the properties that its readers
 *     prefer
 */
record DraftJobPlan(
    SequencedMap<Integer, LogicalPlan> materialized,
    LogicalPlan root,
    Map<Integer, PhysicalPlan> finished,
    Map<Integer, RequiredProperties> preferredLayouts) {

  static DraftJobPlan of(LogicalQuery query) {
    return new DraftJobPlan(new LinkedHashMap<>(query.shared()), query.root(), Map.of(), Map.of());
  }

  static DraftJobPlan of(JobPlan plan, Set<Integer> finished) {
    SequencedMap<Integer, LogicalPlan> materialized = new LinkedHashMap<>();
    plan.materialized()
        .forEach((id, physical) -> materialized.put(id, PhysicalToLogical.of(physical)));
    return new DraftJobPlan(
        materialized,
        PhysicalToLogical.of(plan.root()),
        finished.stream().collect(Collectors.toMap(id -> id, plan::materialized)),
        Map.of());
  }

  /** The slices of the table that the job writes, if it declares them. */
  Optional<Scheme> declaredSlices() {
    return root.operator() instanceof LogicalWrite write
            && write.partitioning().orElse(null) instanceof TablePartitioning.Partitioned declared
        ? Optional.of(declared.slices())
        : Optional.empty();
  }

  /** Exchanges may be narrower unless the job writes a table that could keep their partitions. */
  ExchangeWidthPolicy exchangeWidths(ExchangeWidthPolicy usual, int slices) {
    boolean passesPartitionsOn =
        root.operator() instanceof LogicalWrite write
            && write.partitioning().isEmpty()
            && !isGathered(root.input());
    return passesPartitionsOn ? usual : usual.inTransit(slices);
  }

  private static boolean isGathered(LogicalPlan plan) {
    return switch (plan.operator()) {
      case Limit _ -> true;
      case Aggregate aggregate -> aggregate.keys().isEmpty();
      case Project _, Filter _ -> isGathered(plan.input());
      case LogicalOperator _ -> false;
    };
  }

  /** Its subplans are numbered from 0, in their order. */
  LogicalQuery asQuery() {
    List<Integer> ids = List.copyOf(materialized.keySet());
    SortedMap<Integer, LogicalPlan> shared = new TreeMap<>();
    materialized.values().forEach(plan -> shared.put(shared.size(), renumbered(plan, ids)));
    return new LogicalQuery(shared, renumbered(root, ids));
  }

  private static LogicalPlan renumbered(LogicalPlan plan, List<Integer> ids) {
    return new LogicalPlan(
        plan.operator() instanceof MaterializedScan scan
            ? new MaterializedScan(ids.indexOf(scan.outputId()), scan.columns(), scan.positions())
            : plan.operator(),
        plan.inputs().stream().map(input -> renumbered(input, ids)).toList());
  }

  boolean hasUndecidedLayouts() {
    return materialized.size() > finished.size();
  }

  Stream<LogicalPlan> nodes() {
    return Stream.concat(materialized.values().stream(), Stream.of(root))
        .flatMap(LogicalPlan::nodes);
  }

  /** The same job, with each subplan that is a key of the map replaced by its value. */
  DraftJobPlan replacing(Map<LogicalPlan, LogicalPlan> replacements) {
    return withEachPlan(plan -> replace(plan, replacements));
  }

  DraftJobPlan withEachPlan(UnaryOperator<LogicalPlan> change) {
    SequencedMap<Integer, LogicalPlan> changed = new LinkedHashMap<>(materialized);
    changed.replaceAll((_, plan) -> change.apply(plan));
    return new DraftJobPlan(changed, change.apply(root), finished, preferredLayouts);
  }

  private static LogicalPlan replace(LogicalPlan plan, Map<LogicalPlan, LogicalPlan> replacements) {
    LogicalPlan replacement = replacements.get(plan);
    return replacement != null
        ? replacement
        : new LogicalPlan(
            plan.operator(),
            plan.inputs().stream().map(input -> replace(input, replacements)).toList());
  }

  int firstFreeColumnId() {
    Stream<Column> logical =
        nodes()
            .flatMap(
                node ->
                    Stream.concat(
                        node.columns().stream(),
                        node.operator() instanceof Join join
                            ? join.eitherKeys().stream()
                            : Stream.empty()));
    Stream<Column> states =
        finished.values().stream()
            .flatMap(PhysicalPlan::nodes)
            .flatMap(node -> node.columns().stream());
    return Stream.concat(logical, states).mapToInt(Column::id).max().orElse(0) + 1;
  }
}
