package io.stowage.sql.rewrite;

import io.stowage.model.plan.LogicalQuery;
import io.stowage.sql.rewrite.column.DropDuplicateKeys;
import io.stowage.sql.rewrite.column.DropUnusedColumns;
import io.stowage.sql.rewrite.column.ExtractFieldsAtScans;
import io.stowage.sql.rewrite.column.FlattenUnions;
import io.stowage.sql.rewrite.column.GroupByTimeDifference;
import io.stowage.sql.rewrite.column.MergeProjects;
import io.stowage.sql.rewrite.column.PropagateConstants;
import io.stowage.sql.rewrite.column.RemoveColumnAliases;
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.draft.DraftPlanBuilder;
import io.stowage.sql.rewrite.draft.FreshColumnIdAllocator;
import io.stowage.sql.rewrite.filter.InferTransitivePredicates;
import io.stowage.sql.rewrite.filter.LinkJoinsThroughOuterKey;
import io.stowage.sql.rewrite.filter.PropagateEmptyInputs;
import io.stowage.sql.rewrite.filter.PushDownFilters;
import io.stowage.sql.rewrite.filter.SimplifyExpressions;
import io.stowage.sql.rewrite.filter.SimplifyOuterJoins;
import io.stowage.sql.rewrite.join.CompareWithExtreme;
import io.stowage.sql.rewrite.join.ExtractJoinKeys;
import io.stowage.sql.rewrite.join.LinkCrossJoinsByOr;
import io.stowage.sql.rewrite.join.MoveProjectsOutOfJoinTrees;
import io.stowage.sql.rewrite.join.PushDownSemiJoins;
import io.stowage.sql.rewrite.order.MergeAndReorderWindows;
import io.stowage.sql.rewrite.order.MergeLimits;
import io.stowage.sql.rewrite.order.PushRankLimitIntoWindow;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Applies the rewrites that always pay, whatever the tables hold, such as pushing down filters and
 * dropping unused columns. The optimizer and the naive plan's byte bound both start from the
 * result, so no rule here looks at statistics or layouts. Each rule is one pass over the plan, and
 * the list of rules is run once.
 */
public final class PlanNormalizer {
  private PlanNormalizer() {}

  public static LogicalQuery normalize(LogicalQuery query) {
    return normalize(query, Optional.empty());
  }

  /**
   * {@code onFilteredView} lets {@link LeakproofConditions} into the views that hide rows, and is
   * run if one has entered. The work of the job then depends on hidden values.
   */
  public static LogicalQuery normalize(LogicalQuery query, Optional<Runnable> onFilteredView) {
    List<UnaryOperator<DraftPlan>> rules = rules(new FreshColumnIdAllocator(query));
    LogicalQuery normal =
        new SharedSubplanPushdown(query, draft -> applyAll(rules, draft), onFilteredView).rewrite();
    // A reader may have gone with an empty input. Each further round has fewer shared subplans.
    return new DraftPlanBuilder(normal).inlines() ? normalize(normal, onFilteredView) : normal;
  }

  /** Only drops the columns that nothing refers to, whatever the values of constants. */
  public static LogicalQuery withoutUnusedColumns(LogicalQuery query) {
    return new SharedSubplanPushdown(query, DropUnusedColumns::apply, Optional.empty()).rewrite();
  }

  private static List<UnaryOperator<DraftPlan>> rules(FreshColumnIdAllocator fresh) {
    return List.of(
        PropagateConstants::apply,
        everywhere(SimplifyExpressions::apply),
        RemoveColumnAliases::apply,
        DropUnusedColumns::apply,
        everywhere(MergeLimits::apply),
        SimplifyOuterJoins::apply,
        PushDownFilters::apply,
        LinkJoinsThroughOuterKey::apply,
        everywhere(LinkCrossJoinsByOr::apply),
        everywhere(new ExtractJoinKeys(fresh)::apply),
        InferTransitivePredicates::apply,
        PushDownFilters::apply,
        everywhere(PropagateEmptyInputs::apply),
        DropUnusedColumns::apply,
        everywhere(PushDownSemiJoins::apply),
        everywhere(new CompareWithExtreme(fresh)::apply),
        everywhere(node -> MergeProjects.apply(MoveProjectsOutOfJoinTrees.apply(node))),
        everywhere(DropDuplicateKeys::apply),
        everywhere(new GroupByTimeDifference(fresh)::apply),
        MergeAndReorderWindows::apply,
        everywhere(new FlattenUnions(fresh)::apply),
        root -> ExtractFieldsAtScans.apply(root, fresh),
        everywhere(MergeProjects::apply),
        RemoveColumnAliases::apply,
        DropUnusedColumns::apply,
        everywhere(node -> PushRankLimitIntoWindow.apply(DropDuplicateKeys.apply(node))));
  }

  private static UnaryOperator<DraftPlan> everywhere(UnaryOperator<DraftPlan> rule) {
    return root -> root.bottomUp(rule);
  }

  private static DraftPlan applyAll(List<UnaryOperator<DraftPlan>> rules, DraftPlan draft) {
    DraftPlan rewritten = draft;
    for (UnaryOperator<DraftPlan> rule : rules) {
      rewritten = rule.apply(rewritten);
    }
    return rewritten;
  }
}
