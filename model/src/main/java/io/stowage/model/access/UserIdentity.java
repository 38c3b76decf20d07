package io.stowage.model.access;

/**
 * Identifies one user, as distinct from an earlier or later user of the same name.
 *
 * @param since the id of the job that created the user
 */
public record UserIdentity(String name, long since) {
  public static final UserIdentity ADMIN = new UserIdentity(BuiltInUsers.ADMIN, 0);

  public static final UserIdentity SYSTEM = new UserIdentity(BuiltInUsers.SYSTEM, 0);
}
