package io.stowage.gateway.login;

import io.stowage.model.access.DirectoryUser;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A directory that checks passwords and knows its users' groups.
 *
 * <p>Other classes name only this interface, so a coordinator without a directory never loads the
 * LDAP library. Its packages are sealed, and a JVM cannot start on an ahead-of-time cache that has
 * classes of those.
 */
public interface UserDirectory {
  /** Fails at once if the settings in the file cannot be used. */
  static UserDirectory ldap(Path file) {
    return new LdapDirectory(file);
  }

  /** Empty if the directory has no such user, or the password is wrong. */
  Optional<DirectoryUser> authenticate(String name, String password);
}
