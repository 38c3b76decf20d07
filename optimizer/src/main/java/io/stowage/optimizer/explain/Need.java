package io.stowage.optimizer.explain;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.notation.Notation;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalOperator;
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
import io.stowage.model.plan.Write;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;

/**
 * Describes in words what an operator requires of one input.
 *
 * @param order empty if it accepts rows in any order
 */
record Need(String distribution, Optional<String> order) {

  /** Empty for an operator that requires neither a distribution nor an order. */
  static Optional<Need> of(PhysicalOperator operator, Side side, Notation notation) {
    Words words = new Words(notation);
    return Optional.ofNullable(
        switch (operator) {
          case HashJoin hash ->
              new Need(words.together("the join", hash.join().keysOn(side)), Optional.empty());
          case MergeJoin merge ->
              new Need(
                  words.together("the join", merge.join().keysOn(side)),
                  words.sorted("the merge join", merge.orderOf(side)));
          case HashAggregate hash ->
              new Need(words.together("the aggregate", hash.aggregate().keys()), Optional.empty());
          case StreamAggregate stream ->
              new Need(
                  words.together("the aggregate", stream.aggregate().keys()),
                  words.grouped("the aggregate", stream.segment(), List.of()));
          case Window window ->
              new Need(
                  words.together("the window", window.keys()),
                  words.grouped("the window", window.keys(), window.order()));
          case Limit limit ->
              new Need(
                  words.together("the limit", List.of()), words.sorted("the limit", limit.order()));
          case Result result ->
              new Need(words.ranged(result.order()), words.sorted("ORDER BY", result.order()));
          case TableWrite table -> words.written(table);
          case TableScan _,
              HeldScan _,
              Values _,
              Series _,
              Filter _,
              Project _,
              Expand _,
              UnionAll _,
              PartialAggregate _,
              TopNPerGroup _,
              TopN _,
              PartialLimit _,
              Sort _,
              Exchange _ ->
              null;
        });
  }

  private record Words(Notation notation) {
    String together(String who, List<Column> keys) {
      return keys.isEmpty()
          ? who + " needs all rows in one task"
          : "%s needs equal (%s) in one task".formatted(who, notation.exprs(keys));
    }

    Optional<String> sorted(String who, List<SortKey> order) {
      return grouped(who, List.of(), order);
    }

    Optional<String> grouped(String who, List<Column> keys, List<SortKey> order) {
      StringJoiner steps = new StringJoiner(" and ", who + " needs rows ", "");
      if (!keys.isEmpty()) {
        steps.add("grouped by (%s)".formatted(notation.exprs(keys)));
      }
      if (!order.isEmpty()) {
        steps.add("sorted by (%s)".formatted(notation.order(order)));
      }
      return keys.isEmpty() && order.isEmpty() ? Optional.empty() : Optional.of(steps.toString());
    }

    String ranged(List<SortKey> order) {
      return "ORDER BY needs ranges of (%s)".formatted(notation.order(order));
    }

    Need written(TableWrite table) {
      Write write = table.write();
      return write.globallyOrdered()
          ? new Need(ranged(write.order()), sorted("ORDER BY", write.order()))
          : new Need(
              "%s is declared %s"
                  .formatted(write.table(), Notation.layout(table.layout(), write.fields())),
              sorted(write.table(), write.order()));
    }
  }
}
