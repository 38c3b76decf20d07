package io.stowage.catalog.access;

import io.stowage.catalog.job.Change;
import io.stowage.model.access.Principal;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.Users;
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
public final class Rights {
  /** The owner of a table. A table without such a record belongs to the admin. */
  public record Ownership(String table, String owner) {}

  final NavigableMap<String, User> users = new TreeMap<>();
  final Map<String, String> owners = new TreeMap<>();
  final NavigableSet<Grant> grants = new TreeSet<>();
  private final Predicate<String> tableExists;

  public Rights(
      List<User> users, List<Ownership> owners, List<Grant> grants, Predicate<String> tableExists) {
    this.users.put(Users.ADMIN, User.ADMIN);
    users.forEach(user -> this.users.put(user.name(), user));
    owners.forEach(each -> this.owners.put(each.table(), each.owner()));
    this.grants.addAll(grants);
    this.tableExists = tableExists;
  }

  public List<User> users() {
    return List.copyOf(users.values());
  }

  public List<Ownership> owners() {
    return owners.entrySet().stream()
        .map(each -> new Ownership(each.getKey(), each.getValue()))
        .toList();
  }

  public List<Grant> grants() {
    return List.copyOf(grants);
  }

  public Optional<User> find(String name) {
    return Optional.ofNullable(users.get(name));
  }

  public String ownerOf(String table) {
    return owners.getOrDefault(table, Users.ADMIN);
  }

  /** Throws unless the user has all the required privileges. */
  public void require(Principal principal, List<Need> needs) {
    User user = acting(principal);
    for (Need need : needs) {
      if (!meets(user, need)) {
        throw denial(need);
      }
    }
  }

  public boolean mayRead(Principal user, String table) {
    return allows(user, new Need(table, Need.Right.SELECT));
  }

  public boolean mayMake(Principal user, String table, Change change) {
    return allows(user, Need.of(table, change));
  }

  /**
   * Updates owners and grants for a change that is about to be published. A table that is replaced
   * keeps its owner and its grants.
   */
  public void follow(String user, String table, Change change) {
    if (change instanceof Change.Drop) {
      owners.remove(table);
      grants.subSet(firstOn(table), firstOn(table + Character.MIN_VALUE)).clear();
    } else if (!tableExists.test(table)) {
      owners.put(table, user);
    }
  }

  public Sight sight(Principal principal) {
    User user = acting(principal);
    return new Sight(
        user,
        has(user, Privilege.SELECT, Privilege.JOBS),
        tablesOpenTo(user, _ -> true),
        tablesOpenTo(user, Privilege.SELECT::equals));
  }

  /**
   * Returns the tables that the user owns or has one of these privileges on, or empty if that is
   * true of all tables.
   */
  private Optional<Set<String>> tablesOpenTo(User user, Predicate<Privilege> counts) {
    Set<String> tables = new TreeSet<>();
    grants.stream()
        .filter(
            grant -> grant.grantee().equals(user.name()) || grant.grantee().equals(Users.PUBLIC))
        .filter(grant -> counts.test(grant.privilege()))
        .forEach(grant -> tables.add(grant.table()));
    if (user.superuser() || tables.contains(Grant.ALL_TABLES)) {
      return Optional.empty();
    }
    ownedBy(user.name()).forEach(tables::add);
    return Optional.of(tables);
  }

  /**
   * Returns the user, or throws if that user has been dropped. A session can outlive its user, but
   * it can do nothing more, even if a new user is created under the same name.
   */
  public User acting(Principal principal) {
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

  boolean has(User user, Privilege privilege, String table) {
    return owns(user, table)
        || (!table.equals(Privilege.JOBS) && isGranted(user, privilege, Grant.ALL_TABLES))
        || isGranted(user, privilege, table);
  }

  private boolean allows(Principal principal, Need need) {
    return find(principal).filter(user -> meets(user, need)).isPresent();
  }

  private Optional<User> find(Principal principal) {
    return find(principal.name()).filter(user -> user.since() == principal.since());
  }

  private boolean meets(User user, Need need) {
    return switch (need.right()) {
          case NONE -> true;
          case SELECT -> has(user, Privilege.SELECT, need.table());
          case INSERT -> has(user, Privilege.INSERT, need.table());
          case OWNERSHIP -> owns(user, need.table());
        }
        || !exists(need.table());
  }

  private boolean owns(User user, String table) {
    return user.superuser() || ownerOf(table).equals(user.name());
  }

  private boolean isGranted(User user, Privilege privilege, String table) {
    return grants.contains(new Grant(table, user.name(), privilege))
        || grants.contains(new Grant(table, Users.PUBLIC, privilege));
  }

  private StowageException denial(Need need) {
    String owner = ownerOf(need.table());
    return new StowageException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        need.right() == Need.Right.OWNERSHIP
            ? "must be owner of table \"%s\", which belongs to \"%s\""
                .formatted(need.table(), owner)
            : "permission denied for table \"%s\"; ask \"%s\" to GRANT %s on it"
                .formatted(need.table(), owner, need.right()));
  }

  private static Grant firstOn(String table) {
    return new Grant(table, "", Privilege.SELECT);
  }
}
