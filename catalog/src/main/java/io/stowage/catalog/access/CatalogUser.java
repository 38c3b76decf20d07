package io.stowage.catalog.access;

import io.stowage.catalog.job.JobRecord;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.ScramVerifier;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.access.UserLimit;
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
 */
public record CatalogUser(
    String name,
    Optional<ScramVerifier> password,
    boolean superuser,
    long since,
    List<UserLimit.Setting> limits) {
  static final CatalogUser ADMIN =
      new CatalogUser(BuiltInUsers.ADMIN, Optional.empty(), true, 0, List.of());

  /** It is not stored among the users, so nobody can log in as it, alter it or grant to it. */
  static final CatalogUser SYSTEM =
      new CatalogUser(BuiltInUsers.SYSTEM, Optional.empty(), true, 0, List.of());

  public UserIdentity principal() {
    return new UserIdentity(name, since);
  }

  public long limit(UserLimit limit) {
    return limits.stream()
        .filter(setting -> setting.limit() == limit)
        .flatMapToLong(setting -> setting.value().stream())
        .findAny()
        .orElse(superuser ? UserLimit.UNLIMITED : limit.byDefault());
  }

  /** The limits after these changes. */
  List<UserLimit.Setting> limitsWith(List<UserLimit.Setting> changes) {
    Map<UserLimit, UserLimit.Setting> latest = new EnumMap<>(UserLimit.class);
    Stream.concat(limits.stream(), changes.stream()).forEach(it -> latest.put(it.limit(), it));
    return latest.values().stream().filter(setting -> setting.value().isPresent()).toList();
  }

  boolean submitted(JobRecord job) {
    return job.submission().principal().equals(principal());
  }
}
