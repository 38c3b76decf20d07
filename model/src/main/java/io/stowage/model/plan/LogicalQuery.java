package io.stowage.model.plan;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The logical plan of one job.
 *
 * @param shared subplans that are computed once, by the id under which a {@link MaterializedScan}
 *     reads them. Each reads only lower ids.
 * @param root a {@link ResultSink} or a {@link LogicalWrite}
 */
public record LogicalQuery(SortedMap<Integer, LogicalPlan> shared, LogicalPlan root) {
  public LogicalQuery {
    shared = Collections.unmodifiableSortedMap(new TreeMap<>(shared));
  }

  public static LogicalQuery of(LogicalPlan root) {
    return new LogicalQuery(new TreeMap<>(), root);
  }

  /** Every node of the shared subplans and of the root. */
  public Stream<LogicalPlan> nodes() {
    return Stream.concat(shared.values().stream(), Stream.of(root)).flatMap(LogicalPlan::nodes);
  }
}
