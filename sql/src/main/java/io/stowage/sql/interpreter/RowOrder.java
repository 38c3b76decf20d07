package io.stowage.sql.interpreter;

import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.syntax.OrderByItem;
import java.util.Comparator;
import java.util.List;

/** The order of rows by some of their columns. */
final class RowOrder {
  private RowOrder() {}

  /** Compares rows whose columns, from {@code first} on, hold the keys of an ORDER BY. */
  static Comparator<List<Value>> of(List<OrderByItem> items, int first, List<PgType> keyTypes) {
    Comparator<List<Value>> order = (_, _) -> 0;
    for (int i = 0; i < items.size(); i++) {
      int column = first + i;
      order =
          order.thenComparing(
              row -> row.get(column), of(items.get(i).direction(), keyTypes.get(i)));
    }
    return order;
  }

  private static Comparator<Value> of(SortDirection direction, PgType type) {
    Comparator<Value> ascending = PredicateInterpreter.order(type);
    Comparator<Value> known = direction.descending() ? ascending.reversed() : ascending;
    return (a, b) ->
        a instanceof Value.Null || b instanceof Value.Null
            ? direction.compare(a, b)
            : known.compare(a, b);
  }

  static List<PgType> typesOf(List<InterpretedExpression> keys) {
    return keys.stream().map(InterpretedExpression::type).toList();
  }
}
