package io.stowage.columns.route;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.expression.CompiledProjection;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.Column;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Computes the subpartition of each row that is written to a table. It belongs to one thread. */
public final class SubpartitionRouter {
  private final DataType type;
  private final EqualKeyRuns runs = new EqualKeyRuns();
  private final CompiledProjection expression;

  /**
   * The subpartitions of a batch's rows.
   *
   * @param ofRows the value of each row
   * @param distinct those values, each once, in the order of their first rows
   * @param rows the rows, grouped by the position of their value in {@code distinct}
   */
  public record RoutedRows(Vector ofRows, List<Value> distinct, RowsByPartition rows) {}

  /** Prepares for batches that have a column for each of the table's fields. */
  public SubpartitionRouter(Subpartitioning subpartitioning, List<DataType> fieldTypes) {
    List<Column> columns =
        IntStream.range(0, fieldTypes.size())
            .mapToObj(i -> new Column(i, "", fieldTypes.get(i)))
            .toList();
    this.type = subpartitioning.type();
    this.expression =
        CompiledProjection.compile(List.of(subpartitioning.over(columns::get)), columns);
  }

  /** The batch must have rows. */
  public RoutedRows route(Batch batch) {
    List<Vector> parts = new ArrayList<>();
    for (int from = 0; from < batch.rows(); from += parts.getLast().size()) {
      parts.add(expression.apply(batch, from).column(0));
    }
    Vector values = Vector.concat(parts);
    runs.find(Batch.of(batch.rows(), values));
    int[] marks = runs.marks();
    Map<Value, Integer> positions = new LinkedHashMap<>();
    int[] positionOfRow = new int[batch.rows()];
    for (int row = 0; row < positionOfRow.length; row++) {
      positionOfRow[row] =
          marks[row] == 1
              ? positions.computeIfAbsent(subpartitionOf(values, row), _ -> positions.size())
              : positionOfRow[row - 1];
    }
    return new RoutedRows(
        values,
        List.copyOf(positions.keySet()),
        RowsByPartition.of(positionOfRow, positions.size()));
  }

  /** Equal values are one subpartition, so 1.50 goes with 1.5. */
  private Value subpartitionOf(Vector values, int row) {
    Value value = values.value(row, type);
    return type.equalValuesMayDiffer() ? Value.canonical(value) : value;
  }
}
