package io.stowage.sql.calcite;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.calcite.plan.RelOptRule;
import org.apache.calcite.plan.RelOptRuleCall;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;

/**
 * Applies a filter's plain conditions below those with subqueries. A subquery may need the distinct
 * values of its outer query, and in {@code FROM a, b WHERE a.k = b.k AND ...} those should come
 * from the join, not from the cross product.
 */
final class FilterFirst extends RelOptRule {
  @SuppressWarnings("deprecation") // Its successor needs a generated class to say the same.
  FilterFirst() {
    super(operand(LogicalFilter.class, any()), "FilterFirst");
  }

  @Override
  public void onMatch(RelOptRuleCall match) {
    LogicalFilter filter = match.rel(0);
    if (!(filter.getCondition() instanceof RexCall condition
        && condition.getOperator() instanceof Opaque
        && condition.getOperands().getFirst() instanceof RexCall and
        && and.getOperator().getName().equals("and"))) {
      return;
    }
    Map<Boolean, List<RexNode>> bySubquery =
        and.getOperands().stream()
            .collect(Collectors.groupingBy(c -> RexUtil.SubQueryFinder.find(c) != null));
    if (bySubquery.size() == 2) {
      Function<Boolean, RexNode> part =
          has ->
              condition.clone(
                  condition.getType(), List.of(and.clone(and.getType(), bySubquery.get(has))));
      RelNode plain = LogicalFilter.create(filter.getInput(), part.apply(false));
      match.transformTo(filter.copy(filter.getTraitSet(), plain, part.apply(true)));
    }
  }
}
