package io.stowage.catalog.replay.stored;

import io.stowage.catalog.table.MetadataSize;
import io.stowage.model.table.View;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The published table or view that an object was before it was renamed or its columns were. After
 *
 * <pre>
 * ALTER TABLE t RENAME a TO x; ALTER TABLE t DROP b; ALTER TABLE t RENAME TO u
 * </pre>
 *
 * the ancestor of u is t, with the columns {a: x, b: dropped}.
 *
 * @param reshapedAt the catalog's sequence number at a transaction's first such change, or 0
 * @param columns the present names of its columns that have changed
 */
public record Ancestor(String name, long reshapedAt, Map<String, String> columns) {
  /** No column has this name. */
  private static final String DROPPED = "";

  public Ancestor {
    columns = Collections.unmodifiableMap(new TreeMap<>(columns));
  }

  public static Ancestor unchanged(String name) {
    return new Ancestor(name, 0, Map.of());
  }

  public Ancestor reshaped(LongSupplier sequence) {
    return reshapedAt != 0 ? this : new Ancestor(name, sequence.getAsLong(), columns);
  }

  /** {@code newNames} has the columns that change now, and is empty for one that is dropped. */
  public Ancestor withColumnsRenamed(Map<String, Optional<String>> newNames) {
    Map<String, String> next = new TreeMap<>(columns);
    newNames.keySet().stream()
        .filter(old -> !columns.containsValue(old))
        .forEach(old -> next.putIfAbsent(old, old));
    next.replaceAll(
        (_, present) -> newNames.getOrDefault(present, Optional.of(present)).orElse(DROPPED));
    return new Ancestor(name, reshapedAt, next);
  }

  /** The input of a view that meant the ancestor, now that it is called {@code presentName}. */
  public View.Input follow(View.Input input, String presentName) {
    return input.followed(
        presentName,
        column ->
            Optional.of(columns.getOrDefault(column, column)).filter(own -> !own.equals(DROPPED)));
  }

  public long heapBytes() {
    return MetadataSize.ENTRY
        + MetadataSize.of(name)
        + columns.entrySet().stream()
            .mapToLong(
                each ->
                    MetadataSize.ENTRY
                        + MetadataSize.of(each.getKey())
                        + MetadataSize.of(each.getValue()))
            .sum();
  }
}
