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

  public static final List<Privilege> ON_TABLE = List.of(SELECT, INSERT, UPDATE, DELETE, TRUNCATE);

  /** Those that are granted on a schema itself. */
  public static final List<Privilege> ON_SCHEMA = List.of(USAGE, CREATE);

  /**
   * Every user may see and cancel their own jobs. Privileges on this table apply to other users'
   * jobs.
   */
  public static final String JOBS = "system.jobs";

  /**
   * SELECT on this is the right to read the audit. It is also the name of the stored table that has
   * the audit's older rows, which only the system can change.
   */
  public static final String AUDIT = "system.audit";

  /** CREATE on this is the right to create schemas. */
  public static final String DATABASE = "system.database";

  /** CREATE on this is the right to create tables and views in public. */
  public static final String PUBLIC_SCHEMA = "public.";

  /** Whether everybody has CREATE on an object until a superuser revokes that. */
  public static boolean isOpenByDefault(String object) {
    return object.equals(DATABASE) || object.equals(PUBLIC_SCHEMA);
  }

  /** The privileges that can be granted on a table, or on all tables if none is named. */
  public static List<Privilege> on(Optional<String> table) {
    return switch (table.orElse("")) {
      case JOBS -> List.of(SELECT, CANCEL);
      case AUDIT -> List.of(SELECT);
      default -> ON_TABLE;
    };
  }

  /** Whether this is one of the system tables on which superusers grant privileges. */
  public static boolean isGrantedSystemTable(String table) {
    return table.equals(JOBS) || table.equals(AUDIT);
  }
}
