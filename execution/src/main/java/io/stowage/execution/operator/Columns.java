package io.stowage.execution.operator;

import io.stowage.model.expr.Column;
import io.stowage.model.type.DataType;
import java.util.List;

/** Translates from a plan's columns to a batch's positions and types. */
public final class Columns {
  private Columns() {}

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
}
