package io.stowage.model.access;

import java.util.List;
import java.util.Optional;

/**
 * A statement about users, rights or job cancellation, which the catalog executes atomically
 * without workers.
 */
public sealed interface Decree {
  /** A user without a password cannot log in. */
  record CreateUser(
      String name, Optional<Verifier> password, boolean superuser, List<UserLimit.Setting> limits)
      implements Decree {}

  /**
   * Changes only the attributes that are present. The password is used only if {@code
   * setsPassword}.
   */
  record AlterUser(
      String name,
      boolean setsPassword,
      Optional<Verifier> password,
      Optional<Boolean> superuser,
      List<UserLimit.Setting> limits)
      implements Decree {}

  record DropUser(String name, boolean ifExists) implements Decree {}

  record SetOwner(String table, String owner) implements Decree {}

  record GrantPrivileges(Privileges privileges) implements Decree {}

  record RevokePrivileges(Privileges privileges) implements Decree {}

  record CancelJob(long id) implements Decree {}

  /**
   * Every listed privilege, on every listed table, for every listed grantee.
   *
   * @param tables empty to mean all tables, including those created later
   */
  record Privileges(List<Privilege> kinds, List<String> tables, List<String> grantees) {}
}
