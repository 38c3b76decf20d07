package io.stowage.model.plan;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The logical plan of one job.
 *
 * @param shared subplans that are computed once, by the id under which a {@link HeldScan} reads
 *     them. Each reads only lower ids.
 * @param root a {@link Result} or a {@link Write}
 */
public record Query(SortedMap<Integer, LogicalPlan> shared, LogicalPlan root) {
  public Query {
    shared = Collections.unmodifiableSortedMap(new TreeMap<>(shared));
  }

  public static Query of(LogicalPlan root) {
    return new Query(new TreeMap<>(), root);
  }

  /** Every node of the shared subplans and of the root. */
  public Stream<LogicalPlan> nodes() {
    return Stream.concat(shared.values().stream(), Stream.of(root)).flatMap(LogicalPlan::nodes);
  }
}
