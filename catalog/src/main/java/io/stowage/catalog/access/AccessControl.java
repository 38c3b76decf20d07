package io.stowage.catalog.access;

import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.DefaultGrant;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.Table;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stores the users, the owners of tables and the grants, and decides from them what a user may do.
 * Views and schemas have owners and grants in the same way. All are found by their {@linkplain
 * StorageKeys keys}.
 */
public final class AccessControl {
  /**
   * The owner of a table. A table without such a record belongs to the admin.
   *
   * @param claimed whether an ordinary user chose its name, and no superuser has confirmed its
   *     owner since. See {@link #claimantAgainst}.
   * @param boundsKnownTo if its range bounds were taken from other tables, the user who could read
   *     those. They are keys of rows that a GRANT on this table does not cover.
   */
  public record TableOwnership(
      String table, String owner, boolean claimed, Optional<String> boundsKnownTo) {}

  public static final int MAX_GRANTS = 100_000;

  private static final int MAX_EXPECTED_NAMES = 10_000;

  private final LocationRegistry locations = new LocationRegistry();
  private final PoolRegistry pools = new PoolRegistry();
  final NavigableMap<String, CatalogUser> users = new TreeMap<>();
  private final RoleGraph roles = new RoleGraph(users);
  private final Map<String, TableOwnership> owners = new TreeMap<>();
  final NavigableSet<TableGrant> grants = new TreeSet<>();
  private final SequencedSet<String> expectedNames = new LinkedHashSet<>();

  /** The published objects that have got grants in the present command. */
  private final Set<String> newlyGranted = new TreeSet<>();

  private final ObjectDirectory directory;
  private final Predicate<String> tableExists;

  public AccessControl(
      List<CatalogUser> users,
      List<TableOwnership> owners,
      List<TableGrant> grants,
      List<String> expectedNames,
      ObjectDirectory directory,
      Predicate<String> tableExists) {
    this.directory = directory;
    this.users.put(BuiltInUsers.ADMIN, CatalogUser.ADMIN);
    users.forEach(user -> this.users.put(user.name(), user));
    owners.forEach(each -> this.owners.put(each.table(), each));
    this.grants.addAll(grants);
    this.expectedNames.addAll(expectedNames);
    this.tableExists = tableExists;
  }

  public List<CatalogUser> users() {
    return List.copyOf(users.values());
  }

  public List<TableOwnership> owners() {
    return List.copyOf(owners.values());
  }

  public List<TableGrant> grants() {
    return List.copyOf(grants);
  }

  /**
   * The names under which a superuser may expect his own table and find an ordinary user's, oldest
   * first. They outlive the tables, since a DROP is how she exchanges them.
   */
  public List<String> expectedNames() {
    return List.copyOf(expectedNames);
  }

  public boolean isExpected(String name) {
    return expectedNames.contains(name);
  }

  public void expect(String name) {
    expectedNames.addLast(name);
    if (expectedNames.size() > MAX_EXPECTED_NAMES) {
      expectedNames.removeFirst();
    }
  }

  public int countGrants() {
    return grants.size();
  }

  public int countGrantsOn(String key) {
    return grantsOn(key).size();
  }

  public PoolRegistry pools() {
    return pools;
  }

  public LocationRegistry locations() {
    return locations;
  }

  public RoleGraph roles() {
    return roles;
  }

  /** With the limits that the user has from its roles. */
  public Optional<CatalogUser> find(String name) {
    return Optional.ofNullable(users.get(name)).map(roles::withInheritedLimits);
  }

  /** The user's own pool, or else that of the nearest role that has one. */
  public String poolOf(String user) {
    return pools.poolOfFirst(roles.rolesOf(user));
  }

  /** The locations on which a user has any privilege. */
  public List<UsableLocation> locationsOf(UserIdentity principal) {
    CatalogUser user = requireUser(principal);
    return locations.usableBy(
        user.superuser(), roles.granteesFor(user).collect(Collectors.toSet()));
  }

