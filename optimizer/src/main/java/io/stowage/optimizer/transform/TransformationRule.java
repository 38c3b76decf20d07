package io.stowage.optimizer.transform;

import io.stowage.model.plan.LogicalPlan;
import java.util.List;

/**
 * Proposes other logical plans for the same rows. A rule need not know whether its proposal is
 * better, because the search costs both. It should only leave out those that are clearly not.
 *
 * <p>A proposal must be right for any contents of the tables. Estimates may decide what is
 * proposed, but nothing verifies them when the job begins. A proposal must also not raise an error
 * that the original would not, for example by dividing by zero in a row that a join would have
 * dropped.
 */
public interface TransformationRule {
  /**
   * The alternatives to a plan, or none if its top does not have the rule's shape. Each returns at
   * least the plan's columns, and those that nothing reads are dropped afterwards. An alternative
   * should reuse the nodes that it does not change, so that the memo plans them only once.
   *
   * @param plan a group of the memo, with its inner joins in their most promising order
   */
  List<LogicalPlan> apply(LogicalPlan plan, TransformationContext context);

  /**
   * Whether its proposals read a subplan more than once. No other rule is applied to them, since
   * the reads must stay alike.
   */
  default boolean rereads() {
    return false;
  }

  /** The name under which EXPLAIN reports the rule. */
  default String name() {
    return getClass().getSimpleName();
  }
}
