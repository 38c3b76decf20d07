package io.stowage.catalog.access;

import io.stowage.catalog.job.TableChange;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.DefaultGrant;
import io.stowage.model.access.Privilege;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.ObjectNames;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Keeps owners and grants in step with the objects and users that come and go. */
public final class RightsEditor {
  private final AccessControl access;
  private final OwnerStore owners;
  private final GrantStore grants;
  private final Set<TableGrant> granted;

  RightsEditor(AccessControl access) {
    this.access = access;
    owners = access.owners();
    grants = access.grants();
    granted = grants.grants;
  }

  /**
   * Updates owners and grants for a change that is about to be published. A table that is replaced
   * keeps its owner and its grants.
   */
  public void recordChange(String user, String table, TableChange change) {
    if (change instanceof TableChange.Drop) {
      forget(table);
    } else if (!access.exists(table) && !access.isAudit(table)) {
      giveToCreator(table, user);
    }
  }

  /** Gives a new object its owner, and the owner's default privileges. */
  public void giveToCreator(String key, String owner) {
    owners.setOwner(key, owner);
    String name = access.nameOf(key);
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
            .map(it -> access.directory.idOf(access.scopedLike(key, it)))
            .orElse(ObjectIds.NONE);
    access.users.getOrDefault(owner, CatalogUser.SYSTEM).role().defaults().stream()
        .filter(grant -> grant.kind() == kind && grant.schema().orElse(schema) == schema)
        .forEach(grant -> granted.add(new TableGrant(key, grant.grantee(), grant.privilege())));
  }

  /** Removes the owner and the grants of an object that no longer exists. */
  public void forget(String key) {
    owners.remove(key);
    grants.grantsOn(key).clear();
  }

  /** Gives an object the owner and the grants of another, in place of its own. */
  public void copy(String from, String to) {
    forget(to);
    TableOwnership old = owners.of(from);
    owners.put(new TableOwnership(to, old.owner(), old.claimed(), old.boundsKnownTo()));
    grants.addGrants(grants.grantsOn(from).stream().map(grant -> grant.on(to)).toList());
  }

  /** Adds the users and rights of another cluster, which also decide whether public is closed. */
  public void adopt(
      List<CatalogUser> moreUsers, List<TableOwnership> moreOwners, List<TableGrant> moreGrants) {
    moreUsers.forEach(user -> access.users.put(user.name(), user));
    moreOwners.forEach(owners::put);
    granted.remove(TableGrant.closing(Privilege.PUBLIC_SCHEMA));
    granted.remove(TableGrant.closing(Privilege.DATABASE));
    // That cluster's history does not come along.
    grants.addGrants(moreGrants.stream().map(grant -> grant.publishedAt(0)).toList());
  }

  /** Takes over the memberships and default privileges of another cluster's admin. */
  public void adoptAdmin(CatalogUser admin) {
    access.users.put(BuiltInUsers.ADMIN, CatalogUser.ADMIN.withRole(admin.role()));
  }

  /**
   * Closes what an earlier release left open, to the users who are created from now on. The others'
   * programs, and the search paths that their job keys stand for, rely on creating there.
   */
  public void closeToLaterUsers() {
    long lastUser = access.users.values().stream().mapToLong(CatalogUser::since).max().orElse(0);
    for (String object : List.of(Privilege.PUBLIC_SCHEMA, Privilege.DATABASE)) {
      if (granted.add(TableGrant.closing(object)) && lastUser > 0) {
        granted.add(new TableGrant(object, BuiltInUsers.PUBLIC, Privilege.CREATE, 0, lastUser));
      }
    }
  }

  public void noteOwnSchema(String user) {
    access.users.computeIfPresent(user, (_, old) -> old.withOwnSchema());
  }

  /** Throws if the user owns one of these objects, and so cannot be dropped. */
  public void requireOwnsNothing(String name, Predicate<String> keys) {
    Optional<String> owned = owners.ownedBy(name).filter(keys).findFirst();
    if (owned.isPresent()) {
      String object = access.nameOf(owned.get());
      boolean isOwnSchema =
          object.equals(ObjectNames.ofSchema(name))
              && access.find(name).filter(CatalogUser::hasOwnSchema).isPresent();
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
        granted.stream()
            .filter(grant -> grant.grantee().equals(successor.name()) && keys.test(grant.table()))
            .toList();
    forgetUser(successor.name(), successor.since());
    access.users.put(successor.name(), successor);
    granted.addAll(kept);
  }

  /** Removes all that a user leaves behind, which a new user of that name must not get. */
  void forgetUser(String name, long job) {
    var editor = new RoleEditor(access.users, job);
    editor.remove(name);
    editor.save();
    access.locations().forgetUser(name);
    access.pools().forgetUser(name);
    granted.removeIf(grant -> grant.grantee().equals(name));
    access.bounds().forgetUser(name);
  }
}
