package io.stowage.optimizer.check;

import io.stowage.model.plan.Limit;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import java.util.List;

/**
 * Sorts and limits. Copies of replicated rows could break ties differently, so none is cut short.
 */
final class Ordering {
  private Ordering() {}

  static Rows sort(Sort sort, Rows input) {
    input.requireSortable(sort.order());
    input.requireSortedBy(sort.order().subList(0, sort.presorted()));
    return input.delivering(input.distribution(), sort.order());
  }

  static Rows top(TopN top, Rows input) {
    input.requireSortable(top.order());
    return firstRows(input).delivering(input.distribution(), top.order());
  }

  static Rows topPerGroup(TopNPerGroup top, Rows input) {
    input.requireReadable(top.keys());
    input.requireSortable(top.order());
    return firstRows(input).delivering(input.distribution(), List.of());
  }

  static Rows firstRows(Rows input) {
    input.requireOneCopy();
    return input;
  }

  static Rows limit(Limit limit, Rows input) {
    input.require(input.isSingle(), () -> "all rows in one task");
    input.requireSortedBy(limit.order());
    Facts facts = input.facts().copy();
    if (limit.count() <= 1) {
      facts.addKey(List.of());
    }
    return input.knowing(facts);
  }
}
