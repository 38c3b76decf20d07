package io.stowage.model.access;

import java.util.List;
import java.util.Optional;

/** A statement that the catalog carries out by itself, in one step. */
public sealed interface Decree {
  /** A user without a password cannot log in. */
  record CreateUser(
      String name, Optional<Verifier> password, boolean superuser, List<UserLimit.Setting> limits)
      implements Decree {}

  /** Changes what is given. The password is read only if {@code setsPassword}. */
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
   * Each of these privileges, on each table, for each grantee.
   *
   * @param tables none for all tables, those yet to be made included
   */
  record Privileges(List<Privilege> kinds, List<String> tables, List<String> grantees) {}
}
