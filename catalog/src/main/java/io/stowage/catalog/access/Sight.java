package io.stowage.catalog.access;

import io.stowage.catalog.job.Job;
import java.util.Optional;
import java.util.Set;

/**
 * Which rows of the system tables a user is shown.
 *
 * @param tables those that the user owns or has a privilege on, unless that is all of them
 * @param readable likewise, those whose rows the user may read
 */
public record Sight(
    User user, boolean allJobs, Optional<Set<String>> tables, Optional<Set<String>> readable) {
  /** Known without asking. */
  public static final Sight OF_ADMIN =
      new Sight(User.ADMIN, true, Optional.empty(), Optional.empty());

  public boolean takesIn(Job job) {
    return allJobs || user.sent(job);
  }

  public boolean takesIn(String table) {
    return tables.map(names -> names.contains(table)).orElse(true);
  }

  /** Range bounds are values of rows. */
  public boolean seesBoundsOf(String table) {
    return readable.map(names -> names.contains(table)).orElse(true);
  }
}
