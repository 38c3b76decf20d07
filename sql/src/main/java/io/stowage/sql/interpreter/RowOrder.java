package io.stowage.sql.interpreter;

import com.google.common.base.CharMatcher;
import io.stowage.model.json.JsonText;
import io.stowage.model.type.Interval;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.syntax.OrderByItem;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

  /**
   * What counts of a value when it is compared: all but the trailing spaces of a CHAR, the sign of
   * a zero and the scale of a NUMERIC, and the key of a jsonb or an INTERVAL.
   */
  static Value key(Value value, PgType type) {

    if (type.is(PgBaseType.INTERVAL) && value instanceof Value.Binary) {
      return Interval.of(value).key().value();
    }
    if (type.is(PgBaseType.JSONB) && value instanceof Value.Text(String json)) {
      return new Value.Text(JsonText.sortKey(json));
    }
    return type.is(PgBaseType.BPCHAR) && value instanceof Value.Text(String text)
        ? new Value.Text(CharMatcher.is(' ').trimTrailingFrom(text))
        : Value.canonical(value);
  }

  static List<Value> key(List<Value> row, List<PgType> types) {
    return IntStream.range(0, row.size()).mapToObj(i -> key(row.get(i), types.get(i))).toList();
  }

  /** The key of the current values of these expressions. */
  static List<Value> key(List<InterpretedExpression> expressions) {
    return key(InterpretedExpression.values(expressions), typesOf(expressions));
  }

  /** The first row for each key in a range of columns. */
  static Stream<List<Value>> firstOfEach(
      List<List<Value>> rows, List<PgType> types, int from, int to) {
    Map<List<Value>, List<Value>> firsts = new LinkedHashMap<>();
    rows.forEach(
        row -> firsts.putIfAbsent(key(row.subList(from, to), types.subList(from, to)), row));
    return firsts.values().stream();
  }

  static List<PgType> typesOf(List<InterpretedExpression> keys) {
    return keys.stream().map(InterpretedExpression::type).toList();
  }
}
