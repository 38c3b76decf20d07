package io.stowage.optimizer.check;

import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.Window;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import java.util.List;
import java.util.stream.Stream;

/**
 * Checks sorts and limits. A limit over replicated rows is rejected, because each replica could
 * break ties differently.
 */
final class SortAndLimitVerifier {
  private SortAndLimitVerifier() {}

  static VerifiedOperatorProperties sort(Sort sort, VerifiedOperatorProperties input) {
    input.requireSortable(sort.order());
    input.requireSortedBy(sort.order().subList(0, sort.presorted()));
    return input.delivering(input.distribution(), sort.order());
  }

  static VerifiedOperatorProperties top(TopN top, VerifiedOperatorProperties input) {
    input.requireSortable(top.order());
    return firstRows(input).delivering(input.distribution(), top.order());
  }

  static VerifiedOperatorProperties topPerGroup(
      TopNPerGroup top, VerifiedOperatorProperties input, DeliveredProperties claim) {
    input.requireReadable(top.keys());
    input.requireSortable(top.order());
    if (claim.order().isEmpty()) {
      return firstRows(input).delivering(input.distribution(), List.of());
    }
    PlanRejection.require(
        top.limit().isOneRow(), "it keeps an order only if it keeps one row of a group");
    List<SortKey> groups = input.orderWithin(top.keys());
    input.require(
        input.facts().determine(groups.stream().map(SortKey::column).toList(), top.keys()),
        () -> "rows sorted by its keys");
    return firstRows(input)
        .delivering(
            input.distribution(), Stream.concat(groups.stream(), top.order().stream()).toList());
  }

  static VerifiedOperatorProperties firstRows(VerifiedOperatorProperties input) {
    input.requireOneCopy();
    return input;
  }

  /**
   * Checks that an operator which drops rows early, below a limit or a window, uses the same keys
   * and order as that limit or window.
   */
  static void requireSameCut(
      PhysicalOperator operator, PhysicalPlan below, VerifiedOperatorProperties input) {
    if (!(operator instanceof Limit || operator instanceof Window)) {
      return;
    }
    boolean same =
        switch (below.operator()) {
          case TopN top when operator instanceof Limit limit ->
              input.implies(top.order(), List.of(), limit.order());
          case PartialLimit _ when operator instanceof Limit limit ->
              input.implies(below.input().delivered().order(), List.of(), limit.order());
          case TopNPerGroup top when operator instanceof Window window ->
              input.facts().determine(top.keys(), window.keys())
                  && input.implies(top.order(), top.keys(), window.order())
                  && input.implies(window.order(), top.keys(), top.order());
          case PhysicalOperator _ -> true;
        };
    PlanRejection.require(
        same, "rows below it were dropped by another order or other keys than its own");
    if (below.operator() instanceof Exchange
        || below.operator() instanceof Sort
        || NaiveShuffleMeteringPoints.shrinks(below.operator())) {
      requireSameCut(operator, below.input(), input);
    }
  }

  static VerifiedOperatorProperties limit(Limit limit, VerifiedOperatorProperties input) {
    input.require(input.isSingle(), () -> "all rows in one task");
    input.requireSortedBy(limit.order());
    VerifiedFacts facts = input.facts().copy();
    if (limit.count() <= 1) {
      facts.addKey(List.of());
    }
    return input.knowing(facts);
  }
}
