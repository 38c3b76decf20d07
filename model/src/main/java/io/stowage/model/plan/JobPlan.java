package io.stowage.model.plan;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The physical plan of one job.
 *
 * @param materialized the materialized subplans by id. Their output stays on the workers that
 *     produced it until a {@link MaterializedScan} reads it. They are the shared subplans and, once
 *     the job runs, the inputs of its exchanges. Each reads only those that come before it.
 * @param root a {@link ResultSink} or a {@link TableWrite}
 */
public record JobPlan(SequencedMap<Integer, PhysicalPlan> materialized, PhysicalPlan root) {
  public JobPlan {
    materialized = Collections.unmodifiableSequencedMap(new LinkedHashMap<>(materialized));
  }

  public PhysicalPlan materialized(int id) {
    return Objects.requireNonNull(
        materialized.get(id), () -> "the plan has no materialized output " + id);
  }

  /**
   * The nodes whose rows a node reads, also in a materialized subplan. Follow them with a {@link
   * PlanWalk}.
   */
  public List<PhysicalPlan> sourcesOf(PhysicalPlan node) {
    return node.operator() instanceof MaterializedScan scan
        ? List.of(materialized(scan.outputId()))
        : node.inputs();
  }

  /** Every node of the materialized subplans and of the root. */
  public Stream<PhysicalPlan> nodes() {
    return Stream.concat(materialized.values().stream(), Stream.of(root))
        .flatMap(PhysicalPlan::nodes);
  }
}
