package io.stowage.catalog.job;

import io.stowage.model.schema.ObjectNames;
import java.util.List;
import java.util.function.Predicate;

/**
 * The schema in which a keyed job found a name that it gave without one. It is kept with the key
 * unless it is public.
 *
 * <p>Under {@code search_path = mine, public}, {@code INSERT INTO t} is another write once {@code
 * mine.t} has come to hide {@code public.t}. But it is still a repeat if the table that it meant
 * has been dropped or renamed, whatever it would mean now. So meanings cannot be part of a digest.
 *
 * @param path tells apart the search paths of one transaction
 */
public record NameMeaning(int path, String name, Use use, String schema) {
  /** What the job does under the name. */
  public enum Use {
    READ,
    WRITE,
    CREATE,
    /** Stands for more names than can be kept. Its name is their digest. */
    TOO_MANY
  }

  public String object() {
    return ObjectNames.of(schema, name);
  }

  /** What the same use of the name meant in another sending. */
  NameMeaning among(List<NameMeaning> others) {
    return others.stream()
        .filter(other -> other.path == path && other.name.equals(name) && other.use == use)
        .findFirst()
        .orElseGet(() -> new NameMeaning(path, name, use, ObjectNames.PUBLIC_SCHEMA));
  }

  /**
   * Whether a later sending means another object, and not only because this one is gone. A repeat
   * on a new connection has lost the temporary tables that it read. But a write to one of them
   * published nothing, and so cannot stand for a write to a published table.
   */
  boolean isDisplacedBy(NameMeaning later, boolean isSameSession, Predicate<String> exists) {
    boolean isOutOfSight = ObjectNames.isTemporary(object()) && !isSameSession;
    boolean stands = isOutOfSight ? use != Use.READ : exists.test(object());
    return !equals(later) && stands && (use == Use.CREATE || exists.test(later.object()));
  }
}
