package io.stowage.catalog.schema;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.table.View;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Stores the definitions of schemas and views, and the comments on all objects, by key. */
public final class ObjectDefinitionStore {
  static final long MOST_BYTES = 128 << 20;

  private final NavigableMap<String, ObjectDefinition> definitions = new TreeMap<>();

  /** The keys of the views that name each table or view. */
  private final SetMultimap<String, String> readers = HashMultimap.create();

  private long bytes;
  private long heapBytes;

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

  /**
   * Returns false if the view is not at this version. It keeps the version, since plans are made of
   * its text, and not of the types that it is listed with.
   */
  public boolean retypeView(String key, long version, List<Field> fields) {
    ObjectDefinition old = of(key);
    Optional<View> retyped =
        old.view().filter(view -> view.version() == version).map(view -> view.withFields(fields));
    if (retyped.isPresent()) {
      put(old.withView(retyped.get(), old.inputIds()));
    }
    return retyped.isPresent();
  }

  public void setDialects(View.Dialect dialect) {
    for (ObjectDefinition old : List.copyOf(definitions.values())) {
      old.view().ifPresent(view -> put(old.withView(view.in(dialect), old.inputIds())));
    }
  }

  public ObjectDefinition of(String key) {
    return Objects.requireNonNullElseGet(definitions.get(key), () -> ObjectDefinition.empty(key));
  }

  /**
   * The keys of the views that have this {@linkplain StorageKeys#referenceTo reference}, in any
   * session and in no order.
   */
  public Stream<String> readersOf(String reference) {
    return readers.get(reference).stream();
  }

  boolean hasReaders(String reference) {
    return readers.containsKey(reference);
  }

  long bytes() {
    return bytes;
  }

  long bytesOf(String key) {
    return has(key) ? of(key).bytes() : 0;
  }

  long heapBytes() {
    return heapBytes;
  }

  long heapBytesOf(String key) {
    return has(key) ? of(key).heapBytes() : 0;
  }

  /** Throws if storing this would make the catalog too large. */
  void requireRoomFor(ObjectDefinition definition) {
    long growth = definition.bytes() - bytesOf(definition.key());
    if (growth > 0 && bytes + growth > MOST_BYTES) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "schemas, views and comments may take %,d bytes in all; drop some".formatted(MOST_BYTES));
    }
  }

  public void put(ObjectDefinition definition) {
    remove(definition.key());
    definitions.put(definition.key(), definition);
    bytes += definition.bytes();
    heapBytes += definition.heapBytes();
    definition.references().forEach(input -> readers.put(input, definition.key()));
  }

  void remove(String key) {
    ObjectDefinition old = definitions.remove(key);
    if (old != null) {
      bytes -= old.bytes();
      heapBytes -= old.heapBytes();
      old.references().forEach(input -> readers.remove(input, key));
    }
  }
}
