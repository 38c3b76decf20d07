package io.stowage.execution.operator;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import java.util.List;

/** Translates from a plan's columns to their positions and types in a batch. */
public final class ColumnPositions {
  private ColumnPositions() {}

  public static List<DataType> types(List<Column> columns) {
    return columns.stream().map(Column::type).toList();
  }

  /** Where each of {@code wanted} is in {@code available}. */
  public static int[] positions(List<Column> wanted, List<Column> available) {
    return wanted.stream().mapToInt(column -> position(column, available)).toArray();
  }

  public static int position(Column wanted, List<Column> available) {
    int position = available.indexOf(wanted);
    if (position < 0) {
      throw new IllegalArgumentException("the plan reads " + wanted + " from " + available);
    }
    return position;
  }

  /** An operand's value in each row of a batch of {@code available}. */
  public static Vector vector(ColumnOrLiteral operand, List<Column> available, Batch batch) {
    return switch (operand) {
      case Column column -> batch.column(position(column, available));
      case Literal literal -> Vector.constant(literal.type(), literal.value(), batch.rows());
    };
  }

  public static Batch vectors(List<ColumnOrLiteral> operands, List<Column> available, Batch batch) {
    return Batch.of(
        batch.rows(), operands.stream().map(each -> vector(each, available, batch)).toList());
  }
}
