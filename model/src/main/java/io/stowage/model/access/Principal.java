package io.stowage.model.access;

/**
 * Identifies one user, as distinct from an earlier or later user of the same name.
 *
 * @param since the id of the job that created the user
 */
public record Principal(String name, long since) {
  public static final Principal ADMIN = new Principal(Users.ADMIN, 0);
}
