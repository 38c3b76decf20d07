package io.stowage.model.access;

/** The two user names that exist in every cluster. */
public final class BuiltInUsers {
  /** A superuser whose password is in the secrets file, and not in the catalog. */
  public static final String ADMIN = "admin";

  /** As a grantee, every user. */
  public static final String PUBLIC = "public";

  private BuiltInUsers() {}
}
