package io.stowage.catalog.schema;

import com.google.common.collect.Maps;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.table.View;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What is stored of an object beside its rows and its rights. Every schema and view has one, and a
 * table has one if it was ever commented on, is a clone, has a retention, or has had a column
 * renamed or dropped.
 *
 * @param comments as in {@link io.stowage.catalog.reply.SchemaObject}
 * @param view with the names that its inputs had when it was created: see {@link ViewResolver}
 * @param inputIds one for each of the view's inputs
 * @param firstVersion in logs of cluster version 5, the version that a view had before it was
 *     rewritten to follow renames, or else 0
 */
public record ObjectDefinition(
    String key,
    Optional<View> view,
    Map<String, String> comments,
    List<InputIds> inputIds,
    ColumnIds columnIds,
    long firstVersion,
    HistorySettings history) {

  /** The id of a view's input, or none if the system provides it, and those of its columns. */
  public record InputIds(long object, List<ColumnIds.ColumnId> columns) {}

  public ObjectDefinition {
    comments = Collections.unmodifiableMap(new TreeMap<>(comments));
  }

  static ObjectDefinition empty(String key) {
    return new ObjectDefinition(
        key, Optional.empty(), Map.of(), List.of(), ColumnIds.NONE, 0, HistorySettings.NONE);
  }

  ObjectDefinition withView(View other, List<InputIds> ids) {
    return new ObjectDefinition(key, Optional.of(other), comments, ids, columnIds, 0, history);
  }

  public ObjectDefinition firstDefinedAt(long version) {
    return new ObjectDefinition(key, view, comments, inputIds, columnIds, version, history);
  }

  ObjectDefinition withHistory(HistorySettings other) {
    return new ObjectDefinition(key, view, comments, inputIds, columnIds, firstVersion, other);
  }

  ObjectDefinition withColumnIds(ColumnIds other) {
    return new ObjectDefinition(key, view, comments, inputIds, other, firstVersion, history);
  }

  Optional<View.Materialization> materialization() {
    return view.flatMap(View::materialization);
  }

  /** What its view reads, as in {@link StorageKeys#referenceTo}. */
  Stream<String> references() {
    List<View.Input> inputs = view.map(View::inputs).orElse(List.of());
    boolean isByName = inputIds.isEmpty() || view.orElseThrow().isFunction();
    return IntStream.range(0, inputs.size())
        .mapToObj(
            i ->
                StorageKeys.referenceTo(
                    inputs.get(i).relation(),
                    isByName ? ObjectIds.NONE : inputIds.get(i).object()));
  }

  /** The version with which its view was created or replaced, or 0 if it has none. */
  public long definedAt() {
    return firstVersion != 0 ? firstVersion : view.map(View::version).orElse(0L);
  }

  ObjectDefinition withComment(String column, Optional<String> text) {
    Map<String, String> changed = new TreeMap<>(comments);
    changed.compute(column, (_, _) -> text.orElse(null));
    return new ObjectDefinition(key, view, changed, inputIds, columnIds, firstVersion, history);
  }

  /** {@code newName} gives a column's name from now on, or empty if it was dropped. */
  ObjectDefinition withColumnsRenamed(Function<String, Optional<String>> newName) {
    Map<String, String> kept = new TreeMap<>();
    comments.forEach(
        (column, text) -> newName.apply(column).ifPresent(name -> kept.put(name, text)));
    return new ObjectDefinition(key, view, kept, inputIds, columnIds, firstVersion, history);
  }

  /** With the ids and comments that another has for these columns, where this one lacks them. */
  ObjectDefinition withColumnsOf(ObjectDefinition other, List<String> columns) {
    Function<ColumnIds.ColumnId, Optional<String>> present = columnIds.presentNames();
    Function<String, ColumnIds.ColumnId> ids = other.columnIds.ids();
    Set<String> wanted = Set.copyOf(columns);
    List<ColumnIds.NamedId> revived =
        Stream.concat(
                columns.stream().map(column -> new ColumnIds.NamedId(ids.apply(column), column)),
                other.columnIds.older().stream().filter(it -> wanted.contains(it.name())))
            .distinct()
            .filter(it -> present.apply(it.id()).isEmpty())
            .toList();
    Map<String, String> all = new TreeMap<>(Maps.filterKeys(other.comments, wanted::contains));
    all.putAll(comments);
    return new ObjectDefinition(
        key, view, all, inputIds, columnIds.with(revived), firstVersion, history);
  }

  ObjectDefinition copiedTo(String otherKey, String name) {
    return new ObjectDefinition(
        otherKey,
        view.map(own -> own.named(name)),
        comments,
        inputIds,
        columnIds,
        firstVersion,
        history);
  }

  /** The heap that it takes, as {@link MetadataSize} counts it. */
  long heapBytes() {
    return MetadataSize.OBJECT
        + MetadataSize.of(key)
        + view.map(ObjectDefinition::heapBytes).orElse(0L)
        + inputIds.stream().mapToLong(ids -> MetadataSize.ENTRY * (1L + ids.columns().size())).sum()
        + columnIds.heapBytes()
        + 3L * Long.BYTES * history.origins().size()
        + comments.entrySet().stream()
            .mapToLong(each -> entryBytes(each.getKey(), each.getValue()))
            .sum();
  }

  private static long heapBytes(View view) {
    long bytes =
        MetadataSize.of(view.query()) + view.fields().stream().mapToLong(MetadataSize::of).sum();
    for (View.Input input : view.inputs()) {
      bytes += entryBytes(input.written(), input.relation());
      for (View.InputColumn column : input.columns()) {
        bytes += MetadataSize.of(column.field()) + entryBytes(column.presentName().orElse(""), "");
      }
    }
    return bytes;
  }

  private static long entryBytes(String name, String text) {
    return MetadataSize.ENTRY + MetadataSize.of(name) + MetadataSize.of(text);
  }

  /** Its size as the limit on all definitions counts it. */
  long bytes() {
    int overhead = 100;
    long columns =
        view.stream()
            .flatMapToLong(
                own ->
                    LongStream.concat(
                        LongStream.of(own.fields().size()),
                        own.inputs().stream().mapToLong(input -> input.columns().size())))
            .sum();
    return overhead * (1 + columns + comments.size())
        + key.length()
        + view.map(own -> own.query().length()).orElse(0)
        + comments.values().stream().mapToLong(String::length).sum();
  }
}
