package io.stowage.model.access;

import java.util.Optional;

/**
 * Identifies one user, as distinct from an earlier or later user of the same name.
 *
 * <p>After SET ROLE, rights and new objects are the role's. Jobs, keys, pools and limits on work
 * stay those of the user who has logged in.
 *
 * @param since the id of the job that created the user
 * @param role the role that the user acts as, if that is another
 */
public record UserIdentity(String name, long since, Optional<String> role) {
  public static final UserIdentity ADMIN = new UserIdentity(BuiltInUsers.ADMIN, 0);

  public static final UserIdentity SYSTEM = new UserIdentity(BuiltInUsers.SYSTEM, 0);

  public UserIdentity {
    role = role.filter(other -> !other.equals(name));
  }

  public UserIdentity(String name, long since) {
    this(name, since, Optional.empty());
  }

  public UserIdentity actingAs(Optional<String> other) {
    return new UserIdentity(name, since, other);
  }

  /** The user who has logged in. */
  public UserIdentity login() {
    return actingAs(Optional.empty());
  }

  /** The name whose rights count, which is what {@code current_user} gives. */
  public String currentName() {
    return role.orElse(name);
  }
}
