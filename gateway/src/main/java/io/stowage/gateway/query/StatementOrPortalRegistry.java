package io.stowage.gateway.query;

import io.stowage.gateway.wire.ClientMemoryPool.SessionMemory;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A session's prepared statements, or its portals, by name. As in PostgreSQL, the unnamed one can
 * be replaced at any time, while a named one must be closed before its name is used again.
 */
final class StatementOrPortalRegistry<T> {
  private static final int MAX_ENTRIES = 4096;

  private record Entry<T>(T value, long bytes) {}

  private final String kind;
  private final SqlState missing;
  private final SqlState taken;
  private final SessionMemory memory;
  private final Consumer<T> release;
  private final Map<String, Entry<T>> entries = new HashMap<>();

  StatementOrPortalRegistry(
      String kind, SqlState missing, SqlState taken, SessionMemory memory, Consumer<T> release) {
    this.kind = kind;
    this.missing = missing;
    this.taken = taken;
    this.memory = memory;
    this.release = release;
  }

  /**
   * Checks that a name can be used. The unnamed object is closed at once, so that if creating its
   * successor fails, the old one is not run by mistake.
   */
  void makeAvailable(String name) {
    if (name.isEmpty()) {
      remove(name);
    } else if (entries.containsKey(name)) {
      throw new StowageException(
          taken, "the %s \"%s\" exists already; close it first".formatted(kind, name));
    }
  }

  /**
   * Stores a value under a name that {@link #makeAvailable} has accepted, if the session has memory
   * for it.
   */
  void put(String name, T value, long bytes) {
    if (entries.size() >= MAX_ENTRIES) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a connection may keep %d %ss; close some".formatted(MAX_ENTRIES, kind));
    }
    memory.reserveOrWait(bytes);
    entries.put(name, new Entry<>(value, bytes));
  }

  T get(String name) {
    Entry<T> entry = entries.get(name);
    if (entry == null) {
      throw new StowageException(missing, "there is no %s \"%s\"".formatted(kind, name));
    }
    return entry.value();
  }

  Optional<T> find(String name) {
    return Optional.ofNullable(entries.get(name)).map(Entry::value);
  }

  void remove(String name) {
    Entry<T> entry = entries.remove(name);
    if (entry != null) {
      memory.release(entry.bytes());
      release.accept(entry.value());
    }
  }

  /** Fails if there is no object of this name. */
  void removeExisting(String name) {
    var _ = get(name);
    remove(name);
  }

  /** Removes all but the unnamed object. */
  void removeNamed() {
    entries.keySet().stream().filter(name -> !name.isEmpty()).toList().forEach(this::remove);
  }

  void removeIf(Predicate<T> unwanted) {
    List.copyOf(entries.keySet()).stream()
        .filter(name -> unwanted.test(get(name)))
        .forEach(this::remove);
  }
}
