package io.stowage.catalog.access;

import io.stowage.model.access.Privilege;
import io.stowage.model.external.Location;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A location, with the users who may use it besides superusers.
 *
 * @param readers those who have SELECT on it, perhaps including PUBLIC
 * @param writers those who have INSERT
 */
public record GrantedLocation(Location location, List<String> readers, List<String> writers) {
  public GrantedLocation {
    readers = readers.stream().distinct().sorted().toList();
    writers = writers.stream().distinct().sorted().toList();
  }

  boolean isGrantedToAny(Set<String> grantees, Privilege privilege) {
    return (privilege == Privilege.SELECT ? readers : writers)
        .stream().anyMatch(grantees::contains);
  }

  /** This location, with a change to the grantees of each of these privileges. */
  GrantedLocation changing(List<Privilege> privileges, UnaryOperator<Stream<String>> change) {
    return new GrantedLocation(
        location,
        privileges.contains(Privilege.SELECT) ? change.apply(readers.stream()).toList() : readers,
        privileges.contains(Privilege.INSERT) ? change.apply(writers.stream()).toList() : writers);
  }
}
