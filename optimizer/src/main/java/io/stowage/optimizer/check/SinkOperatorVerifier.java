package io.stowage.optimizer.check;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.property.Distribution;
import io.stowage.model.table.Field;
import io.stowage.model.type.SortDirection;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks results and table writes. Later jobs rely on the layout and unique keys that a write
 * records.
 */
final class SinkOperatorVerifier {
  private SinkOperatorVerifier() {}

  static VerifiedOperatorProperties result(ResultSink result, VerifiedOperatorProperties input) {
    requireOutput(result.fields(), result.columns(), input);
    requireGlobalOrder(result.order(), input);
    return input;
  }

  static VerifiedOperatorProperties write(TableWrite sink, VerifiedOperatorProperties input) {
    LogicalWrite write = sink.write();
    List<Column> columns = write.columns();
    Layout layout = sink.layout();
    requireOutput(write.fields(), columns, input);
    if (write.globallyOrdered()) {
      requireGlobalOrder(write.order(), input);
    }
    PlanRejection.require(
        write.sortedBy().isEmpty() || write.sortedBy().equals(layout.order()),
        "it records another order than the declared one");
    PlanRejection.require(
        write.subpartitioning().equals(layout.subpartitioning()),
        "it records another subpartitioning than the declared one");
    input.requireSortedBy(
        layout.order().stream()
            .map(step -> new SortKey(columns.get(step.field()), step.direction()))
            .toList());
    PlanRejection.require(
        write.partitioning().stream()
            .allMatch(declared -> isAsDeclared(layout.partitioning(), declared)),
        "it records another partitioning than the declared one");
    input.require(
        isSpreadAs(layout.partitioning(), write, input),
        () -> "rows laid out as " + PlanPrinter.layout(layout, write.fields()));
    for (List<Integer> key : sink.uniqueKeys()) {
      PlanRejection.require(
          input.facts().isKey(key.stream().map(columns::get).toList()),
          "it records fields " + key + " as unique, which they need not be");
    }
    return input;
  }

  private static void requireOutput(
      List<Field> fields, List<Column> columns, VerifiedOperatorProperties input) {
    input.requireOneCopy();
    input.requireReadable(columns);
    PlanRejection.require(
        input.blanked().isEmpty()
            && fields.stream()
                .map(Field::type)
                .toList()
                .equals(columns.stream().map(Column::type).toList()),
        "its input does not fit its fields");
  }

  /** Bounds that were left open may have been chosen since. */
  private static boolean isAsDeclared(TablePartitioning recorded, TablePartitioning declared) {
    return recorded.equals(declared)
        || (declared instanceof TablePartitioning.Partitioned open
            && open.scheme().isOpen()
            && recorded instanceof TablePartitioning.Partitioned chosen
            && chosen.keys().equals(open.keys())
            && chosen.scheme().routing().equals(open.scheme().routing()));
  }

  private static boolean isSpreadAs(
      TablePartitioning partitioning, LogicalWrite write, VerifiedOperatorProperties input) {
    return switch (partitioning) {
      case TablePartitioning.Replicated _ -> input.isSingle();
      case TablePartitioning.Unpartitioned(int partitions) ->
          partitions > 1 || write.partitioning().isEmpty() || input.isSingle();
      case TablePartitioning.Partitioned(_, List<Integer> fields, Scheme slices) ->
          input.isSpreadAs(
              new Distribution.Partitioned(
                  slices,
                  fields.stream().<ColumnOrLiteral>map(write.columns()::get).toList(),
                  true));
    };
  }

  private static void requireGlobalOrder(List<SortKey> order, VerifiedOperatorProperties input) {
    input.requireSortedBy(order);
    input.require(
        input.isSingle()
            || input.implies(List.of(), List.of(), order)
            || areRangesInOrder(order, input),
        () -> "its tasks in the order of " + PlanPrinter.bare().order(order));
  }

  /**
   * Whether the range partitions follow the order. The range keys may be a prefix of the order,
   * since equal keys share a task, or may extend it.
   */
  static boolean areRangesInOrder(List<SortKey> order, VerifiedOperatorProperties input) {
    if (!(input.distribution() instanceof Distribution.Partitioned partitioned)
        || !(partitioned.scheme().routing()
            instanceof Routing.Range(_, List<SortDirection> directions))
        || !input.routesEveryRow(partitioned)) {
      return false;
    }
    List<SortKey> ranges = new ArrayList<>();
    for (int i = 0; i < directions.size(); i++) {
      if (partitioned.keys().get(i) instanceof Column column) {
        ranges.add(new SortKey(column, directions.get(i)));
      }
    }
    return input.implies(ranges, List.of(), order) || input.implies(order, List.of(), ranges);
  }
}
