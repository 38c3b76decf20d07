package io.stowage.sql.rewrite;

import io.stowage.model.plan.Query;
import io.stowage.sql.rewrite.column.DropDuplicateKeys;
import io.stowage.sql.rewrite.column.DropUnusedColumns;
import io.stowage.sql.rewrite.column.FlattenUnions;
import io.stowage.sql.rewrite.column.MergeProjects;
import io.stowage.sql.rewrite.column.PropagateConstants;
import io.stowage.sql.rewrite.column.RemoveRenames;
import io.stowage.sql.rewrite.draft.Drafting;
import io.stowage.sql.rewrite.draft.FreshColumns;
import io.stowage.sql.rewrite.draft.Node;
import io.stowage.sql.rewrite.filter.CarryComparisons;
import io.stowage.sql.rewrite.filter.PropagateEmptyInputs;
import io.stowage.sql.rewrite.filter.PushFilters;
import io.stowage.sql.rewrite.filter.SimplifyExpressions;
import io.stowage.sql.rewrite.filter.StrengthenOuterJoins;
import io.stowage.sql.rewrite.join.ClearJoinTrees;
import io.stowage.sql.rewrite.join.FindJoinKeys;
import io.stowage.sql.rewrite.join.PushSemiJoins;
import io.stowage.sql.rewrite.order.ArrangeWindows;
import io.stowage.sql.rewrite.order.LimitRanks;
import io.stowage.sql.rewrite.order.MergeLimits;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Applies the rewrites that always pay, whatever the tables hold, such as pushing down filters and
 * dropping unused columns. The optimizer and the naive plan's byte bound both start from the
 * result, so no rule here looks at statistics or layouts. Each rule is one pass over the plan, and
 * the list of rules is run once.
 */
public final class Normalizer {
  private Normalizer() {}

  public static Query normalize(Query query) {
    List<UnaryOperator<Node>> rules = rules(new FreshColumns(query));
    Query normal = new SharedPlans(query, draft -> applyAll(rules, draft)).rewrite();
    // A reader may have gone with an empty input. Each further round has fewer shared subplans.
    return new Drafting(normal).inlines() ? normalize(normal) : normal;
  }

  private static List<UnaryOperator<Node>> rules(FreshColumns fresh) {
    return List.of(
        PropagateConstants::apply,
        everywhere(SimplifyExpressions::apply),
        RemoveRenames::apply,
        DropUnusedColumns::apply,
        everywhere(MergeLimits::apply),
        StrengthenOuterJoins::apply,
        PushFilters::apply,
        everywhere(new FindJoinKeys(fresh)::apply),
        CarryComparisons::apply,
        PushFilters::apply,
        everywhere(PropagateEmptyInputs::apply),
        DropUnusedColumns::apply,
        everywhere(PushSemiJoins::apply),
        everywhere(node -> MergeProjects.apply(ClearJoinTrees.apply(node))),
        everywhere(DropDuplicateKeys::apply),
        ArrangeWindows::apply,
        everywhere(new FlattenUnions(fresh)::apply),
        everywhere(MergeProjects::apply),
        RemoveRenames::apply,
        DropUnusedColumns::apply,
        everywhere(node -> LimitRanks.apply(DropDuplicateKeys.apply(node))));
  }

  private static UnaryOperator<Node> everywhere(UnaryOperator<Node> rule) {
    return root -> root.bottomUp(rule);
  }

  private static Node applyAll(List<UnaryOperator<Node>> rules, Node draft) {
    Node rewritten = draft;
    for (UnaryOperator<Node> rule : rules) {
      rewritten = rule.apply(rewritten);
    }
    return rewritten;
  }
}
