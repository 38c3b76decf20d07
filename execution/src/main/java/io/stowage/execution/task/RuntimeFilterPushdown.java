package io.stowage.execution.task;

import io.stowage.execution.filter.RuntimeJoinFilter;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.FilterPushability;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.property.Distribution;
import io.stowage.storage.read.PushdownPredicate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides where one task applies its run-time join filters. Each is pushed as far below its join as
 * is correct.
 */
final class RuntimeFilterPushdown {
  private final Map<Integer, List<RuntimeJoinFilter>> byNode = new HashMap<>();

  /**
   * Pushes down filters that apply to a node's output. The node's operators must not have been
   * built yet.
   */
  void place(NumberedPlanNode node, List<RuntimeJoinFilter> filters) {
    filters.forEach(filter -> pushDown(node, filter));
  }

  List<PushdownPredicate> scanFiltersOf(NumberedPlanNode scan) {
    return at(scan).stream().map(RuntimeJoinFilter::forScan).toList();
  }

  /**
   * Applies the mandatory filters that stopped at this node. A hint that did not reach a scan is
   * dropped, because the join does the same work anyway.
   */
  BatchOperator over(NumberedPlanNode node, BatchOperator rows) {
    BatchOperator filtered = rows;
    for (RuntimeJoinFilter filter : at(node)) {
      if (filter.isMandatory() && !(node.plan().operator() instanceof TableScan)) {
        filtered = filter.over(filtered);
      }
    }
    return filtered;
  }

  boolean hasMandatoryAt(NumberedPlanNode node) {
    return at(node).stream().anyMatch(RuntimeJoinFilter::isMandatory);
  }

  private void pushDown(NumberedPlanNode node, RuntimeJoinFilter filter) {
    PhysicalOperator operator = node.plan().operator();
    if (operator instanceof UnionAll union) {
      int position = union.columns().indexOf(filter.column());
      for (int i = 0; i < node.inputs().size(); i++) {
        pushDown(node.inputs().get(i), filter.on(union.sources().get(i).get(position)));
      }
      return;
    }
    if (operator instanceof PhysicalJoin joining) {
      carryAcross(joining.join(), node, filter);
    }
    for (int i = 0; i < node.inputs().size() && !(operator instanceof Exchange); i++) {
      NumberedPlanNode input = node.inputs().get(i);
      FilterPushability pushability = FilterPushability.through(operator, i, filter.column());
      if (pushability != FilterPushability.CLOSED
          && isOwn(input)
          && input.columns().contains(filter.column())) {
        pushDown(input, pushability == FilterPushability.GROUPS ? filter.mandatory() : filter);
        return;
      }
    }
    byNode.computeIfAbsent(node.number(), _ -> new ArrayList<>()).add(filter);
  }

  /** Where only matched rows are returned, a filter on one key holds for its partner too. */
  private void carryAcross(Join join, NumberedPlanNode node, RuntimeJoinFilter filter) {
    for (JoinSide side : JoinSide.values()) {
      NumberedPlanNode other = side.other().of(node.inputs());
      for (Join.Key key : join.keys()) {
        if (key.on(side).equals(filter.column())
            && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI)
            && isOwn(other)) {
          pushDown(other, filter.hintFor(key.on(side.other())));
        }
      }
    }
  }

  /** A replicated input is shared with other tasks, whose filters differ. */
  private static boolean isOwn(NumberedPlanNode input) {
    return !(input.plan().distribution() instanceof Distribution.Replicated);
  }

  private List<RuntimeJoinFilter> at(NumberedPlanNode node) {
    return byNode.getOrDefault(node.number(), List.of());
  }
}
