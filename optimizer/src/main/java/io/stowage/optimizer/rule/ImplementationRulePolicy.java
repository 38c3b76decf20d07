package io.stowage.optimizer.rule;

import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.optimizer.memo.MemoGroup;
import java.util.Optional;
import java.util.Set;

/**
 * What the implementation rules are allowed to do.
 *
 * @param reuse false for the naive plan, which moves the whole input of every operator
 * @param unbroadcastable materialized outputs that were measured and found too large to broadcast
 * @param bounds the scheme that replaces the job's open range scheme, once its rows have been
 *     sampled
 * @param inheritBounds whether a new table may record range bounds other than those
 */
public record ImplementationRulePolicy(
    boolean reuse,
    boolean broadcast,
    Set<Integer> unbroadcastable,
    Optional<Scheme> bounds,
    boolean inheritBounds) {

  /** The scheme itself, unless it is open and has had its bounds chosen. */
  Scheme closed(Scheme scheme) {
    return scheme.isOpen()
        ? bounds.filter(chosen -> chosen.routing().equals(scheme.routing())).orElse(scheme)
        : scheme;
  }

  /** Whether a table that declares no partitioning may be given this scheme. */
  boolean mayRecord(Scheme scheme) {
    return inheritBounds
        || scheme.routing() instanceof Routing.Hash
        || scheme.isOpen()
        || bounds.equals(Optional.of(scheme));
  }

  boolean mayBroadcast(MemoGroup build) {
    return broadcast
        && !(build.operator() instanceof MaterializedScan scan
            && unbroadcastable.contains(scan.outputId()));
  }
}
