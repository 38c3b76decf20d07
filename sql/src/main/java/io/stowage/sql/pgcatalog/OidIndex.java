package io.stowage.sql.pgcatalog;

import com.google.common.hash.Hashing;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Gives OIDs to the objects of one kind. A client takes an OID from one query to the next, perhaps
 * on another coordinator, and the catalog stores none. So an OID is a hash of the object's name.
 * Where two collide, the later name takes the next free number.
 */
final class OidIndex<T> {
  /** PostgreSQL's own objects have lower OIDs, and some drivers read an OID as a signed integer. */
  private static final int FIRST_OID = 16_384;

  private final Map<String, Long> oids = new HashMap<>();
  private final Map<Long, T> objects = new LinkedHashMap<>();

  /** {@code wellKnown} are the OIDs that are the same in every PostgreSQL, by name. */
  OidIndex(String kind, Stream<T> all, Function<T, String> nameOf, Map<String, Integer> wellKnown) {
    SortedMap<String, T> byName = new TreeMap<>();
    all.forEach(object -> byName.putIfAbsent(nameOf.apply(object), object));
    byName.forEach(
        (name, object) -> {
          int hash = Hashing.murmur3_32_fixed().hashUnencodedChars(kind + " " + name).asInt();
          long oid =
              wellKnown.getOrDefault(
                  name, FIRST_OID + Math.floorMod(hash, Integer.MAX_VALUE - 2 * FIRST_OID));
          while (objects.putIfAbsent(oid, object) != null) {
            oid++;
          }
          oids.put(name, oid);
        });
  }

  /** In the order of their names. */
  Collection<T> all() {
    return objects.values();
  }

  /** The OID of the object with this name, or 0 if there is none. */
  long oidOf(String name) {
    return oids.getOrDefault(name, 0L);
  }

  Optional<T> withOid(long oid) {
    return Optional.ofNullable(objects.get(oid));
  }

  Optional<T> named(String name) {
    return withOid(oidOf(name));
  }
}
