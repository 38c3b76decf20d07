package io.stowage.model.access;

/**
 * One user, as distinct from others who had the name before or get it later.
 *
 * @param since the id of the job that created the user
 */
public record Principal(String name, long since) {
  public static final Principal ADMIN = new Principal(Users.ADMIN, 0);
}