  /** Whether the user has the rights of this owner of a dropped table. */
  public boolean actsFor(UserIdentity principal, UserIdentity owner) {
    return find(principal)
        .filter(
            user ->
                user.superuser()
                    || (find(owner).isPresent() && inherits(user.name(), owner.name())))
        .isPresent();
  }

  /** Whether the user is this role, or has its rights as a member. */
  public boolean inherits(String user, String role) {
    return user.equals(role) || roles.inheritedBy(user).contains(role);
  }

  public String ownerOf(String table) {
    return ownership(table).owner();
  }

  private TableOwnership ownership(String key) {
    TableOwnership found = owners.get(key);
    return found == null
        ? new TableOwnership(key, BuiltInUsers.ADMIN, false, Optional.empty())
        : found;
  }

  /** Throws unless the user has all the required privileges. */
  public void require(UserIdentity principal, List<RequiredPrivilege> needs) {
    CatalogUser user = requireUser(principal);
    for (RequiredPrivilege required : needs) {
      if (!meets(user, required)) {
        throw denial(user, required);
      }
    }
  }

  /** What the user would need CREATE on to take a name, unless its schema is an ordinary one. */
  public static Optional<String> openObjectFor(String name) {
    return ObjectNames.isSchema(name)
        ? Optional.of(Privilege.DATABASE)
        : Optional.of(Privilege.PUBLIC_SCHEMA).filter(_ -> TableGrant.isAmongAllTables(name));
  }

