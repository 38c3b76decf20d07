package io.stowage.catalog.schema;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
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
      put(old.withFollowingView(retyped.get()));
    }
    return retyped.isPresent();
  }

  ObjectDefinition of(String key) {
    return Objects.requireNonNullElseGet(definitions.get(key), () -> ObjectDefinition.empty(key));
  }

  /** The keys of the views that name a table or a view, in any session and in no order. */
  Stream<String> readersOf(String name) {
    return readers.get(name).stream();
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

  void put(ObjectDefinition definition) {
    remove(definition.key());
    definitions.put(definition.key(), definition);
    bytes += definition.bytes();
    heapBytes += definition.heapBytes();
    inputsOf(definition).forEach(input -> readers.put(input, definition.key()));
  }

  void remove(String key) {
    ObjectDefinition old = definitions.remove(key);
    if (old != null) {
      bytes -= old.bytes();
      heapBytes -= old.heapBytes();
      inputsOf(old).forEach(input -> readers.remove(input, key));
    }
  }

  private static Stream<String> inputsOf(ObjectDefinition definition) {
    return definition.view().stream()
        .flatMap(view -> view.inputs().stream())
        .map(View.Input::relation);
  }
}
