package io.stowage.coordinator.systemtables;

import io.stowage.catalog.access.SystemTableVisibility;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The filter and limit of a system table scan, in a form that can be pushed down to the catalog so
 * that it need not list everything, and which rows the user may see.
 *
 * @param limit which of the rows that pass the filter are wanted
 * @param ownRights who the user is, and which jobs she sees. It shows no table.
 * @param allRights costs the catalog a pass over its tables, so only those ask that list some
 */
record SystemTablePushdown(
    Scan scan,
    Limit limit,
    List<Field> fields,
    SystemTableVisibility ownRights,
    Supplier<SystemTableVisibility> allRights) {
  private static final int MOST_VALUES = 100;

  SystemTableVisibility visibility() {
    return allRights.get();
  }

  /** The values that the filter allows for a column, if it names a few with = or IN. */
  <V extends Value> Optional<Stream<V>> values(String field, Class<V> kind) {
    return constantsIn(field, Set.of(ScalarFunction.EQUAL, ScalarFunction.IN))
        .filter(values -> values.size() <= MOST_VALUES)
        .findFirst()
        .map(values -> values.stream().distinct().filter(kind::isInstance).map(kind::cast));
  }

  /**
   * The texts that the filter allows for a column. An empty list means that it does not restrict
   * the column.
   */
  List<String> texts(String field) {
    return values(field, Value.Text.class)
        .map(texts -> texts.map(Value.Text::value).toList())
        .orElse(List.of());
  }

  /** The filter's lower bound on a column of whole numbers or timestamps. */
  long atLeast(String field) {
    return bounds(field, ScalarFunction.GREATER, ScalarFunction.GREATER_OR_EQUAL)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  long atMost(String field) {
    return bounds(field, ScalarFunction.LESS, ScalarFunction.LESS_OR_EQUAL)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  boolean reads(String field) {
    return columnOf(field).isPresent();
  }

  /** How the rows are ordered, if this column comes first in their order. */
  Optional<SortDirection> leadingDirection(String field) {
    return limit.order().stream()
        .findFirst()
        .filter(key -> columnOf(field).equals(Optional.of(key.column())))
        .map(SortKey::direction);
  }

  boolean isDescending(String field) {
    return leadingDirection(field).filter(SortDirection::descending).isPresent();
  }

  private LongStream bounds(String field, ScalarFunction... comparisons) {
    return constantsIn(field, Set.of(comparisons))
        .flatMapToLong(
            values ->
                values.getFirst() instanceof Value.Whole(long bound)
                    ? LongStream.of(bound)
                    : LongStream.empty());
  }

  private Optional<Column> columnOf(String field) {
    return scan.columnOf(fields.stream().map(Field::name).toList().indexOf(field));
  }

  private Stream<List<Value>> constantsIn(String field, Set<ScalarFunction> comparisons) {
    Optional<Column> column = columnOf(field);
    return scan.filter().conjuncts().stream()
        .flatMap(
            conjunct ->
                conjunct instanceof FunctionCall call
                        && comparisons.contains(call.function())
                        && column.equals(Optional.of(call.argument(0)))
                    ? Stream.of(call.arguments().subList(1, call.arguments().size()))
                    : Stream.empty())
        .filter(others -> others.stream().allMatch(Literal.class::isInstance))
        .map(others -> others.stream().map(other -> ((Literal) other).value()).toList());
  }
}
