package io.stowage.catalog.access;

import io.stowage.catalog.job.Job;
import io.stowage.model.access.Principal;
import io.stowage.model.access.Users;
import io.stowage.model.access.Verifier;
import java.util.Optional;

/**
 * A row of {@code system.users}.
 *
 * @param password without one, the catalog cannot log the user in
 * @param since the job that created the user. Older jobs under this name were somebody else's.
 */
public record User(String name, Optional<Verifier> password, boolean superuser, long since) {
  static final User ADMIN = new User(Users.ADMIN, Optional.empty(), true, 0);

  public Principal principal() {
    return new Principal(name, since);
  }

  boolean sent(Job job) {
    return job.submission().principal().equals(principal());
  }
}
