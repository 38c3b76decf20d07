package io.stowage.catalog.access;

import io.stowage.catalog.job.TableChange;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Stores the users, the owners of tables and the grants, and decides from them what a user may do.
 */
public final class AccessControl {
  /** The owner of a table. A table without such a record belongs to the admin. */
  public record TableOwnership(String table, String owner) {}

  private final LocationRegistry locations = new LocationRegistry();
  final NavigableMap<String, CatalogUser> users = new TreeMap<>();
  final Map<String, String> owners = new TreeMap<>();
  final NavigableSet<TableGrant> grants = new TreeSet<>();
  private final Predicate<String> tableExists;

  public AccessControl(
      List<CatalogUser> users,
      List<TableOwnership> owners,
      List<TableGrant> grants,
      Predicate<String> tableExists) {
    this.users.put(BuiltInUsers.ADMIN, CatalogUser.ADMIN);
    users.forEach(user -> this.users.put(user.name(), user));
    owners.forEach(each -> this.owners.put(each.table(), each.owner()));
    this.grants.addAll(grants);
    this.tableExists = tableExists;
  }

  public List<CatalogUser> users() {
    return List.copyOf(users.values());
  }

  public List<TableOwnership> owners() {
    return owners.entrySet().stream()
        .map(each -> new TableOwnership(each.getKey(), each.getValue()))
        .toList();
  }

  public List<TableGrant> grants() {
    return List.copyOf(grants);
  }

  public LocationRegistry locations() {
    return locations;
  }

  public Optional<CatalogUser> find(String name) {
    return Optional.ofNullable(users.get(name));
  }

  public String ownerOf(String table) {
    return owners.getOrDefault(table, BuiltInUsers.ADMIN);
  }

  /** Throws unless the user has all the required privileges. */
  public void require(UserIdentity principal, List<RequiredPrivilege> needs) {
    CatalogUser user = requireUser(principal);
    for (RequiredPrivilege required : needs) {
      if (!meets(user, required)) {
        throw denial(required);
      }
    }
  }

  public boolean mayRead(UserIdentity user, String table) {
    return allows(user, new RequiredPrivilege(table, RequiredPrivilege.Right.SELECT));
  }

  public boolean mayChange(UserIdentity user, String table, TableChange change) {
    List<Privilege> named =
        change instanceof TableChange.ChangeRows rows ? rows.privileges() : List.of();
    return allows(user, RequiredPrivilege.of(table, change))
        && named.stream()
            .allMatch(privilege -> allows(user, RequiredPrivilege.of(table, privilege)));
  }

  /**
   * Whether a job may pin a table. An UPDATE or DELETE that names no column pins its target without
   * needing SELECT.
   */
  public boolean mayPin(UserIdentity user, String table, Optional<String> target) {
    return mayRead(user, table)
        || (target.equals(Optional.of(table))
            && Stream.of(Privilege.UPDATE, Privilege.DELETE)
                .anyMatch(privilege -> allows(user, RequiredPrivilege.of(table, privilege))));
  }

  /**
   * Updates owners and grants for a change that is about to be published. A table that is replaced
   * keeps its owner and its grants.
   */
  public void recordChange(String user, String table, TableChange change) {
    if (change instanceof TableChange.Drop) {
      owners.remove(table);
      grants.subSet(firstOn(table), firstOn(table + Character.MIN_VALUE)).clear();
    } else if (!tableExists.test(table)) {
      owners.put(table, user);
    }
  }

  public SystemTableVisibility visibilityFor(UserIdentity principal) {
    CatalogUser user = requireUser(principal);
    return new SystemTableVisibility(
        user,
        has(user, Privilege.SELECT, Privilege.JOBS),
        tablesOpenTo(user, _ -> true),
        tablesOpenTo(user, Privilege.SELECT::equals));
  }

  /**
   * Returns the tables that the user owns or has one of these privileges on, or empty if that is
   * true of all tables.
   */
  private Optional<Set<String>> tablesOpenTo(CatalogUser user, Predicate<Privilege> counts) {
    Set<String> tables = new TreeSet<>();
    grants.stream()
        .filter(
            grant ->
                grant.grantee().equals(user.name()) || grant.grantee().equals(BuiltInUsers.PUBLIC))
        .filter(grant -> counts.test(grant.privilege()))
        .forEach(grant -> tables.add(grant.table()));
    if (user.superuser() || tables.contains(TableGrant.ALL_TABLES)) {
      return Optional.empty();
    }
    ownedBy(user.name()).forEach(tables::add);
    return Optional.of(tables);
  }

  /**
   * Returns the user, or throws if that user has been dropped. A session can outlive its user, but
   * it can do nothing more, even if a new user is created under the same name.
   */
  public CatalogUser requireUser(UserIdentity principal) {
    return find(principal)
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.INVALID_AUTHORIZATION,
                    "user \"%s\" has been dropped; log in as another".formatted(principal.name())));
  }

  boolean exists(String table) {
    return tableExists.test(table);
  }

  public Stream<String> ownedBy(String name) {
    return owners.entrySet().stream()
        .filter(each -> each.getValue().equals(name))
        .map(Map.Entry::getKey);
  }

  boolean has(CatalogUser user, Privilege privilege, String table) {
    return owns(user, table)
        || (!table.equals(Privilege.JOBS) && isGranted(user, privilege, TableGrant.ALL_TABLES))
        || isGranted(user, privilege, table);
  }

  private boolean allows(UserIdentity principal, RequiredPrivilege required) {
    return find(principal).filter(user -> meets(user, required)).isPresent();
  }

  private Optional<CatalogUser> find(UserIdentity principal) {
    return principal.equals(UserIdentity.SYSTEM)
        ? Optional.of(CatalogUser.SYSTEM)
        : find(principal.name()).filter(user -> user.since() == principal.since());
  }

  private boolean meets(CatalogUser user, RequiredPrivilege required) {
    return switch (required.right()) {
          case NONE -> true;
          case SELECT -> has(user, Privilege.SELECT, required.table());
          case INSERT -> has(user, Privilege.INSERT, required.table());
          case UPDATE -> has(user, Privilege.UPDATE, required.table());
          case DELETE -> has(user, Privilege.DELETE, required.table());
          case TRUNCATE -> has(user, Privilege.TRUNCATE, required.table());
          case OWNERSHIP -> owns(user, required.table());
        }
        || !exists(required.table());
  }

  private boolean owns(CatalogUser user, String table) {
    return user.superuser() || ownerOf(table).equals(user.name());
  }

  private boolean isGranted(CatalogUser user, Privilege privilege, String table) {
    return grants.contains(new TableGrant(table, user.name(), privilege))
        || grants.contains(new TableGrant(table, BuiltInUsers.PUBLIC, privilege));
  }

  private StowageException denial(RequiredPrivilege required) {
    String owner = ownerOf(required.table());
    return new StowageException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        required.right() == RequiredPrivilege.Right.OWNERSHIP
            ? "must be owner of table \"%s\", which belongs to \"%s\""
                .formatted(required.table(), owner)
            : "permission denied for table \"%s\"; ask \"%s\" to GRANT %s on it"
                .formatted(required.table(), owner, required.right()));
  }

  private static TableGrant firstOn(String table) {
    return new TableGrant(table, "", Privilege.SELECT);
  }
}
