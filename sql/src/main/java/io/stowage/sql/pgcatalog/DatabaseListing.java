package io.stowage.sql.pgcatalog;

import io.stowage.model.access.DefaultGrant;
import io.stowage.model.access.RoleMembership;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What one user may know of the database. Each list is read at most once for a query, and only if
 * the query needs it.
 */
public interface DatabaseListing {
  /** The tables and views that the user owns or has a privilege on. */
  List<ListedRelation> relations();

  /** The functions that the user may execute. */
  List<ListedFunction> functions();

  List<ListedSchema> schemas();

  List<ListedUser> users();

  List<ListedGrant> grants();

  /** Waits until the query may keep so many bytes, which are many. */
  void reserve(long bytes);

  /** A schema. */
  record ListedSchema(long id, String name, String owner, Optional<String> comment) {}

  /** A user or a role, whose {@code maxSessions} is -1 if there is no limit. */
  record ListedUser(
      long id,
      String name,
      boolean superuser,
      boolean canLogin,
      long maxSessions,
      boolean hasOwnSchema,
      ListedRoles roles,
      List<DefaultGrant> defaults) {}

  /** The roles of one user. Each set has the user too. */
  interface ListedRoles {
    boolean inherits();

    List<RoleMembership> memberships();

    Set<String> all();

    /** Those whose rights the user has without SET ROLE. */
    Set<String> inherited();

    /** Whether the user may change the members of this role by an admin option. */
    boolean administers(String role);
  }

  /**
   * A privilege of a user, or of {@code public}.
   *
   * @param object {@code schema.relation}, or {@code schema.} for a schema, or empty for all tables
   *     of public
   */
  record ListedGrant(Optional<String> object, String grantee, String privilege) {}
}
