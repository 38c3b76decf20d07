package io.stowage.model.plan;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The physical plan of one job.
 *
 * @param held the materialized subplans by id. Their output stays on the workers that produced it
 *     until a {@link HeldScan} reads it. They are the shared subplans and, once the job runs, the
 *     inputs of its exchanges. Each reads only those that come before it.
 * @param root a {@link Result} or a {@link TableWrite}
 */
public record JobPlan(SequencedMap<Integer, PhysicalPlan> held, PhysicalPlan root) {
  public JobPlan {
    held = Collections.unmodifiableSequencedMap(new LinkedHashMap<>(held));
  }

  public PhysicalPlan held(int id) {
    return Objects.requireNonNull(held.get(id), () -> "the plan has no materialized output " + id);
  }

  /** Every node of the materialized subplans and of the root. */
  public Stream<PhysicalPlan> nodes() {
    return Stream.concat(held.values().stream(), Stream.of(root)).flatMap(PhysicalPlan::nodes);
  }
}
