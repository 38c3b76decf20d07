package io.stowage.catalog.nightrecord;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.Set;

/**
 * The units of a table that a write has changed. A unit is the hash of a subpartition's value, or
 * {@link #ALL}.
 *
 * @param scheme tells the subpartitioning for which the hashes hold
 * @param added those that have got rows
 * @param edited those that have lost rows
 * @param fresh those that are known to have been empty, and so need no old version to be put back
 */
public record TouchedUnits(long scheme, Set<Long> added, Set<Long> edited, Set<Long> fresh) {
  public static final long ALL = 0;
  public static final Set<Long> EVERYTHING = Set.of(ALL);
  public static final TouchedUnits NONE = new TouchedUnits(0, Set.of(), Set.of(), Set.of());
  public static final TouchedUnits WHOLE = new TouchedUnits(0, Set.of(), EVERYTHING, Set.of());

  private static final int MOST = 1000;

  public TouchedUnits {
    added = bounded(added);
    edited = bounded(edited);
    fresh = fresh.size() > MOST ? Set.of() : ImmutableSortedSet.copyOf(fresh);
  }

  private static Set<Long> bounded(Set<Long> units) {
    return units.size() > MOST || units.contains(ALL)
        ? EVERYTHING
        : ImmutableSortedSet.copyOf(units);
  }

  public static boolean overlap(Set<Long> some, Set<Long> others) {
    return !some.isEmpty()
        && !others.isEmpty()
        && (some.contains(ALL) || others.contains(ALL) || !Collections.disjoint(some, others));
  }

  /** Whether all rows of the unit are within these units. */
  public static boolean covers(Set<Long> units, long unit) {
    return units.contains(ALL) || units.contains(unit);
  }

  public Set<Long> all() {
    return added.contains(ALL) || edited.contains(ALL) ? EVERYTHING : Sets.union(added, edited);
  }

  public boolean touches(long unit) {
    return overlap(all(), Set.of(unit));
  }

  /** The same, for a table that has this subpartitioning now. */
  public TouchedUnits under(long present) {
    return scheme == present
        ? this
        : new TouchedUnits(
            present, coarse(added), coarse(edited), fresh.contains(ALL) ? EVERYTHING : Set.of());
  }

  private static Set<Long> coarse(Set<Long> units) {
    return units.isEmpty() ? units : EVERYTHING;
  }

  /** Those of this write and the next together. */
  public TouchedUnits then(TouchedUnits next) {
    if (next.all().isEmpty()) {
      return this;
    }
    TouchedUnits first = under(next.scheme);
    return new TouchedUnits(
        next.scheme,
        Sets.union(first.added, next.added),
        Sets.union(first.edited, next.edited),
        Sets.union(first.fresh, Sets.filter(next.fresh, unit -> !first.touches(unit))));
  }

  public TouchedUnits withFresh(Set<Long> other) {
    return new TouchedUnits(scheme, added, edited, other);
  }
}
