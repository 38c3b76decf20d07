package io.stowage.catalog.schema;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Stores the definitions of schemas and views, and the comments on all objects, by key. */
public final class ObjectDefinitionStore {
  private static final long MOST_BYTES = 128 << 20;

  private final NavigableMap<String, ObjectDefinition> definitions = new TreeMap<>();
  private long bytes;

  public ObjectDefinitionStore(List<ObjectDefinition> stored) {
    stored.forEach(this::put);
  }

  /** A view, by key. */
  public NavigableMap<String, ObjectDefinition> all() {
    return Collections.unmodifiableNavigableMap(definitions);
  }

  /** Whether there is a schema or a view with this key, or a table with comments. */
  public boolean has(String key) {
    return definitions.containsKey(key);
  }

  ObjectDefinition of(String key) {
    return Objects.requireNonNullElseGet(definitions.get(key), () -> ObjectDefinition.empty(key));
  }

  /** Throws if storing this would make the catalog too large. */
  void requireRoomFor(ObjectDefinition definition) {
    long growth = definition.bytes() - (has(definition.key()) ? of(definition.key()).bytes() : 0);
    if (growth > 0 && bytes + growth > MOST_BYTES) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "schemas, views and comments may take %,d bytes in all; drop some".formatted(MOST_BYTES));
    }
  }

  void put(ObjectDefinition definition) {
    remove(definition.key());
    definitions.put(definition.key(), definition);
    bytes += definition.bytes();
  }

  void remove(String key) {
    ObjectDefinition old = definitions.remove(key);
    bytes -= old == null ? 0 : old.bytes();
  }
}
