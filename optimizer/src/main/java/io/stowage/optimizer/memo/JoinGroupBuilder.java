package io.stowage.optimizer.memo;

import io.stowage.optimizer.cost.OperatorCosts;
import io.stowage.optimizer.estimate.OutputEstimate;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Creates the memo groups of one join graph, each when the search first needs it. */
final class JoinGroupBuilder {
  private final JoinGraph graph;
  private final JoinOrderEnumerator orders;
  private final Memo memo;
  private final Map<Long, MemoGroup> groups = new HashMap<>();

  JoinGroupBuilder(JoinGraph graph, Memo memo) {
    this.graph = graph;
    this.orders = new JoinOrderEnumerator(graph, memo.costs(), memo.storedJoinReads());
    this.memo = memo;
  }

  MemoGroup whole() {
    return group(graph.all());
  }

  private MemoGroup group(long set) {
    if (Long.bitCount(set) == 1) {
      return graph.relation(set);
    }
    MemoGroup group = groups.get(set);
    if (group == null) {
      Iterator<MemoExpression> expressions =
          orders.splits(set).stream()
              .map(split -> expression(split.left(), set ^ split.left()))
              .iterator();
      OutputEstimate estimate = orders.estimate(set);
      group =
          memo.group(
              expressions.next(),
              expressions,
              graph.columns(set),
              estimate,
              lowerBoundOfRelations(set) + OperatorCosts.copy(estimate));
      groups.put(set, group);
    }
    return group;
  }

  private MemoExpression expression(long left, long right) {
    return new MemoExpression(graph.join(left, right), List.of(group(left), group(right)));
  }

  private double lowerBoundOfRelations(long set) {
    double lowerBound = 0;
    for (long rest = set; rest != 0; rest &= rest - 1) {
      lowerBound += graph.relation(rest).lowerBound();
    }
    return lowerBound;
  }
}
