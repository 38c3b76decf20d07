package io.stowage.catalog.access;

import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.Privilege;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Stores the locations and their grants, and executes the commands that change them. */
public final class LocationRegistry {
  private static final int MAX_LOCATIONS = 1000;

  private final Map<String, GrantedLocation> byName = new TreeMap<>();

  /** Adds the locations of a snapshot. */
  public void restore(List<GrantedLocation> locations) {
    locations.forEach(each -> byName.put(each.location().name(), each));
  }

  public List<GrantedLocation> all() {
    return List.copyOf(byName.values());
  }

  /** The locations on which a superuser, or any of these grantees, has a privilege. */
  List<UsableLocation> usableBy(boolean superuser, Set<String> grantees) {
    return byName.values().stream()
        .map(
            each ->
                new UsableLocation(
                    each,
                    superuser || each.isGrantedToAny(grantees, Privilege.SELECT),
                    superuser || each.isGrantedToAny(grantees, Privilege.INSERT)))
        .filter(usable -> usable.readable() || usable.writable())
        .toList();
  }

  /** The caller has checked that a superuser sent the command, and that its grantees exist. */
  void execute(AccessCommand.LocationCommand command) {
    switch (command) {
      case AccessCommand.CreateLocation(Location location, boolean replace) ->
          create(location, replace);
      case AccessCommand.DropLocation(String name, boolean ifExists, boolean _) ->
          byName.remove(ifExists ? name : existing(name).location().name());
      case AccessCommand.ChangeLocationGrants change ->
          byName.put(
              change.location(),
              existing(change.location())
                  .changing(
                      change.kinds(),
                      old ->
                          change.revoke()
                              ? old.filter(name -> !change.grantees().contains(name))
                              : Stream.concat(old, change.grantees().stream())));
    }
  }

  /** Gives a location other options, and keeps its grants. */
  public void replace(Location location) {
    create(location, true);
  }

  void forgetUser(String user) {
    List<Privilege> both = List.of(Privilege.SELECT, Privilege.INSERT);
    byName.replaceAll(
        (_, each) -> each.changing(both, old -> old.filter(name -> !name.equals(user))));
  }

  /** A location that is replaced keeps its grants, so that its credentials can be rotated. */
  private void create(Location location, boolean replace) {
    GrantedLocation old = byName.get(location.name());
    if (old != null && !replace) {
      throw new StowageException(
          SqlState.DUPLICATE_OBJECT,
          location + " already exists; drop it, or use CREATE OR REPLACE");
    }
    if (old == null && byName.size() >= MAX_LOCATIONS) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a cluster may have %d locations; drop some".formatted(MAX_LOCATIONS));
    }
    byName.put(
        location.name(),
        old == null
            ? new GrantedLocation(location, List.of(), List.of())
            : new GrantedLocation(location, old.readers(), old.writers()));
  }

  private GrantedLocation existing(String name) {
    GrantedLocation found = byName.get(name);
    if (found == null) {
      throw new StowageException(
          SqlState.UNDEFINED_OBJECT, "location \"%s\" does not exist".formatted(name));
    }
    return found;
  }
}
