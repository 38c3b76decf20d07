package io.stowage.optimizer.rule;

import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.HeldScan;
import io.stowage.optimizer.memo.Group;
import java.util.Optional;
import java.util.Set;

/**
 * What the rules may do.
 *
 * @param reuse false for the naive plan, which moves every input of every operator, whole
 * @param unbroadcastable held outputs that were measured and found too large to broadcast
 * @param bounds the scheme that was chosen for the job's open one, once its rows were sampled
 */
public record Policy(
    boolean reuse, boolean broadcast, Set<Integer> unbroadcastable, Optional<Scheme> bounds) {

  /** The scheme itself, unless it is open and has had its bounds chosen. */
  Scheme closed(Scheme scheme) {
    return scheme.isOpen()
        ? bounds.filter(chosen -> chosen.routing().equals(scheme.routing())).orElse(scheme)
        : scheme;
  }

  boolean mayBroadcast(Group build) {
    return broadcast
        && !(build.operator() instanceof HeldScan scan && unbroadcastable.contains(scan.held()));
  }
}
