package io.stowage.model.access;

/** The user names that exist in every cluster. */
public final class BuiltInUsers {
  /** A superuser whose password is in the secrets file, and not in the catalog. */
  public static final String ADMIN = "admin";

  /** A superuser that runs background jobs, such as compaction. Nobody can log in as it. */
  public static final String SYSTEM = "system";

  /** As a grantee, every user. */
  public static final String PUBLIC = "public";

  public static final int MAX_NAME_CHARS = 63;

  private BuiltInUsers() {}
}