  /**
   * Throws if the name is a schema's, or is in public, and the user may not create such objects.
   */
  public void requireRightToName(UserIdentity user, String name) {
    if (name.equals(Privilege.AUDIT) && !user.equals(UserIdentity.SYSTEM)) {
      throw readOnly();
    }
    Optional<String> closed =
        openObjectFor(name).filter(object -> !mayCreateIn(requireUser(user), object));
    if (closed.isPresent()) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to create \"%s\"; ask a superuser to GRANT CREATE ON %s"
              .formatted(
                  name,
                  ObjectNames.isSchema(name)
                      ? "DATABASE " + ObjectNames.DATABASE
                      : "SCHEMA public"));
    }
  }

  /** Takes CREATE on public and on the database from PUBLIC, as a new cluster starts. */
  public void closeToPublic() {
    grants.add(TableGrant.closing(Privilege.PUBLIC_SCHEMA));
    grants.add(TableGrant.closing(Privilege.DATABASE));
  }

  /**
   * Closes what an earlier release left open, to the users who are created from now on. The others'
   * programs, and the search paths that their job keys stand for, rely on creating there.
   */
  public void closeToLaterUsers() {
    long lastUser = users.values().stream().mapToLong(CatalogUser::since).max().orElse(0);
    for (String object : List.of(Privilege.PUBLIC_SCHEMA, Privilege.DATABASE)) {
      if (grants.add(TableGrant.closing(object)) && lastUser > 0) {
        grants.add(new TableGrant(object, BuiltInUsers.PUBLIC, Privilege.CREATE, 0, lastUser));
      }
    }
  }

  /** Whether a user needs a grant of her own to create tables in public. */
  public boolean isPublicSchemaClosedTo(String name) {
    return grants.contains(TableGrant.closing(Privilege.PUBLIC_SCHEMA))
        && find(name).stream()
            .flatMap(user -> grantsTo(user, Privilege.CREATE, Privilege.PUBLIC_SCHEMA))
            .noneMatch(grant -> grant.grantee().equals(BuiltInUsers.PUBLIC));
  }

  public void noteOwnSchema(String user) {
    users.computeIfPresent(user, (_, old) -> old.withOwnSchema());
  }

  /** Whether an ordinary user chose the object's name, and no superuser has confirmed its owner. */
  public boolean isClaimed(String key) {
    return ownership(key).claimed();
  }

  /**
   * The other ordinary user who took this name, if there is one. She reads what is put into her
   * table, also by somebody who believes that he has just created it.
   */
  public Optional<String> claimantAgainst(String user, String key) {
    return Optional.of(ownership(key))
        .filter(TableOwnership::claimed)
        .map(TableOwnership::owner)
        .filter(owner -> !inherits(user, owner) && !isSuperuser(owner));
  }

  public static StowageException claimed(String table, String claimant) {
    return new StowageException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "table \"%s\" belongs to \"%s\", who took that name first and could get rows that are closed to her; choose another name or, if it is the table that you mean, confirm that with ALTER TABLE ... OWNER TO %s"
            .formatted(table, claimant, SqlIdentifiers.quote(claimant)));
  }

  /** Notes that a user has given an object its name. */
  public void noteNamedBy(String user, String key) {
    if (!isSuperuser(user)) {
      owners.put(key, new TableOwnership(key, ownerOf(key), true, ownership(key).boundsKnownTo()));
    }
  }

  public boolean isSuperuser(String name) {
    return find(name).filter(CatalogUser::superuser).isPresent();
  }

  public boolean mayRead(UserIdentity user, String table) {
    return allows(user, new RequiredPrivilege(table, RequiredPrivilege.Right.SELECT));
  }

  /** Whether a table has range bounds that reading it does not entitle the user to. */
  public boolean hidesBoundsFrom(String user, String table) {
    return ownership(table).boundsKnownTo().filter(known -> !inherits(user, known)).isPresent()
        && !isSuperuser(user)
        && !user.equals(UserIdentity.SYSTEM.name());
  }

  /** A user who may know all the range bounds of a table. */
  public String keeperOfBounds(String table) {
    return ownership(table).boundsKnownTo().orElse(ownerOf(table));
  }

  /**
   * Notes where the range bounds of a table that has just been changed have come from.
   *
   * @param mayBorrow whether the job was planned to take over other tables' bounds
   */
  public void recordBounds(
      String user, String key, TableChange change, Table table, boolean mayBorrow) {
    TableOwnership old = ownership(key);
    boolean borrowed =
        table
            .rangeLayouts()
            .anyMatch(ranges -> mayBorrow || !ranges.scheme().refines(ranges.slices()));
    Optional<String> knownTo = old.boundsKnownTo();
    if (change instanceof TableChange.Create || change instanceof TableChange.Replace) {
      knownTo = Optional.of(user).filter(_ -> borrowed);
    } else if (borrowed
        && (change instanceof TableChange.Rewrite || change instanceof TableChange.BuildLayout)) {
      // A table that grows borrows only from those with the same keeper, whoever sends the job.
      boolean byKeeper =
          mayBorrow || user.equals(keeperOfBounds(key)) || user.equals(UserIdentity.SYSTEM.name());
      knownTo = Optional.of(byKeeper ? keeperOfBounds(key) : BuiltInUsers.ADMIN);
    }
    if (!knownTo.equals(old.boundsKnownTo())) {
      owners.put(key, new TableOwnership(key, old.owner(), old.claimed(), knownTo));
    }
  }

  /** Keeps a table's range bounds from its readers. */
  public void hideBounds(String key) {
    TableOwnership old = ownership(key);
    owners.put(
        key, new TableOwnership(key, old.owner(), old.claimed(), Optional.of(keeperOfBounds(key))));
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
      forget(table);
    } else if (!tableExists.test(table) && !isAudit(table)) {
      giveToCreator(table, user);
    }
  }

  /** Gives a new object its owner, and the owner's default privileges. */
  public void giveToCreator(String key, String owner) {
    setOwner(key, owner);
    String name = nameOf(key);
    if (ObjectNames.isTemporary(name)) {
      return;
    }
    DefaultGrant.Kind kind =
        ObjectNames.isSchema(name)
            ? DefaultGrant.Kind.SCHEMAS
            : name.endsWith(ObjectNames.FUNCTION_MARK)
                ? DefaultGrant.Kind.FUNCTIONS
                : DefaultGrant.Kind.TABLES;
    long schema =
        ObjectNames.requiredSchema(name)
            .map(it -> directory.idOf(scopedLike(key, it)))
            .orElse(ObjectIds.NONE);
    users.getOrDefault(owner, CatalogUser.SYSTEM).role().defaults().stream()
        .filter(grant -> grant.kind() == kind && grant.schema().orElse(schema) == schema)
        .forEach(grant -> grants.add(new TableGrant(key, grant.grantee(), grant.privilege())));
  }

  /** The scoped name that a schema has where this key is stored. */
  private String scopedLike(String key, String schema) {
    String own = StorageKeys.inWorkspace(StorageKeys.workspaceOf(key), schema);
    return directory.has(own) ? own : schema;
  }

  /** Whether a user may create an object like this one, in its place. */
  boolean mayCreateLike(CatalogUser user, String key) {
    String name = nameOf(key);
    return openObjectFor(name)
        .map(open -> mayCreateIn(user, open))
        .or(
            () ->
                ObjectNames.requiredSchema(name)
                    .map(
                        schema ->
                            has(user, Privilege.CREATE, directory.keyOf(scopedLike(key, schema)))))
        .orElse(false);
  }

  public void setOwner(String key, String owner) {
    owners.put(key, new TableOwnership(key, owner, false, ownership(key).boundsKnownTo()));
  }

  /** Removes the owner and the grants of an object that no longer exists. */
  public void forget(String key) {
    owners.remove(key);
    grantsOn(key).clear();
  }

  /** Gives an object the owner and the grants of another, in place of its own. */
  public void copy(String from, String to) {
    forget(to);
    TableOwnership old = ownership(from);
    owners.put(to, new TableOwnership(to, old.owner(), old.claimed(), old.boundsKnownTo()));
    addGrants(grantsOn(from).stream().map(grant -> grant.on(to)).toList());
  }

  /** The user who took a table's range bounds from other tables, if anybody did. */
  public Optional<UserIdentity> borrowerOfBounds(String key) {
    return ownership(key)
        .boundsKnownTo()
        .map(name -> find(name).orElse(CatalogUser.ADMIN).principal());
  }

  public void setBorrowerOfBounds(String key, Optional<UserIdentity> borrower) {
    owners.put(
        key,
        new TableOwnership(
            key,
            ownerOf(key),
            isClaimed(key),
            borrower.map(user -> find(user).orElse(CatalogUser.ADMIN).name())));
  }

  public List<TableGrant> grantsOf(String key) {
    return List.copyOf(grantsOn(key));
  }

  /** Adds the users and rights of another cluster, which also decide whether public is closed. */
  public void adopt(
      List<CatalogUser> moreUsers, List<TableOwnership> moreOwners, List<TableGrant> moreGrants) {
    moreUsers.forEach(user -> users.put(user.name(), user));
    moreOwners.forEach(each -> owners.put(each.table(), each));
    grants.remove(TableGrant.closing(Privilege.PUBLIC_SCHEMA));
    grants.remove(TableGrant.closing(Privilege.DATABASE));
    // That cluster's history does not come along.
    addGrants(moreGrants.stream().map(grant -> grant.publishedAt(0)).toList());
  }

  /** Takes over the memberships and default privileges of another cluster's admin. */
  public void adoptAdmin(CatalogUser admin) {
    users.put(BuiltInUsers.ADMIN, CatalogUser.ADMIN.withRole(admin.role()));
  }

  public void addGrants(List<TableGrant> more) {
    grants.addAll(more);
    more.stream()
        .filter(grant -> grant.historySerial() == TableGrant.UNPUBLISHED)
        .map(TableGrant::table)
        .filter(key -> !StorageKeys.isPrivate(key))
        .forEach(newlyGranted::add);
  }

  /** Dates the grants that the present command has published, after all its other changes. */
  public void dateNewGrants(long historySerial) {
    for (String key : newlyGranted) {
      for (TableGrant grant : grantsOf(key)) {
        if (grant.historySerial() == TableGrant.UNPUBLISHED) {
          grants.remove(grant);
          grants.add(grant.publishedAt(historySerial));
        }
      }
    }
    newlyGranted.clear();
  }

  /**
   * The {@link TableGrant#historySerial} from which a user may read a table, as it was under this
   * name.
   */
  public long readableSince(UserIdentity principal, String key, String nameThen) {
    CatalogUser user = requireUser(principal);
    if (owns(user, key)) {
      return 0;
    }
    long ofAllTables =
        TableGrant.isAmongAllTables(nameThen)
            ? grantedSince(user, Privilege.SELECT, TableGrant.ALL_TABLES)
            : TableGrant.UNPUBLISHED;
    long ofSchema =
        ObjectNames.requiredSchema(nameOf(key))
            .map(directory::keyOf)
            .filter(schema -> !owns(user, schema))
            .map(schema -> grantedSince(user, Privilege.USAGE, schema))
            .orElse(0L);
    return Math.max(ofSchema, Math.min(ofAllTables, grantedSince(user, Privilege.SELECT, key)));
  }

  private long grantedSince(CatalogUser user, Privilege privilege, String key) {
    return grantsTo(user, privilege, key)
        .mapToLong(TableGrant::historySerial)
        .min()
        .orElse(TableGrant.UNPUBLISHED);
  }

  /** For a copy that has been given the layouts of its original again. */
  public void copyKeeperOfBounds(String from, String to) {
    TableOwnership old = ownership(to);
    owners.put(
        to, new TableOwnership(to, old.owner(), old.claimed(), ownership(from).boundsKnownTo()));
  }

  public boolean haveSameKeeperOfBounds(String table, String other) {
    return ownership(table).boundsKnownTo().equals(ownership(other).boundsKnownTo());
  }

  /** A text that is equal for two objects exactly if their owners and grants are. */
  public String describeRights(String key) {
    String marks = ownership(key).claimed() ? " claimed" : "";
    return grantsOn(key).stream()
        .map(grant -> SqlIdentifiers.quote(grant.grantee()) + grant.privilege())
        .collect(Collectors.joining("", SqlIdentifiers.quote(ownerOf(key)) + ":", marks));
  }

  /** Whether the user may use the objects in a schema. */
  public boolean mayUse(UserIdentity principal, String schemaKey) {
    return find(principal).filter(user -> has(user, Privilege.USAGE, schemaKey)).isPresent();
  }

  /**
   * Decides what the user is shown of the system tables.
   *
   * @param nameOf gives the name of each key that the user's session sees
   * @param hasSchemas whether there are any beside public
   */
  public SystemTableVisibility visibilityFor(
      UserIdentity principal, Function<String, Optional<String>> nameOf, boolean hasSchemas) {
    CatalogUser user = requireUser(principal);
    CatalogUser login = requireLogin(principal);
    return new SystemTableVisibility(
        login.withLogin(login.password(), user.superuser()),
        principal.role(),
        has(user, Privilege.SELECT, Privilege.JOBS),
        tablesOpenTo(user, _ -> true, nameOf, hasSchemas),
        tablesOpenTo(
            user,
            Privilege.SELECT::equals,
            key -> nameOf.apply(key).filter(_ -> mayRead(principal, key)),
            hasSchemas),
        owners.values().stream()
            .filter(each -> each.boundsKnownTo().isPresent())
            .map(TableOwnership::table)
            .filter(key -> hidesBoundsFrom(user.name(), key) && mayRead(principal, key))
            .flatMap(key -> nameOf.apply(key).stream())
            .collect(Collectors.toSet()));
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
    Set<String> grantees = roles.granteesFor(user).collect(Collectors.toSet());
    grants.stream()
        .filter(grant -> grantees.contains(grant.grantee()))
        .filter(grant -> counts.test(grant.privilege()))
        .forEach(grant -> nameOf.apply(grant.table()).ifPresent(tables::add));
    if (user.superuser() || (!hasSchemas && tables.contains(TableGrant.ALL_TABLES))) {
      return Optional.empty();
    }
    owners.values().stream()
        .filter(each -> grantees.contains(each.owner()))
        .forEach(each -> nameOf.apply(each.table()).ifPresent(tables::add));
    return Optional.of(tables);
  }

  /**
   * Returns the user whose rights count, or throws if that user has been dropped. A session can
   * outlive its user, but it can do nothing more, even if a new user is created under the same
   * name.
   */
  public CatalogUser requireUser(UserIdentity principal) {
    return roles.requireCurrent(principal);
  }

  /** Likewise for the user who has logged in, with the limits that apply to her work. */
  public CatalogUser requireLogin(UserIdentity principal) {
    return roles.withInheritedLimits(requireUser(principal.login()));
  }

  /** Whether {@link #requireUser} would pass. */
  public boolean isValid(UserIdentity principal) {
    return find(principal).isPresent();
  }

  public static StowageException dropped(UserIdentity user) {
    return new StowageException(
        SqlState.INVALID_AUTHORIZATION,
        "user \"%s\" has been dropped; log in as another".formatted(user.name()));
  }

  /** Throws if the user owns one of these objects, and so cannot be dropped. */
  public void requireOwnsNothing(String name, Predicate<String> keys) {
    Optional<String> owned = ownedBy(name).filter(keys).findFirst();
    if (owned.isPresent()) {
      String object = nameOf(owned.get());
      boolean isOwnSchema =
          object.equals(ObjectNames.ofSchema(name))
              && find(name).filter(CatalogUser::hasOwnSchema).isPresent();
      throw new StowageException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          isOwnSchema
              ? "the schema of user \"%s\" is not empty; drop or move what is in it".formatted(name)
              : "user \"%s\" still owns table \"%s\"; drop it, or give it away with ALTER TABLE ... OWNER TO"
                  .formatted(name, object));
    }
  }

  /** Drops the user who has the successor's name. The grants on these keys are the successor's. */
  public void replaceUser(CatalogUser successor, Predicate<String> keys) {
    List<TableGrant> kept =
        grants.stream()
            .filter(grant -> grant.grantee().equals(successor.name()) && keys.test(grant.table()))
            .toList();
    forgetUser(successor.name(), successor.since());
    users.put(successor.name(), successor);
    grants.addAll(kept);
  }

  public void revokeAll(String grantee, String key) {
    grantsOn(key).removeIf(grant -> grant.grantee().equals(grantee));
  }

  /** Removes all that a user leaves behind, which a new user of that name must not get. */
  void forgetUser(String name, long job) {
    var editor = new RoleEditor(users, job);
    editor.remove(name);
    editor.save();
    locations.forgetUser(name);
    pools.forgetUser(name);
    grants.removeIf(grant -> grant.grantee().equals(name));
    owners.replaceAll(
        (key, old) ->
            old.boundsKnownTo().equals(Optional.of(name))
                ? new TableOwnership(
                    key, old.owner(), old.claimed(), Optional.of(BuiltInUsers.ADMIN))
                : old);
  }

  String nameOf(String key) {
    return directory.nameOf(key);
  }

  boolean exists(String table) {
    return tableExists.test(table);
  }

  public Stream<String> ownedBy(String name) {
    return owners.values().stream()
        .filter(each -> each.owner().equals(name))
        .map(TableOwnership::table);
  }

  boolean has(CatalogUser user, Privilege privilege, String table) {
    return owns(user, table)
        || (TableGrant.isAmongAllTables(nameOf(table))
            && isGranted(user, privilege, TableGrant.ALL_TABLES))
        || isGranted(user, privilege, table);
  }

  public boolean allows(UserIdentity principal, RequiredPrivilege required) {
    return find(principal).filter(user -> meets(user, required)).isPresent();
  }

  private Optional<CatalogUser> find(UserIdentity principal) {
    return roles.currentOf(principal);
  }

  private boolean meets(CatalogUser user, RequiredPrivilege required) {
    return closedSchema(user, required).isEmpty() && hasRight(user, required);
  }

  /**
   * The key of the object's schema, if the user may not use it. A schema that is not published yet
   * was created by the user's own transaction.
   */
  private Optional<String> closedSchema(CatalogUser user, RequiredPrivilege required) {
    return ObjectNames.requiredSchema(nameOf(required.table()))
        .filter(_ -> required.right() != RequiredPrivilege.Right.NONE)
        .map(directory::keyOf)
        .filter(schema -> exists(schema) && !has(user, Privilege.USAGE, schema));
  }

  private boolean mayCreateIn(CatalogUser user, String openByDefault) {
    return !grants.contains(TableGrant.closing(openByDefault))
        || has(user, Privilege.CREATE, openByDefault);
  }

  private boolean isAudit(String key) {
    return directory.scopedNameOf(key).endsWith(Privilege.AUDIT) && nameOf(key).equals(Privilege.AUDIT);
  }

  private static StowageException readOnly() {
    return new StowageException(SqlState.INSUFFICIENT_PRIVILEGE, "system tables can only be read");
  }

  private boolean hasRight(CatalogUser user, RequiredPrivilege required) {
    if (isAudit(required.table())) {
      // Not even a superuser can change it.
      return user.equals(CatalogUser.SYSTEM)
          || (required.right() == RequiredPrivilege.Right.SELECT
              && has(user, Privilege.SELECT, Privilege.AUDIT));
    }
    if (required.right() == RequiredPrivilege.Right.CREATE
        && Privilege.isOpenByDefault(required.table())) {
      return mayCreateIn(user, required.table());
    }
    return switch (required.right()) {
          case NONE -> true;
          case SELECT -> has(user, Privilege.SELECT, required.table());
          case INSERT -> has(user, Privilege.INSERT, required.table());
          case UPDATE -> has(user, Privilege.UPDATE, required.table());
          case DELETE -> has(user, Privilege.DELETE, required.table());
          case TRUNCATE -> has(user, Privilege.TRUNCATE, required.table());
          case OWNERSHIP, REFRESH -> owns(user, required.table());
          case CREATE -> has(user, Privilege.CREATE, required.table());
        }
        || !exists(required.table());
  }

  private boolean owns(CatalogUser user, String table) {
    return user.superuser() || inherits(user.name(), ownerOf(table));
  }

  private boolean isGranted(CatalogUser user, Privilege privilege, String table) {
    return grantsTo(user, privilege, table).findAny().isPresent();
  }

  private Stream<TableGrant> grantsTo(CatalogUser user, Privilege privilege, String table) {
    return roles
        .granteesFor(user)
        .flatMap(grantee -> stored(new TableGrant(table, grantee, privilege)).stream())
        .filter(grant -> grant.lastUser() == 0 || user.since() <= grant.lastUser());
  }

  /** The grant of the same privilege on the same object to the same grantee. */
  Optional<TableGrant> stored(TableGrant like) {
    return Optional.ofNullable(grants.ceiling(like)).filter(found -> found.compareTo(like) == 0);
  }

  private StowageException denial(CatalogUser user, RequiredPrivilege required) {
    if (isAudit(required.table()) && required.right() != RequiredPrivilege.Right.SELECT) {
      return readOnly();
    }
    Optional<String> closedSchema = closedSchema(user, required);
    String key = closedSchema.orElse(required.table());
    String name = nameOf(key);
    boolean isFunction = name.endsWith(ObjectNames.FUNCTION_MARK);
    String object =
        (ObjectNames.isSchema(name)
                ? ObjectKind.SCHEMA
                : isFunction ? ObjectKind.FUNCTION : ObjectKind.TABLE)
            .describe(name);
    return new StowageException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        closedSchema.isEmpty()
                && (required.right() == RequiredPrivilege.Right.OWNERSHIP
                    || required.right() == RequiredPrivilege.Right.REFRESH)
            ? "must be owner of %s, which belongs to \"%s\"".formatted(object, ownerOf(key))
            : "permission denied for %s; ask \"%s\" to GRANT %s on it"
                .formatted(
                    object,
                    ownerOf(key),
                    closedSchema.isPresent()
                        ? Privilege.USAGE
                        : isFunction ? "EXECUTE" : required.right()));
  }

  private Set<TableGrant> grantsOn(String key) {
    return grants.subSet(firstOn(key), firstOn(key + Character.MIN_VALUE));
  }

  private static TableGrant firstOn(String table) {
    return new TableGrant(table, "", Privilege.SELECT);
  }
}
