package io.stowage.sql.pgcatalog;

import com.google.common.collect.Lists;
import io.stowage.model.type.Value;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.PgValues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The rows of a catalog relation: some objects, and how to get columns from one of them. A value is
 * computed when it is read, so a row takes a few bytes however wide it is.
 */
final class CatalogRows<T> {
  private final List<T> objects;
  private final Map<String, Function<T, ?>> columns = new HashMap<>();

  private CatalogRows(List<T> objects) {
    this.objects = objects;
  }

  static <T> CatalogRows<T> of(Stream<T> objects) {
    return new CatalogRows<>(objects.toList());
  }

  static CatalogRows<?> none() {
    return of(Stream.empty());
  }

  /** Defines a column by anything that {@link PgValues#of} takes. */
  CatalogRows<T> with(String column, Function<T, ?> value) {
    columns.put(column, value);
    return this;
  }

  CatalogRows<T> constant(String column, Object value) {
    return with(column, _ -> value);
  }

  /** A column that was not defined is NULL. In pg_catalog, a number is 0 and a boolean false. */
  List<List<Value>> as(ListedRelation relation) {
    Map<String, Function<T, ?>> unused = new HashMap<>(columns);
    List<Function<T, Value>> getters = new ArrayList<>();
    for (ListedRelation.ListedColumn column : relation.columns()) {
      var defined = unused.remove(column.name());
      Value absent = absent(relation, column.type());
      getters.add(defined == null ? _ -> absent : object -> PgValues.of(defined.apply(object)));
    }
    if (!unused.isEmpty()) {
      throw new IllegalStateException(relation.name() + " has no columns " + unused.keySet());
    }
    return Lists.transform(
        objects, object -> Lists.transform(getters, getter -> getter.apply(object)));
  }

  private static Value absent(ListedRelation relation, PgType type) {
    boolean isWhole = type.dataType().isInteger() || type.is(PgBaseType.BOOL);
    return isWhole && relation.schema().equals(CatalogDefinitions.PG_CATALOG)
        ? PgValues.of(0)
        : Value.NULL;
  }
}
