package io.stowage.model.plan;

import java.util.Collections;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The logical plan of one job.
 *
 * @param shared subplans that are computed once, by the id under which a {@link MaterializedScan}
 *     reads them. Each reads only lower ids.
 * @param root a {@link ResultSink} or a {@link LogicalWrite}
 * @param sealed the ids of shared subplans whose readers must learn nothing of the rows that they
 *     leave out. No rewrite may inline one, or move a condition into it that could fail. The
 *     optimizer does neither to any shared subplan.
 */
public record LogicalQuery(
    SortedMap<Integer, LogicalPlan> shared, LogicalPlan root, Set<Integer> sealed) {
  public LogicalQuery {
    shared = Collections.unmodifiableSortedMap(new TreeMap<>(shared));
    sealed = Set.copyOf(sealed);
  }

  public LogicalQuery(SortedMap<Integer, LogicalPlan> shared, LogicalPlan root) {
    this(shared, root, Set.of());
  }

  public static LogicalQuery of(LogicalPlan root) {
    return new LogicalQuery(new TreeMap<>(), root);
  }

  /** Every node of the shared subplans and of the root. */
  public Stream<LogicalPlan> nodes() {
    return Stream.concat(shared.values().stream(), Stream.of(root)).flatMap(LogicalPlan::nodes);
  }
}
