package io.stowage.catalog.access;

import io.stowage.catalog.job.JobRecord;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.ScramVerifier;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.limit.UserLimit;
import io.stowage.model.schema.ObjectNames;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A row of {@code system.users}.
 *
 * @param password a user without a password cannot log in through the catalog
 * @param since the id of the job that created the user. Older jobs under this name belong to an
 *     earlier user of the same name.
 * @param limits the limits that differ from the defaults
 * @param hasOwnSchema whether the user was given a schema, which comes first on the search path
 */
public record CatalogUser(
    String name,
    Optional<ScramVerifier> password,
    boolean superuser,
    long since,
    List<UserLimit.Setting> limits,
    boolean hasOwnSchema,
    RoleState role) {
  static final CatalogUser ADMIN =
      new CatalogUser(
          BuiltInUsers.ADMIN, Optional.empty(), true, 0, List.of(), false, RoleState.NONE);

  /** It is not stored among the users, so nobody can log in as it, alter it or grant to it. */
  static final CatalogUser SYSTEM =
      new CatalogUser(
          BuiltInUsers.SYSTEM, Optional.empty(), true, 0, List.of(), false, RoleState.NONE);

  public UserIdentity principal() {
    return new UserIdentity(name, since);
  }

  /** The search path that the user's sessions start with. */
  public String searchPath() {
    return hasOwnSchema
        ? "\"%s\", %s".formatted(ObjectNames.OWN_SCHEMA, ObjectNames.PUBLIC_SCHEMA)
        : ObjectNames.PUBLIC_SCHEMA;
  }

  CatalogUser withOwnSchema() {
    return new CatalogUser(name, password, superuser, since, limits, true, role);
  }

  CatalogUser withRole(RoleState other) {
    return new CatalogUser(name, password, superuser, since, limits, hasOwnSchema, other);
  }

  CatalogUser withLogin(Optional<ScramVerifier> newPassword, boolean isSuperuser) {
    return new CatalogUser(name, newPassword, isSuperuser, since, limits, hasOwnSchema, role);
  }

  public boolean canLogIn() {
    return name.equals(BuiltInUsers.ADMIN)
        || (!role.noLogin() && (role.ldap() || password.isPresent()));
  }

  public long limit(UserLimit limit) {
    return limits.stream()
        .filter(setting -> setting.limit() == limit)
        .flatMapToLong(setting -> setting.value().stream())
        .findAny()
        .orElse(superuser ? UserLimit.UNLIMITED : limit.byDefault());
  }

  /** The same after these changes of its limits, of which the later ones win. */
  CatalogUser withLimits(List<UserLimit.Setting> changes) {
    Map<UserLimit, UserLimit.Setting> latest = new EnumMap<>(UserLimit.class);
    Stream.concat(limits.stream(), changes.stream()).forEach(it -> latest.put(it.limit(), it));
    List<UserLimit.Setting> set =
        latest.values().stream().filter(setting -> setting.value().isPresent()).toList();
    return new CatalogUser(name, password, superuser, since, set, hasOwnSchema, role);
  }

  boolean submitted(JobRecord job) {
    return job.submission().principal().login().equals(principal());
  }
}
