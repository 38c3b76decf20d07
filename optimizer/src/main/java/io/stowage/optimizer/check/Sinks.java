package io.stowage.optimizer.check;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Operand;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.Spread;
import io.stowage.model.notation.Notation;
import io.stowage.model.plan.Result;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.Write;
import io.stowage.model.property.Distribution;
import io.stowage.model.table.Field;
import io.stowage.model.type.Direction;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks results and table writes. Later jobs rely on the layout and unique keys that a write
 * records.
 */
final class Sinks {
  private Sinks() {}

  static Rows result(Result result, Rows input) {
    requireOutput(result.fields(), result.columns(), input);
    requireGlobalOrder(result.order(), input);
    return input;
  }

  static Rows write(TableWrite sink, Rows input) {
    Write write = sink.write();
    List<Column> columns = write.columns();
    Layout layout = sink.layout();
    requireOutput(write.fields(), columns, input);
    if (write.globallyOrdered()) {
      requireGlobalOrder(write.order(), input);
    }
    Rejection.require(
        write.sortedBy().isEmpty() || write.sortedBy().equals(layout.order()),
        "it records another order than the declared one");
    input.requireSortedBy(
        layout.order().stream()
            .map(step -> new SortKey(columns.get(step.field()), step.direction()))
            .toList());
    Rejection.require(
        write.spread().stream().allMatch(declared -> isAsDeclared(layout.spread(), declared)),
        "it records another partitioning than the declared one");
    input.require(
        isSpreadAs(layout.spread(), write, input),
        () -> "rows laid out as " + Notation.layout(layout, write.fields()));
    for (List<Integer> key : sink.uniqueKeys()) {
      Rejection.require(
          input.facts().isKey(key.stream().map(columns::get).toList()),
          "it records fields " + key + " as unique, which they need not be");
    }
    return input;
  }

  private static void requireOutput(List<Field> fields, List<Column> columns, Rows input) {
    input.requireOneCopy();
    input.requireReadable(columns);
    Rejection.require(
        input.blanked().isEmpty()
            && fields.stream()
                .map(Field::type)
                .toList()
                .equals(columns.stream().map(Column::type).toList()),
        "its input does not fit its fields");
  }

  /** Bounds that were left open may have been chosen since. */
  private static boolean isAsDeclared(Spread recorded, Spread declared) {
    return recorded.equals(declared)
        || (declared instanceof Spread.Partitioned open
            && open.scheme().isOpen()
            && recorded instanceof Spread.Partitioned chosen
            && chosen.keys().equals(open.keys())
            && chosen.scheme().routing().equals(open.scheme().routing()));
  }

  private static boolean isSpreadAs(Spread spread, Write write, Rows input) {
    return switch (spread) {
      case Spread.Replicated _ -> input.isSingle();
      case Spread.Unpartitioned(int partitions) ->
          partitions > 1 || write.spread().isEmpty() || input.isSingle();
      case Spread.Partitioned(_, List<Integer> fields, Scheme slices) ->
          input.isSpreadAs(
              new Distribution.Partitioned(
                  slices, fields.stream().<Operand>map(write.columns()::get).toList(), true));
    };
  }

  private static void requireGlobalOrder(List<SortKey> order, Rows input) {
    input.requireSortedBy(order);
    input.require(
        input.isSingle()
            || input.implies(List.of(), List.of(), order)
            || areRangesInOrder(order, input),
        () -> "its tasks in the order of " + Notation.bare().order(order));
  }

  /**
   * Whether the range partitions follow the order. The range keys may be a prefix of the order,
   * since equal keys share a task, or may extend it.
   */
  private static boolean areRangesInOrder(List<SortKey> order, Rows input) {
    if (!(input.distribution() instanceof Distribution.Partitioned partitioned)
        || !(partitioned.scheme().routing() instanceof Routing.Range(_, List<Direction> directions))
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
