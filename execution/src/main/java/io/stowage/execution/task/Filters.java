package io.stowage.execution.task;

import io.stowage.execution.filter.KeyFilter;
import io.stowage.execution.operator.Operator;
import io.stowage.model.plan.Descent;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.Side;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.property.Distribution;
import io.stowage.storage.read.Sieve;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides where one task applies its run-time join filters. Each is pushed as far below its join as
 * is correct.
 */
final class Filters {
  private final Map<Integer, List<KeyFilter>> byNode = new HashMap<>();

  /**
   * Pushes down filters that apply to a node's output. The node's operators must not have been
   * built yet.
   */
  void place(Node node, List<KeyFilter> filters) {
    filters.forEach(filter -> sink(node, filter));
  }

  List<Sieve> sievesOf(Node scan) {
    return at(scan).stream().map(KeyFilter::sieve).toList();
  }

  /**
   * Applies the mandatory filters that stopped at this node. A hint that did not reach a scan is
   * dropped, because the join does the same work anyway.
   */
  Operator over(Node node, Operator rows) {
    Operator filtered = rows;
    for (KeyFilter filter : at(node)) {
      if (filter.isBinding() && !(node.plan().operator() instanceof TableScan)) {
        filtered = filter.over(filtered);
      }
    }
    return filtered;
  }

  private void sink(Node node, KeyFilter filter) {
    PhysicalOperator operator = node.plan().operator();
    if (operator instanceof UnionAll union) {
      int position = union.columns().indexOf(filter.column());
      for (int i = 0; i < node.inputs().size(); i++) {
        sink(node.inputs().get(i), filter.on(union.sources().get(i).get(position)));
      }
      return;
    }
    if (operator instanceof PhysicalJoin joining) {
      carryAcross(joining.join(), node, filter);
    }
    for (int i = 0; i < node.inputs().size() && !(operator instanceof Exchange); i++) {
      Node input = node.inputs().get(i);
      Descent descent = Descent.through(operator, i, filter.column());
      if (descent != Descent.CLOSED && isOwn(input) && input.columns().contains(filter.column())) {
        sink(input, descent == Descent.GROUPS ? filter.binding() : filter);
        return;
      }
    }
    byNode.computeIfAbsent(node.number(), _ -> new ArrayList<>()).add(filter);
  }

  /** Where only matched rows are returned, a filter on one key holds for its partner too. */
  private void carryAcross(Join join, Node node, KeyFilter filter) {
    for (Side side : Side.values()) {
      Node other = side.other().of(node.inputs());
      for (Join.Key key : join.keys()) {
        if (key.on(side).equals(filter.column())
            && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI)
            && isOwn(other)) {
          sink(other, filter.hintFor(key.on(side.other())));
        }
      }
    }
  }

  /** A replicated input is shared with other tasks, whose filters differ. */
  private static boolean isOwn(Node input) {
    return !(input.plan().distribution() instanceof Distribution.Replicated);
  }

  private List<KeyFilter> at(Node node) {
    return byNode.getOrDefault(node.number(), List.of());
  }
}
