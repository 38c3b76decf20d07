package io.stowage.model.access;

import io.stowage.model.external.Location;
import io.stowage.model.limit.UserLimit;
import io.stowage.model.scheduling.ResourcePool;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A statement about users, rights, locations or job cancellation, which the catalog executes
 * atomically without workers.
 */
public sealed interface AccessCommand {
  /**
   * Creates a user or a role, which are the same thing. One without a password cannot log in.
   *
   * @param memberships those of the new role, and those in it
   */
  record CreateUser(
      String name,
      Optional<ScramVerifier> password,
      boolean superuser,
      List<UserLimit.Setting> limits,
      boolean noLogin,
      boolean noInherit,
      boolean ldap,
      List<RoleMembership> memberships)
      implements AccessCommand {
    public CreateUser(
        String name,
        Optional<ScramVerifier> password,
        boolean superuser,
        List<UserLimit.Setting> limits) {
      this(name, password, superuser, limits, false, false, false, List.of());
    }
  }

  /**
   * Changes only the attributes that are present. The password is used only if {@code
   * setsPassword}.
   */
  record AlterUser(
      String name,
      boolean setsPassword,
      Optional<ScramVerifier> password,
      Optional<Boolean> superuser,
      List<UserLimit.Setting> limits,
      Optional<Boolean> noLogin,
      Optional<Boolean> noInherit,
      Optional<Boolean> ldap)
      implements AccessCommand {
    public AlterUser(
        String name,
        boolean setsPassword,
        Optional<ScramVerifier> password,
        Optional<Boolean> superuser,
        List<UserLimit.Setting> limits) {
      this(
          name,
          setsPassword,
          password,
          superuser,
          limits,
          Optional.empty(),
          Optional.empty(),
          Optional.empty());
    }
  }

  /**
   * Creates a user of the directory at her first login, and gives her exactly her groups' roles.
   */
  record AdmitUser(DirectoryUser user) implements AccessCommand {}

  /** GRANT or REVOKE of roles. To revoke one that is {@code admin} takes only the admin option. */
  record ChangeMemberships(List<RoleMembership> memberships, boolean revoke)
      implements AccessCommand {}

  /**
   * ALTER DEFAULT PRIVILEGES.
   *
   * @param creators empty to mean the current user
   * @param schemas empty to mean any
   */
  record ChangeDefaultPrivileges(
      List<String> creators,
      List<String> schemas,
      DefaultGrant.Kind objectKind,
      List<Privilege> kinds,
      List<String> grantees,
      boolean revoke)
      implements AccessCommand {}

  record DropUser(String name, boolean ifExists) implements AccessCommand {}

  /**
   * A DROP USER and a CREATE USER of one name, which take effect with their transaction's COMMIT.
   * Within the transaction, the name means the new user from now on.
   */
  record ReplaceUser(CreateUser successor) implements AccessCommand {}

  record SetOwner(String table, String owner) implements AccessCommand {}

  record GrantPrivileges(Privileges privileges) implements AccessCommand {}

  record RevokePrivileges(Privileges privileges) implements AccessCommand {}

  /** The job ends without its coordinator's figures, so this brings its processor time so far. */
  record CancelJob(long id, long cpuMicros) implements AccessCommand {
    public CancelJob(long id) {
      this(id, 0);
    }
  }

  /** Without a time, the audit has the default retention again. */
  record SetAuditRetention(OptionalLong millis) implements AccessCommand {}

  /** A command about a pool, which only superusers may send. */
  sealed interface PoolCommand extends AccessCommand {}

  record CreatePool(ResourcePool pool) implements PoolCommand {}

  /** Changes only the attributes that are present. */
  record AlterPool(String name, OptionalLong share, OptionalLong maxJobs) implements PoolCommand {}

  record DropPool(String name, boolean ifExists) implements PoolCommand {}

  /** ALTER USER ... SET pool. */
  record AssignPool(String user, String pool) implements PoolCommand {}

  /** A command about a location, which only superusers may send. */
  sealed interface LocationCommand extends AccessCommand {}

  record CreateLocation(Location location, boolean replace) implements LocationCommand {}

  /** {@code cascade} gives up on the jobs that are publishing there. */
  record DropLocation(String name, boolean ifExists, boolean cascade) implements LocationCommand {}

  /** GRANT or REVOKE ... ON LOCATION. */
  record ChangeLocationGrants(
      String location, List<Privilege> kinds, List<String> grantees, boolean revoke)
      implements LocationCommand {}

  /**
   * Every listed privilege, on every listed table, for every listed grantee.
   *
   * @param tables empty to mean all tables of the schema public, including those created later. A
   *     schema among them stands for itself if the privileges are those of schemas, and otherwise
   *     for the tables and views that it has now.
   */
  record Privileges(List<Privilege> kinds, List<String> tables, List<String> grantees) {
    /**
     * Whether it names CREATE on an object that is {@linkplain Privilege#isOpenByDefault open by
     * default}.
     */
    public boolean isAboutOpenObject() {
      return kinds.contains(Privilege.CREATE)
          && tables.stream().anyMatch(Privilege::isOpenByDefault);
    }
  }

  /** The tables, views and schemas whose owners or grants the command changes. */
  default List<String> objects() {
    if (this instanceof SetOwner change) {
      return List.of(change.table());
    }
    return changedPrivileges().stream()
        .flatMap(
            privileges ->
                privileges.tables().stream()
                    // No transaction takes a copy of these.
                    .filter(
                        table ->
                            !(privileges.isAboutOpenObject() && Privilege.isOpenByDefault(table))))
        .filter(table -> !Privilege.isGrantedSystemTable(table))
        .toList();
  }

  /** What a GRANT or a REVOKE names. */
  default Optional<Privileges> changedPrivileges() {
    if (this instanceof GrantPrivileges grant) {
      return Optional.of(grant.privileges());
    }
    return this instanceof RevokePrivileges revoke
        ? Optional.of(revoke.privileges())
        : Optional.empty();
  }
}
