package io.stowage.sql.rewrite.order;

import io.stowage.model.plan.Limit;
import io.stowage.model.plan.Project;
import io.stowage.sql.rewrite.draft.DraftPlan;
import java.util.Collections;
import java.util.Optional;

/**
 * Merges two Limits if the lower one's order serves both, and removes a Limit that has no effect.
 */
public final class MergeLimits {
  private MergeLimits() {}

  public static DraftPlan apply(DraftPlan node) {
    if (!(node.operator() instanceof Limit limit)) {
      return node;
    }
    boolean idle = limit.offset() == 0 && limit.count() == Limit.ALL;
    return idle ? node.input() : into(node.input(), limit).orElse(node);
  }

  private static Optional<DraftPlan> into(DraftPlan node, Limit upper) {
    if (node.operator() instanceof Project) {
      return into(node.input(), upper).map(node::withInput);
    }
    if (!(node.operator() instanceof Limit lower)
        || (!upper.order().isEmpty()
            && Collections.indexOfSubList(lower.order(), upper.order()) != 0)
        || upper.offset() > Limit.ALL - lower.offset()) {
      return Optional.empty();
    }
    long left =
        lower.count() == Limit.ALL ? Limit.ALL : Math.max(0, lower.count() - upper.offset());
    return Optional.of(
        node.with(
            new Limit(
                lower.order(), lower.offset() + upper.offset(), Math.min(left, upper.count()))));
  }
}
