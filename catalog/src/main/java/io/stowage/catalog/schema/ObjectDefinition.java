package io.stowage.catalog.schema;

import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.model.table.View;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * What is stored of an object beside its rows and its rights. Every schema and view has one, and a
 * table has one if it was ever commented on.
 *
 * @param comments as in {@link io.stowage.catalog.reply.SchemaObject}
 * @param firstVersion if its view has followed renames, the version that it had before, or else 0
 */
public record ObjectDefinition(
    String key, Optional<View> view, Map<String, String> comments, long firstVersion) {
  public ObjectDefinition {
    comments = Collections.unmodifiableMap(new TreeMap<>(comments));
  }

  static ObjectDefinition empty(String key) {
    return new ObjectDefinition(key, Optional.empty(), Map.of(), 0);
  }

  ObjectDefinition withView(View other) {
    return new ObjectDefinition(key, Optional.of(other), comments, 0);
  }

  ObjectDefinition withFollowingView(View other) {
    return new ObjectDefinition(key, Optional.of(other), comments, definedAt());
  }

  /** The version with which its view was created or replaced, or 0 if it has none. */
  long definedAt() {
    return firstVersion != 0 ? firstVersion : view.map(View::version).orElse(0L);
  }

  ObjectDefinition withComment(String column, Optional<String> text) {
    Map<String, String> changed = new TreeMap<>(comments);
    changed.compute(column, (_, _) -> text.orElse(null));
    return new ObjectDefinition(key, view, changed, firstVersion);
  }

  /** {@code newName} gives a column's name from now on, or empty if it was dropped. */
  ObjectDefinition withColumnsRenamed(Function<String, Optional<String>> newName) {
    Map<String, String> kept = new TreeMap<>();
    comments.forEach(
        (column, text) -> newName.apply(column).ifPresent(name -> kept.put(name, text)));
    return new ObjectDefinition(key, view, kept, firstVersion);
  }

  ObjectDefinition copiedTo(String otherKey) {
    return new ObjectDefinition(
        otherKey, view.map(own -> own.named(StorageKeys.nameOf(otherKey))), comments, firstVersion);
  }

  /** The heap that it takes, as {@link MetadataSize} counts it. */
  long heapBytes() {
    return MetadataSize.OBJECT
        + MetadataSize.of(key)
        + view.map(ObjectDefinition::heapBytes).orElse(0L)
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
