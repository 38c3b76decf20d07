package io.stowage.sql.interpreter;

import io.stowage.model.type.Value;
import java.util.List;

/** The current row of a source of rows. Its loop sets it, and expressions read it. */
final class RowVariable {
  private final int serial;
  private List<Value> row = List.of();

  RowVariable(int serial) {
    this.serial = serial;
  }

  /** How many variables its statement had before this one. */
  int serial() {
    return serial;
  }

  List<Value> row() {
    return row;
  }

  void set(List<Value> next) {
    row = next;
  }

  /** Makes every column NULL, as an outer join does. */
  void setToNulls() {
    row = List.of();
  }

  Value get(int column) {
    return row.isEmpty() ? Value.NULL : row.get(column);
  }

  /** Captures the variables' current rows. Running the result makes those current again. */
  static Runnable capture(List<RowVariable> variables) {
    List<List<Value>> rows = variables.stream().map(RowVariable::row).toList();
    return () -> {
      for (int i = 0; i < rows.size(); i++) {
        variables.get(i).set(rows.get(i));
      }
    };
  }
}
