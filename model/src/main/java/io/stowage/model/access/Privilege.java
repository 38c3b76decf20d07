package io.stowage.model.access;

import java.util.List;
import java.util.Optional;

/** What can be granted. */
public enum Privilege {
  SELECT,
  INSERT,
  CANCEL;

  /**
   * Anybody may see and cancel their own jobs. Privileges on this table are for everyone else's.
   */
  public static final String JOBS = "system.jobs";

  /** Those that there are on a table; without one, on all tables. */
  public static List<Privilege> on(Optional<String> table) {
    return List.of(SELECT, table.equals(Optional.of(JOBS)) ? CANCEL : INSERT);
  }
}
