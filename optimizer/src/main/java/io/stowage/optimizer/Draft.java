package io.stowage.optimizer;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Query;
import io.stowage.optimizer.property.Required;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The logical form of a job, together with the decisions that earlier planning passes have fixed.
 *
 * @param held the logical plan of every materialized subplan, each after those that it reads
 * @param finished the physical plans that have already run, and so cannot change
 * @param wishes for each other materialized subplan, the properties that its readers prefer
 */
record Draft(
    SequencedMap<Integer, LogicalPlan> held,
    LogicalPlan root,
    Map<Integer, PhysicalPlan> finished,
    Map<Integer, Required> wishes) {

  static Draft of(Query query) {
    return new Draft(new LinkedHashMap<>(query.shared()), query.root(), Map.of(), Map.of());
  }

  static Draft of(JobPlan plan, Set<Integer> finished) {
    SequencedMap<Integer, LogicalPlan> held = new LinkedHashMap<>();
    plan.held().forEach((id, physical) -> held.put(id, Erasure.of(physical)));
    return new Draft(
        held,
        Erasure.of(plan.root()),
        finished.stream().collect(Collectors.toMap(id -> id, plan::held)),
        Map.of());
  }

  boolean hasUndecidedLayouts() {
    return held.size() > finished.size();
  }

  int firstFreeColumnId() {
    Stream<Column> logical =
        Stream.concat(held.values().stream(), Stream.of(root))
            .flatMap(LogicalPlan::nodes)
            .flatMap(node -> node.columns().stream());
    Stream<Column> states =
        finished.values().stream()
            .flatMap(PhysicalPlan::nodes)
            .flatMap(node -> node.columns().stream());
    return Stream.concat(logical, states).mapToInt(Column::id).max().orElse(0) + 1;
  }
}
