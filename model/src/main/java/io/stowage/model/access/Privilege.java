package io.stowage.model.access;

import java.util.List;
import java.util.Optional;

/** What can be granted. */
public enum Privilege {
  SELECT,
  INSERT,
  CANCEL,
  UPDATE,
  DELETE,
  TRUNCATE,
  USAGE,
  CREATE;

  /** Those that are granted on a schema itself. */
  public static final List<Privilege> ON_SCHEMA = List.of(USAGE, CREATE);

  /**
   * Every user may see and cancel their own jobs. Privileges on this table apply to other users'
   * jobs.
   */
  public static final String JOBS = "system.jobs";

  /** The privileges that can be granted on a table, or on all tables if none is named. */
  public static List<Privilege> on(Optional<String> table) {
    return table.equals(Optional.of(JOBS))
        ? List.of(SELECT, CANCEL)
        : List.of(SELECT, INSERT, UPDATE, DELETE, TRUNCATE);
  }
}
