package io.stowage.coordinator.system;

import io.stowage.catalog.access.Sight;
import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a scan's filter says of single columns, so that the catalog need not list everything, and
 * what its reader may see.
 */
record Sought(Scan scan, List<Field> fields, Sight sight) {
  private static final int MOST_VALUES = 100;

  /** The few values, of one kind, among which a column's must be, if the filter names them. */
  <V extends Value> Optional<Stream<V>> values(String field, Class<V> kind) {
    return constantsIn(field, Set.of(ScalarFunction.EQUAL, ScalarFunction.IN))
        .filter(values -> values.size() <= MOST_VALUES)
        .findFirst()
        .map(values -> values.stream().distinct().filter(kind::isInstance).map(kind::cast));
  }

  /** A number that a column of positive whole numbers must exceed. */
  long above(String field) {
    return constantsIn(field, Set.of(ScalarFunction.GREATER, ScalarFunction.GREATER_OR_EQUAL))
        .mapToLong(
            values ->
                values.getFirst() instanceof Value.Whole(long bound) && bound > 0 ? bound - 1 : 0)
        .max()
        .orElse(0);
  }

  private Stream<List<Value>> constantsIn(String field, Set<ScalarFunction> comparisons) {
    Optional<Column> column =
        scan.columnOf(fields.stream().map(Field::name).toList().indexOf(field));
    return scan.filter().conjuncts().stream()
        .flatMap(
            conjunct ->
                conjunct instanceof Call call
                        && comparisons.contains(call.function())
                        && column.equals(Optional.of(call.argument(0)))
                    ? Stream.of(call.arguments().subList(1, call.arguments().size()))
                    : Stream.empty())
        .filter(others -> others.stream().allMatch(Literal.class::isInstance))
        .map(others -> others.stream().map(other -> ((Literal) other).value()).toList());
  }
}
