package io.stowage.gateway.query;

import io.stowage.gateway.wire.ClientMemory.SessionMemory;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What a client has made and named. The empty name may be given anew; any other must be closed
 * first.
 */
final class Named<T> {
  private static final int MAX_ENTRIES = 4096;

  private record Entry<T>(T value, long bytes) {}

  private final String kind;
  private final SqlState missing;
  private final SqlState taken;
  private final SessionMemory memory;
  private final Consumer<T> release;
  private final Map<String, Entry<T>> entries = new HashMap<>();

  Named(String kind, SqlState missing, SqlState taken, SessionMemory memory, Consumer<T> release) {
    this.kind = kind;
    this.missing = missing;
    this.taken = taken;
    this.memory = memory;
    this.release = release;
  }

  /**
   * Frees the empty name at once, so that if its successor fails, nothing stale is found under it.
   */
  void vacate(String name) {
    if (name.isEmpty()) {
      remove(name);
    } else if (entries.containsKey(name)) {
      throw new StowageException(
          taken, "the %s \"%s\" exists already; close it first".formatted(kind, name));
    }
  }

  /** Keeps a value under a vacated name, if the session has room for its bytes. */
  void put(String name, T value, long bytes) {
    if (entries.size() >= MAX_ENTRIES) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a connection may keep %d %ss; close some".formatted(MAX_ENTRIES, kind));
    }
    memory.reserve(bytes);
    entries.put(name, new Entry<>(value, bytes));
  }

  T get(String name) {
    Entry<T> entry = entries.get(name);
    if (entry == null) {
      throw new StowageException(missing, "there is no %s \"%s\"".formatted(kind, name));
    }
    return entry.value();
  }

  void remove(String name) {
    Entry<T> entry = entries.remove(name);
    if (entry != null) {
      memory.release(entry.bytes());
      release.accept(entry.value());
    }
  }

  void clear() {
    List.copyOf(entries.keySet()).forEach(this::remove);
  }
}
