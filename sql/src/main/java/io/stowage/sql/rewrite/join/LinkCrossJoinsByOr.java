package io.stowage.sql.rewrite.join;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinBounds;
import io.stowage.model.plan.JoinKind;
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.filter.PushDownFilters;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives each of several ORs that can fail a join of its own to search in, where nothing else links
 * their tables. Above all the joins, only the last of those could search.
 *
 * <pre>
 * Filter a.code::int IN (b.x, b.y) AND a.code::int IN (c.x, c.y)     Filter the second
 *   Join of a, b and c                                          =&gt;     Join of c and
 *                                                                        Filter the first
 *                                                                          Join of a and b
 * </pre>
 *
 * <p>Only a filter's first condition moves, and only past joins that have no condition. So it sees
 * the same pairs as before, unless another table is empty.
 */
public final class LinkCrossJoinsByOr {
  private static final int FEWEST_PARTS = 3;

  private LinkCrossJoinsByOr() {}

  public static DraftPlan apply(DraftPlan node) {
    if (!(node.operator() instanceof Filter filter)) {
      return node;
    }
    List<Expr> conjuncts = filter.condition().conjuncts();
    if (conjuncts.stream().filter(LinkCrossJoinsByOr::isOrThatCanFail).count() < 2) {
      return node;
    }
    Expr first = conjuncts.getFirst();
    List<DraftPlan> parts = unlinkedParts(node.input());
    List<DraftPlan> read = readBy(first, parts);
    if (!isOrThatCanFail(first)
        || parts.size() < FEWEST_PARTS
        || read.size() != 2
        || JoinBounds.of(first, read.getFirst().visible()::contains)
            .filter(JoinBounds::areTwoSided)
            .isEmpty()) {
      return node;
    }
    link(parts, first);
    return apply(
        PushDownFilters.apply(crossed(parts)).filtered(conjuncts.subList(1, conjuncts.size())));
  }

  private static boolean isOrThatCanFail(Expr conjunct) {
    return conjunct.disjuncts().size() > 1
        && RuntimeErrorRisk.of(conjunct) == RuntimeErrorRisk.ERROR;
  }

  /** Plans whose cross join has the rows of this one. */
  private static List<DraftPlan> unlinkedParts(DraftPlan node) {
    List<DraftPlan> parts = new ArrayList<>();
    if (node.operator() instanceof Join join
        && join.kind() == JoinKind.INNER
        && join.keys().isEmpty()
        && join.residual().conjuncts().stream().allMatch(node.visible()::touches)) {
      node.inputs().forEach(input -> parts.addAll(unlinkedParts(input)));
      join.residual().conjuncts().forEach(conjunct -> link(parts, conjunct));
    } else {
      parts.add(node);
    }
    return parts;
  }

  /** Replaces the parts that a condition reads by their join on it. */
  private static void link(List<DraftPlan> parts, Expr condition) {
    List<DraftPlan> read = readBy(condition, parts);
    parts.removeIf(part -> part.visible().touches(condition));
    parts.addFirst(crossed(read).filtered(List.of(condition)));
  }

  private static List<DraftPlan> readBy(Expr condition, List<DraftPlan> parts) {
    return parts.stream().filter(part -> part.visible().touches(condition)).toList();
  }

  private static DraftPlan crossed(List<DraftPlan> parts) {
    return parts.stream()
        .reduce((a, b) -> DraftPlan.join(JoinKind.INNER, List.of(), Literal.TRUE, List.of(a, b)))
        .orElseThrow();
  }
}
