package io.stowage.catalog.access;

import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Finds the tables that the system tables list for a user. */
public record VisibilityFinder(AccessControl access) {
  /**
   * Decides what the user is shown of the system tables.
   *
   * @param nameOf gives the name of each key that the user's session sees
   * @param hasSchemas whether there are any beside public
   */
  public SystemTableVisibility visibilityFor(
      UserIdentity principal, Function<String, Optional<String>> nameOf, boolean hasSchemas) {
    CatalogUser user = access.requireUser(principal);
    SystemTableVisibility own = withoutTables(principal);
    return new SystemTableVisibility(
        own.user(),
        own.role(),
        own.allJobs(),
        tablesOpenTo(user, _ -> true, nameOf, hasSchemas),
        tablesOpenTo(
            user,
            Privilege.SELECT::equals,
            key -> nameOf.apply(key).filter(_ -> access.mayRead(principal, key)),
            hasSchemas),
        access.owners().stream()
            .filter(each -> each.boundsKnownTo().isPresent())
            .map(TableOwnership::table)
            .filter(
                key ->
                    access.bounds().hidesBoundsFrom(user.name(), key)
                        && access.mayRead(principal, key))
            .flatMap(key -> nameOf.apply(key).stream())
            .collect(Collectors.toSet()));
  }

  public SystemTableVisibility withoutTables(UserIdentity principal) {
    CatalogUser user = access.requireUser(principal);
    CatalogUser login = access.requireLogin(principal);
    return new SystemTableVisibility(
        login.withLogin(login.password(), user.superuser()),
        principal.role(),
        access.has(user, Privilege.SELECT, Privilege.JOBS),
        Optional.of(Set.of()),
        Optional.of(Set.of()),
        Set.of());
  }

  /**
   * Returns the tables that the user owns or has one of these privileges on, or empty if that is
   * true of all tables.
   */
  private Optional<Set<String>> tablesOpenTo(
      CatalogUser user,
      Predicate<Privilege> counts,
      Function<String, Optional<String>> nameOf,
      boolean hasSchemas) {
    Set<String> tables = new TreeSet<>();
    Set<String> grantees = access.roles().granteesFor(user).collect(Collectors.toSet());
    access.grants().grants.stream()
        .filter(grant -> grantees.contains(grant.grantee()))
        .filter(grant -> counts.test(grant.privilege()))
        .forEach(grant -> nameOf.apply(grant.table()).ifPresent(tables::add));
    if (user.superuser() || (!hasSchemas && tables.contains(TableGrant.ALL_TABLES))) {
      return Optional.empty();
    }
    access.owners().stream()
        .filter(each -> grantees.contains(each.owner()))
        .forEach(each -> nameOf.apply(each.table()).ifPresent(tables::add));
    return Optional.of(tables);
  }
}
