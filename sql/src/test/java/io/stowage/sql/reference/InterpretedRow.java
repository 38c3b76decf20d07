package io.stowage.sql.reference;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.SortKey;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One row. Reading a column that it does not have is a mistake in the plan, and fails. */
record InterpretedRow(Map<Column, Value> values) {
  static final InterpretedRow EMPTY = new InterpretedRow(Map.of());

  static InterpretedRow of(List<Column> columns, List<Value> values) {
    Map<Column, Value> row = new HashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      if (row.put(columns.get(i), values.get(i)) != null) {
        throw new AssertionError(columns.get(i) + " appears twice in " + columns);
      }
    }
    return new InterpretedRow(row);
  }

  static InterpretedRow nulls(List<Column> columns) {
    return of(columns, Collections.nCopies(columns.size(), Value.NULL));
  }

  static Comparator<InterpretedRow> order(List<SortKey> keys) {
    Comparator<InterpretedRow> order = (_, _) -> 0;
    for (SortKey key : keys) {
      order = order.thenComparing(row -> row.get(key.column()), key.direction()::compare);
    }
    return order;
  }

  /** The rows that agree in the keys, NULLs being equal, group by group. */
  static Collection<List<InterpretedRow>> groups(List<InterpretedRow> rows, List<Column> keys) {
    Map<InterpretedRow, List<InterpretedRow>> groups =
        new TreeMap<>(order(keys.stream().map(SortKey::ascending).toList()));
    rows.forEach(row -> groups.computeIfAbsent(row, _ -> new ArrayList<>()).add(row));
    return groups.values();
  }

  Value get(Column column) {
    Value value = values.get(column);
    if (value == null) {
      throw new AssertionError(column + " is not among " + values.keySet());
    }
    return value;
  }

  List<Value> evaluate(List<? extends Expr> exprs) {
    return exprs.stream().map(expr -> RowExpressionInterpreter.evaluate(expr, this)).toList();
  }

  boolean satisfies(Expr condition) {
    return condition.conjuncts().stream()
        .allMatch(conjunct -> RowExpressionInterpreter.evaluate(conjunct, this).equals(Value.TRUE));
  }

  InterpretedRow plus(InterpretedRow other) {
    Map<Column, Value> both = new HashMap<>(values);
    both.putAll(other.values);
    return new InterpretedRow(both);
  }
}
