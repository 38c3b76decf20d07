package io.stowage.catalog.access;

import io.stowage.catalog.job.Job;
import io.stowage.model.access.Principal;
import io.stowage.model.access.UserLimit;
import io.stowage.model.access.Users;
import io.stowage.model.access.Verifier;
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
public record User(
    String name,
    Optional<Verifier> password,
    boolean superuser,
    long since,
    List<UserLimit.Setting> limits) {
  static final User ADMIN = new User(Users.ADMIN, Optional.empty(), true, 0, List.of());

  public Principal principal() {
    return new Principal(name, since);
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

  boolean sent(Job job) {
    return job.submission().principal().equals(principal());
  }
}
