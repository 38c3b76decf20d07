package io.stowage.optimizer.rule;

import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.search.OptimizationGoal;
import java.util.Optional;
import java.util.Set;

/**
 * What the implementation rules are allowed to do.
 *
 * @param reuse false for the naive plan, which moves the whole input of every operator
 * @param unbroadcastable materialized outputs that were measured and found too large to broadcast
 * @param bounds the scheme that replaces the job's open range scheme, once its rows have been
 *     sampled
 * @param inheritBounds whether the range bounds of the tables that are read may divide other rows
 *     too
 * @param unpruned the tables whose partitions no filter may rule out, since their reader would
 *     learn their bounds from it. None of her filters reaches a table that she reads through a view
 *     that hides rows.
 * @param declared the slices that the job's write declares
 * @param writes whether the job writes a table, which keeps the bounds that are sampled for it
 * @param leavesRowsUnread whether the naive plan moves further rows, which may pay for a broadcast
 * @param spreadsWindows whether many tasks share every window that they can, however small, for
 *     tests
 */
public record ImplementationRulePolicy(
    boolean reuse,
    boolean broadcast,
    Set<Integer> unbroadcastable,
    Optional<Scheme> bounds,
    boolean inheritBounds,
    Set<String> unpruned,
    Optional<Scheme> declared,
    boolean writes,
    boolean leavesRowsUnread,
    boolean spreadsWindows) {

  /** The scheme itself, unless it is open and has had its bounds chosen. */
  Scheme closed(Scheme scheme) {
    return scheme.isOpen()
        ? bounds.filter(chosen -> chosen.routing().equals(scheme.routing())).orElse(scheme)
        : scheme;
  }

  /** Whether rows may be exchanged by this scheme, and a new table may record it. */
  boolean mayDivideBy(Scheme scheme) {
    return inheritBounds
        || scheme.routing() instanceof Routing.Hash
        || scheme.isOpen()
        || declared.equals(Optional.of(scheme))
        || bounds.equals(Optional.of(scheme));
  }

  /**
   * Whether the rows that an operator is asked for must be sampled after it has left some out. The
   * keys of those would otherwise become bounds of the new table, which all its readers may see.
   */
  boolean samplesOutputOf(OptimizationGoal goal) {
    return writes
        && goal.distribution() instanceof RequiredDistribution.Routed routed
        && routed.scheme().isOpen();
  }

  boolean mayBroadcast(MemoGroup build) {
    return broadcast
        && !(build.operator() instanceof MaterializedScan scan
            && unbroadcastable.contains(scan.outputId()));
  }
}
