package io.stowage.optimizer.transform.rules;

import io.stowage.optimizer.transform.TransformationRule;
import java.util.List;

/** The list of all transformation rules. */
public final class TransformationRules {
  /**
   * What a rule builds is offered only to the rules after it. So a rule that rebuilds the joins
   * below an operator comes before the rules for joins.
   */
  public static final List<TransformationRule> ALL =
      List.of(
          new MergeTotalsOfOneTable(),
          new AggregateBelowExpand(),
          new AggregateBelowJoin(),
          new ComputeBeforeExchange(),
          new PullUpOuterOrSemiJoin(),
          new PushDownOuterOrSemiJoin(),
          new DeduplicateSemiJoinInput(),
          new ReduceBySemiJoin(),
          new SplitGroupingSets(),
          new SetOperationAsJoin(),
          new SplitJoinOnOr(),
          new SpreadKeylessJoin());

  private TransformationRules() {}
}
