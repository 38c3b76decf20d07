package io.stowage.optimizer.memo;

import io.stowage.optimizer.cost.Work;
import io.stowage.optimizer.estimate.Estimate;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Creates the memo groups of one join graph, each when the search first needs it. */
final class JoinGroups {
  private final JoinGraph graph;
  private final JoinOrders orders;
  private final Memo memo;
  private final Map<Long, Group> groups = new HashMap<>();

  JoinGroups(JoinGraph graph, Memo memo) {
    this.graph = graph;
    this.orders = new JoinOrders(graph, memo.costs());
    this.memo = memo;
  }

  Group whole() {
    return group(graph.all());
  }

  private Group group(long set) {
    if (Long.bitCount(set) == 1) {
      return graph.relation(set);
    }
    Group group = groups.get(set);
    if (group == null) {
      Iterator<Expression> expressions =
          orders.splits(set).stream()
              .map(split -> expression(split.left(), set ^ split.left()))
              .iterator();
      Estimate estimate = orders.estimate(set);
      group =
          memo.group(
              expressions.next(),
              expressions,
              graph.columns(set),
              estimate,
              floorOfRelations(set) + Work.copy(estimate));
      groups.put(set, group);
    }
    return group;
  }

  private Expression expression(long left, long right) {
    return new Expression(graph.join(left, right), List.of(group(left), group(right)));
  }

  private double floorOfRelations(long set) {
    double floor = 0;
    for (long rest = set; rest != 0; rest &= rest - 1) {
      floor += graph.relation(rest).floor();
    }
    return floor;
  }
}
