package io.stowage.sql.rewrite.filter;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.sql.rewrite.draft.DraftPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds the equality between two tables that are linked only through the other input of a join above
 * them. The optimizer does the same among adjacent inner joins, as it orders them.
 *
 * <pre>
 * Semi join if l.shipment = s.id and c.shipment = s.id        the same
 *   Scan shipments s                                     =&gt;     Scan shipments s
 *   Join of legs l and scans c                                  Join if l.shipment = c.shipment
 * </pre>
 */
public final class LinkJoinsThroughOuterKey {
  private LinkJoinsThroughOuterKey() {}

  public static DraftPlan apply(DraftPlan root) {
    DraftPlan node = root;
    if (root.operator() instanceof Join join) {
      for (JoinSide side : JoinSide.values()) {
        boolean isReordered =
            root.isJoin(JoinKind.INNER) && root.input(side).isJoin(JoinKind.INNER);
        List<Expr> links =
            isReordered || join.kind().keepsUnmatched(side) ? List.of() : links(join, root, side);
        if (!links.isEmpty()) {
          node = node.withInput(side, PushDownFilters.apply(root.input(side).filtered(links)));
        }
      }
    }
    return node.mapInputs(LinkJoinsThroughOuterKey::apply);
  }

  private static List<Expr> links(Join join, DraftPlan node, JoinSide side) {
    DraftPlan input = node.input(side);
    Map<Expr, Expr> firstEqualTo = new HashMap<>();
    List<Expr> links = new ArrayList<>();
    for (Expr conjunct : join.residual().conjuncts()) {
      if (conjunct instanceof FunctionCall call && call.function() == ScalarFunction.EQUAL) {
        for (int position = 0; position < 2; position++) {
          Expr own = call.argument(position);
          Expr outer = call.argument(1 - position);
          if (input.visible().covers(own)
              && !input.visible().touches(outer)
              && !RuntimeErrorRisk.of(own).matters()) {
            Expr first = firstEqualTo.computeIfAbsent(outer, _ -> own);
            if (first.type().keyType().equals(own.type().keyType())
                && meetInInnerJoin(input, List.of(first, own))) {
              links.add(FunctionCall.predicate(ScalarFunction.EQUAL, first, own));
            }
          }
        }
      }
    }
    return links;
  }

  private static boolean meetInInnerJoin(DraftPlan node, List<Expr> values) {
    return node.inputs().stream()
        .filter(input -> values.stream().allMatch(input.visible()::covers))
        .findFirst()
        .map(input -> meetInInnerJoin(input, values))
        .orElseGet(() -> node.isJoin(JoinKind.INNER));
  }
}
