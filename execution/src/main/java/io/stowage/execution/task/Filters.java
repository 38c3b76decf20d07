package io.stowage.execution.task;

import io.stowage.execution.filter.KeyFilter;
import io.stowage.execution.operator.Operator;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Result;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.Side;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.property.Distribution;
import io.stowage.storage.read.Sieve;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Where one task applies its run-time filters: each as far below its join as is right. */
final class Filters {
  private final Map<Integer, List<KeyFilter>> byNode = new HashMap<>();

  /** Sinks filters on a node's output. Its operators must not have been built yet. */
  void place(Node node, List<KeyFilter> filters) {
    filters.forEach(filter -> sink(node, filter));
  }

  List<Sieve> sievesOf(Node scan) {
    return at(scan).stream().map(KeyFilter::sieve).toList();
  }

  /** A hint that reached no scan is dropped: its join does the same work anyway. */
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
    Column column = filter.column();
    boolean sunk =
        switch (node.plan().operator()) {
          case Filter _, Project _, Expand _, Sort _ -> into(node.input(), filter);
          case HashAggregate(Aggregate aggregate) -> intoGroups(aggregate.keys(), node, filter);
          case StreamAggregate stream -> intoGroups(stream.aggregate().keys(), node, filter);
          case Window window -> intoGroups(window.keys(), node, filter);
          case TopNPerGroup top -> intoGroups(top.keys(), node, filter);
          case HashJoin hash -> intoJoin(hash.join(), node, filter);
          case MergeJoin merge -> intoJoin(merge.join(), node, filter);
          case UnionAll union -> {
            for (int i = 0; i < node.inputs().size(); i++) {
              sink(
                  node.inputs().get(i),
                  filter.on(union.sources().get(i).get(union.columns().indexOf(column))));
            }
            yield true;
          }
          case TableScan _, HeldScan _, Exchange _, Values _, Series _ -> false;
          case PartialAggregate _, Limit _, TopN _, PartialLimit _, Result _, TableWrite _ -> false;
        };
    if (!sunk) {
      byNode.computeIfAbsent(node.number(), _ -> new ArrayList<>()).add(filter);
    }
  }

  /** A replicated input is shared with other tasks, whose filters differ. */
  private boolean into(Node input, KeyFilter filter) {
    boolean open =
        input.columns().contains(filter.column())
            && !(input.plan().distribution() instanceof Distribution.Replicated);
    if (open) {
      sink(input, filter);
    }
    return open;
  }

  private boolean intoGroups(List<Column> keys, Node node, KeyFilter filter) {
    return keys.contains(filter.column()) && into(node.input(), filter.binding());
  }

  /** A side that is padded would get NULLs for the rows that it lost, so it is left alone. */
  private boolean intoJoin(Join join, Node node, KeyFilter filter) {
    Side side = node.input().columns().contains(filter.column()) ? Side.LEFT : Side.RIGHT;
    for (Join.Key key : join.keys()) {
      if (key.on(side).equals(filter.column())
          && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI)) {
        into(side.other().of(node.inputs()), filter.hintFor(key.on(side.other())));
      }
    }
    return !join.kind().pads(side) && into(side.of(node.inputs()), filter);
  }

  private List<KeyFilter> at(Node node) {
    return byNode.getOrDefault(node.number(), List.of());
  }
}
