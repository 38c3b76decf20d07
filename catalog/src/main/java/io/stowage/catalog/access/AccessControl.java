package io.stowage.catalog.access;

import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.SqlIdentifiers;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides what a user may do, from the users, owners and grants that it holds. Tables, views and
 * schemas are all found by their {@linkplain StorageKeys keys}.
 */
public final class AccessControl {
  final NavigableMap<String, CatalogUser> users = new TreeMap<>();
  final ObjectDirectory directory;
  private final LocationRegistry locations = new LocationRegistry();
  private final PoolRegistry pools = new PoolRegistry();
  private final RoleGraph roles = new RoleGraph(users);
  private final OwnerStore owners = new OwnerStore();
  private final GrantStore grants = new GrantStore();
  private final NameClaims claims;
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
    owners.forEach(this.owners::put);
    this.grants.grants.addAll(grants);
    this.claims = new NameClaims(this.owners, roles, expectedNames);
    this.tableExists = tableExists;
  }

  public OwnerStore owners() {
    return owners;
  }

  public GrantStore grants() {
    return grants;
  }

  public NameClaims claims() {
    return claims;
  }

  public BoundsKeepers bounds() {
    return new BoundsKeepers(owners, roles);
  }

  public RightsEditor editor() {
    return new RightsEditor(this);
  }

  public String ownerOf(String key) {
    return owners.ownerOf(key);
  }

  public boolean isSuperuser(String name) {
    return roles.isSuperuser(name);
  }

  public List<CatalogUser> users() {
    return List.copyOf(users.values());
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
                    || (find(owner).isPresent() && roles.inherits(user.name(), owner.name())))
        .isPresent();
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

  /** Whether a user needs a grant of her own to create tables in public. */
  public boolean isPublicSchemaClosedTo(String name) {
    return grants.isClosed(Privilege.PUBLIC_SCHEMA)
        && find(name).stream()
            .flatMap(user -> grantsTo(user, Privilege.CREATE, Privilege.PUBLIC_SCHEMA))
            .noneMatch(grant -> grant.grantee().equals(BuiltInUsers.PUBLIC));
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

  /** The scoped name that a schema has where this key is stored. */
  String scopedLike(String key, String schema) {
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

  /** A text that is equal for two objects exactly if their owners and grants are. */
  public String describeRights(String key) {
    String marks = owners.of(key).claimed() ? " claimed" : "";
    return grants.grantsOn(key).stream()
        .map(grant -> SqlIdentifiers.quote(grant.grantee()) + grant.privilege())
        .collect(Collectors.joining("", SqlIdentifiers.quote(ownerOf(key)) + ":", marks));
  }

  /** Whether the user may use the objects in a schema. */
  public boolean mayUse(UserIdentity principal, String schemaKey) {
    return find(principal).filter(user -> has(user, Privilege.USAGE, schemaKey)).isPresent();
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

  String nameOf(String key) {
    return directory.nameOf(key);
  }

  boolean exists(String table) {
    return tableExists.test(table);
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
    return !grants.isClosed(openByDefault) || has(user, Privilege.CREATE, openByDefault);
  }

  boolean isAudit(String key) {
    return directory.scopedNameOf(key).endsWith(Privilege.AUDIT)
        && nameOf(key).equals(Privilege.AUDIT);
  }

  private static StowageException readOnly() {
    return new StowageException(SqlState.INSUFFICIENT_PRIVILEGE, "system tables can only be read");
  }

  private boolean hasRight(CatalogUser user, RequiredPrivilege required) {
    if (isAudit(required.table())) {
      // Not even a superuser can change it, apart from giving up its lost files.
      return user.equals(CatalogUser.SYSTEM)
          || (required.right() == RequiredPrivilege.Right.TRUNCATE
              && user.superuser()
              && required.table().equals(directory.keyOf(Privilege.AUDIT))
              && exists(required.table()))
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
    return user.superuser() || roles.inherits(user.name(), ownerOf(table));
  }

  private boolean isGranted(CatalogUser user, Privilege privilege, String table) {
    return grantsTo(user, privilege, table).findAny().isPresent();
  }

  private Stream<TableGrant> grantsTo(CatalogUser user, Privilege privilege, String table) {
    return roles
        .granteesFor(user)
        .flatMap(grantee -> grants.stored(new TableGrant(table, grantee, privilege)).stream())
        .filter(grant -> grant.lastUser() == 0 || user.since() <= grant.lastUser());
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
}
