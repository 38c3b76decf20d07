package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import java.util.List;

/** Computes new columns and drops others. */
public record Project(List<Assignment> assignments) implements LogicalOperator, PhysicalOperator {
  public Project {
    assignments = List.copyOf(assignments);
  }

  /** One output column. A column that is passed on is assigned to itself. */
  public record Assignment(Column column, Expr value) {
    public static Assignment keep(Column column) {
      return new Assignment(column, column);
    }

    public boolean isKept() {
      return column.equals(value);
    }
  }

  public static Project keeping(List<Column> columns) {
    return new Project(columns.stream().map(Assignment::keep).toList());
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return assignments.stream().map(Assignment::column).toList();
  }
}
