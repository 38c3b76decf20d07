package io.stowage.sql.pgcatalog;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The objects of one kind that a query sees, by name and by OID. */
final class ListedObjects<T> {
  private final List<T> sorted;
  private final Map<String, T> byName = new HashMap<>();
  private final Map<Long, T> byOid = new HashMap<>();
  private final ToLongFunction<T> oidOf;

  ListedObjects(Stream<T> all, Function<T, String> nameOf, ToLongFunction<T> oidOf) {
    this.oidOf = oidOf;
    sorted = all.sorted(Comparator.comparing(nameOf)).toList();
    for (T object : sorted) {
      byName.putIfAbsent(nameOf.apply(object), object);
      byOid.put(oidOf.applyAsLong(object), object);
    }
  }

  /** In the order of their names. The indexes of two tables may have the same one. */
  Collection<T> all() {
    return sorted;
  }

  /** The OID of the object with this name, or 0 if there is none. */
  long oidOf(String name) {
    return named(name).map(oidOf::applyAsLong).orElse(0L);
  }

  Optional<T> withOid(long oid) {
    return Optional.ofNullable(byOid.get(oid));
  }

  Optional<T> named(String name) {
    return Optional.ofNullable(byName.get(name));
  }
}
