package io.stowage.model.access;

import java.util.List;
import java.util.Optional;

/** What can be granted. */
public enum Privilege {
  SELECT,
  INSERT,
  CANCEL;

  /**
   * Every user may see and cancel their own jobs. Privileges on this table apply to other users'
   * jobs.
   */
  public static final String JOBS = "system.jobs";

  /** The privileges that can be granted on a table, or on all tables if none is named. */
  public static List<Privilege> on(Optional<String> table) {
    return List.of(SELECT, table.equals(Optional.of(JOBS)) ? CANCEL : INSERT);
  }
}
