package io.stowage.coordinator.systemtables;

import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * A system table: its columns, and how to fetch the objects that its rows describe.
 *
 * @param orderedBy a unique column by which the source can sort its objects, in either direction
 */
record SystemTable<T>(
    String name,
    List<Attribute<T>> attributes,
    BiFunction<SystemTableSources, SystemTablePushdown, Stream<T>> source,
    Optional<String> orderedBy) {
  SystemTable(
      String name,
      List<Attribute<T>> attributes,
      BiFunction<SystemTableSources, SystemTablePushdown, Stream<T>> source) {
    this(name, attributes, source, Optional.empty());
  }

  /** A column, and how to get its value from one object. */
  record Attribute<T>(Field field, Function<T, Value> value) {}

  /** Its definition, for the binder. */
  Table table() {
    List<Field> fields = attributes.stream().map(Attribute::field).toList();
    return new Table(
        name,
        fields,
        new Layout(new TablePartitioning.Unpartitioned(1), List.of()),
        0,
        0,
        List.of(),
        TableStatistics.empty(fields.size()));
  }

  /** The scan's columns, of at least the rows that pass its filter. */
  Stream<List<Value>> rows(SystemTableSources sources, SystemTablePushdown pushdown) {
    return rowsOf(source.apply(sources, pushdown), pushdown);
  }

  Stream<List<Value>> rowsOf(Stream<T> things, SystemTablePushdown pushdown) {
    List<Attribute<T>> read = pushdown.scan().fields().stream().map(attributes::get).toList();
    return things.map(thing -> read.stream().map(column -> column.value().apply(thing)).toList());
  }

  /** Whether the rows that a limit wants are the first to come. */
  boolean deliversInOrder(SystemTablePushdown pushdown) {
    return pushdown.limit().order().isEmpty()
        || orderedBy.flatMap(pushdown::leadingDirection).isPresent();
  }

  static <T> Attribute<T> bigint(String name, ToLongFunction<T> value) {
    return new Attribute<>(
        new Field(name, DataType.BIGINT), thing -> new Value.Whole(value.applyAsLong(thing)));
  }

  static <T> Attribute<T> nullableBigint(String name, Function<T, Optional<Long>> value) {
    return new Attribute<>(
        new Field(name, DataType.BIGINT),
        thing -> value.apply(thing).<Value>map(Value.Whole::new).orElse(Value.NULL));
  }

  /** A measurement, rounded to three decimal places. */
  static <T> Attribute<T> measurement(String name, ToDoubleFunction<T> value) {
    return new Attribute<>(
        new Field(name, DataType.DOUBLE),
        thing -> new Value.Real(Math.round(1000 * value.applyAsDouble(thing)) / 1000.0));
  }

  static <T> Attribute<T> timestamp(String name, ToLongFunction<T> epochMillis) {
    return new Attribute<>(
        new Field(name, DataType.TIMESTAMP),
        thing -> new Value.Whole(TimeUnit.MILLISECONDS.toMicros(epochMillis.applyAsLong(thing))));
  }

  static <T> Attribute<T> truth(String name, Predicate<T> value) {
    return new Attribute<>(new Field(name, DataType.BOOLEAN), thing -> Value.of(value.test(thing)));
  }

  static <T> Attribute<T> text(String name, Function<T, Object> value) {
    return nullableText(name, thing -> Optional.of(value.apply(thing)));
  }

  static <T> Attribute<T> nullableText(String name, Function<T, Optional<?>> value) {
    return new Attribute<>(
        new Field(name, DataType.TEXT),
        thing ->
            value
                .apply(thing)
                .<Value>map(known -> new Value.Text(known.toString()))
                .orElse(Value.NULL));
  }
}
