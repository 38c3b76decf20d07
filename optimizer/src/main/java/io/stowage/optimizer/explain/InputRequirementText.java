package io.stowage.optimizer.explain;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.DeletionVectorWrite;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;

/**
 * Describes in words what an operator requires of one input.
 *
 * @param order empty if it accepts rows in any order
 */
record InputRequirementText(String distribution, Optional<String> order) {

  /** Empty for an operator that requires neither a distribution nor an order. */
  static Optional<InputRequirementText> of(
      PhysicalOperator operator, JoinSide side, PlanPrinter printer) {
    Phrases phrases = new Phrases(printer);
    return Optional.ofNullable(
        switch (operator) {
          case HashJoin hash ->
              new InputRequirementText(
                  phrases.together("the join", hash.join().keysOn(side)), Optional.empty());
          case MergeJoin merge ->
              new InputRequirementText(
                  phrases.together("the join", merge.join().keysOn(side)),
                  phrases.sorted("the merge join", merge.orderOf(side)));
          case HashAggregate hash ->
              new InputRequirementText(
                  phrases.together("the aggregate", hash.aggregate().keys()), Optional.empty());
          case StreamAggregate stream ->
              new InputRequirementText(
                  phrases.together("the aggregate", stream.aggregate().keys()),
                  phrases.grouped("the aggregate", stream.segment(), List.of()));
          case Window window ->
              new InputRequirementText(
                  phrases.together("the window", window.keys()),
                  phrases.grouped("the window", window.keys(), window.order()));
          case SpreadWindow spread ->
              spread.step() == SpreadWindow.Step.RANGES
                  ? new InputRequirementText(
                      "the window needs ranges of (%s)"
                          .formatted(printer.order(spread.rangeOrder())),
                      phrases.sorted("the window", spread.rangeOrder()))
                  : spread.step() == SpreadWindow.Step.TOTALS
                      ? new InputRequirementText(
                          "the window needs the totals of all tasks", Optional.empty())
                      : null;
          case Limit limit ->
              new InputRequirementText(
                  phrases.together("the limit", List.of()),
                  phrases.sorted("the limit", limit.order()));
          case ResultSink result ->
              new InputRequirementText(
                  phrases.ranged(result.order()), phrases.sorted("ORDER BY", result.order()));
          case DeletionVectorWrite _ ->
              throw new IllegalArgumentException("deletion vectors are not planned");
          case TableWrite table -> phrases.written(table);
          case TableScan _,
              MaterializedScan _,
              Values _,
              GenerateSeries _,
              RecursiveRows _,
              Filter _,
              Project _,
              Expand _,
              Unnest _,
              UnionAll _,
              PartialAggregate _,
              Fold _,
              TopNPerGroup _,
              TopN _,
              PartialLimit _,
              Sort _,
              Exchange _ ->
              null;
        });
  }

  private record Phrases(PlanPrinter notation) {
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

    InputRequirementText written(TableWrite table) {
      LogicalWrite write = table.write();
      return write.globallyOrdered()
          ? new InputRequirementText(ranged(write.order()), sorted("ORDER BY", write.order()))
          : new InputRequirementText(
              "%s is declared %s"
                  .formatted(write.table(), PlanPrinter.layout(table.layout(), write.fields())),
              sorted(write.table(), write.order()));
    }
  }
}
