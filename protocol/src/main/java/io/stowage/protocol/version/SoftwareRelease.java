package io.stowage.protocol.version;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/**
 * The program that a node runs, and the cluster version at which it works.
 *
 * <p>A cluster version names the stored formats, and the outcomes of the catalog's commands. A
 * release works at one version, and migrates a cluster that was stored at an earlier one. The
 * constants here name the points at which an outcome changed, for replaying the logs of those.
 *
 * @param build names the program for people; nothing is decided by it
 * @param oldestVersion differs from {@code newestVersion} only in logs of versions 1 to 5
 */
public record SoftwareRelease(String build, int oldestVersion, int newestVersion) {
  /** The cluster version from which the catalog records that a job publishes outside. */
  public static final int PUBLICATIONS_VERSION = 5;

  /** The cluster version at which a catalog that has gone back in time stops for good. */
  public static final int ROLLBACK_DETECTION_VERSION = 5;

  /**
   * The cluster version from which the catalog checks rights again at COMMIT, keeps names for their
   * users, and tells a user only of the range bounds that the user may read.
   */
  public static final int STRICT_RIGHTS_VERSION = 5;

  /**
   * The cluster version from which a job key stands for a statement's settings too, the catalog
   * says who holds a key and which writes were rolled back, and a transaction that was lost leaves
   * its key free.
   */
  public static final int KEY_OUTCOMES_VERSION = 5;

  /**
   * The cluster version from which COMMIT finds the conflicts over renamed tables and over views,
   * private views follow renames, and a background split waits for transactions.
   */
  public static final int COMMIT_CONFLICTS_VERSION = 5;

  /**
   * The cluster version from which repair avoids failed routes, moves files with their vectors, and
   * names the holder for which a damaged replica is given up.
   */
  public static final int SAFE_REPAIR_VERSION = 5;

  /** From this version, a coordinator that was wrongly declared dead makes no job a suspect. */
  public static final int WRONG_DEATHS_VERSION = 5;

  /** The cluster version from which a table remembers its ranges after losing a partition key. */
  public static final int FORMER_CUTS_VERSION = 5;

  /** The cluster version from which a command on an object of a missing schema fails with 3F000. */
  public static final int MISSING_SCHEMA_ERRORS_VERSION = 5;

  /** The cluster version from which a new cluster starts closed, and users get schemas. */
  public static final int USER_SCHEMAS_VERSION = 6;

  /** The cluster version from which the options of locations are stored encrypted. */
  public static final int ENCRYPTED_LOCATIONS_VERSION = 6;

  /** The cluster version from which tables, views and schemas are stored by their ids. */
  public static final int OBJECT_IDS_VERSION = 6;

  /**
   * The cluster version from which kept versions follow a table's final owner, grants, retention
   * and erasure, are limited for each owner, and record the doubt in their times.
   */
  public static final int OWNED_HISTORY_VERSION = 7;

  /** The cluster version from which a write conflicts if its source has taken its target's name. */
  public static final int SWAPPED_TARGET_VERSION = 7;

  /** The cluster version from which a change of layout keeps the number of a table's copies. */
  public static final int REWRITES_KEEP_COPIES_VERSION = 7;

  /** The cluster version from which the history takes and frees large tables in several steps. */
  public static final int SHORT_COMMANDS_VERSION = 8;

  /** The cluster version from which the fields that a table shares with a copy count once. */
  public static final int SHARED_FIELDS_VERSION = 7;

  /** The cluster version from which CLONE and RESTORE need their rows on two live machines. */
  public static final int SAFE_CLONES_VERSION = 7;

  /** The cluster version from which private tables, too, lose the layouts whose files are lost. */
  public static final int PRIVATE_LAYOUT_LOSS_VERSION = 7;

  /**
   * The cluster version from which the system's changes of layout keep stored joins current, and
   * make writers wait only when they ask for that.
   */
  public static final int UNOBTRUSIVE_REWRITES_VERSION = 7;

  /** The cluster version from which running jobs are taken over before waiting ones. */
  public static final int RUNNING_FIRST_VERSION = 7;

  /**
   * The cluster version from which a materialized view depends only on the very tables that it has
   * read.
   */
  public static final int EXACT_VIEW_INPUTS_VERSION = 7;

  /**
   * The cluster version from which a grant does not open earlier versions, an upgrade closes public
   * to later users, a superuser's clone or function does not settle for a taken name, and a view
   * conflicts with a new type of its column.
   */
  public static final int DATED_GRANTS_VERSION = 7;

  /** The cluster version from which the catalog is told of files that no holder can read. */
  public static final int UNREADABLE_FILES_VERSION = 7;

  /** The cluster version from which restoring a folder lets workers delete all other files. */
  public static final int RESTORE_KEEPS_OWN_FILES_VERSION = 7;

  /**
   * The cluster version from which an erasure clears statistics, hides range bounds, and empties a
   * stored join even in a full catalog.
   */
  public static final int CATALOG_ERASURE_VERSION = 7;

  /** The cluster version from which names and definitions have dates in the history. */
  public static final int DATED_OBJECTS_VERSION = 9;

  /** The cluster version from which there are roles, and a former owner keeps no grant. */
  public static final int ROLES_VERSION = 8;

  /** The cluster version from which no COMMIT conflicts over what a function's body names. */
  public static final int LOOSE_FUNCTIONS_VERSION = 7;

  /** The cluster version from which a function's bound body follows its tables' renames. */
  public static final int BOUND_FUNCTIONS_VERSION = 9;

  /** The cluster version from which a receipt names its export before that is published. */
  public static final int RECORDED_EXPORTS_VERSION = 8;

  /** From this version on, the record of nights tells a RESTORE and a DROP from other changes. */
  public static final int RECORDED_RESTORES_VERSION = 9;

  /** The cluster version from which the catalog writes an audit. */
  public static final int AUDIT_VERSION = 8;

  /**
   * The cluster version from which a commit compares deletion vectors and not counts of rows, and a
   * table's versions have lineages.
   */
  public static final int LINEAGE_VERSION = 9;

  /**
   * The cluster version from which a timeline's units depend on all that gives files their values.
   */
  public static final int EXACT_UNITS_VERSION = 9;

  /** The cluster version from which nights and the audit expire only by the majority's time. */
  public static final int AGREED_EXPIRY_VERSION = 9;

  /**
   * The cluster version from which a mend keeps others' grants, comments, layouts, indexes and
   * views, and catches up with their appends.
   */
  public static final int CAREFUL_MENDS_VERSION = 9;

  /** The cluster version from which a table is given only to an owner who has room for it. */
  public static final int LIMITED_GIFTS_VERSION = 9;

  /** The cluster version from which a command that throws leaves nothing to the next one. */
  public static final int SETTLED_FAILURES_VERSION = 9;

  private static final int VERSION = 9;

  public static final SoftwareRelease CURRENT =
      new SoftwareRelease(System.getProperty("stowage.release", "development"), VERSION, VERSION);

  public boolean supports(int clusterVersion) {
    return oldestVersion <= clusterVersion && clusterVersion <= newestVersion;
  }

  public boolean worksWith(SoftwareRelease other) {
    return oldestVersion == other.oldestVersion && newestVersion == other.newestVersion;
  }

  /** Throws, with advice for the operator of that node, unless it supports the version. */
  public void requireSupportFor(int clusterVersion, String node) {
    if (!supports(clusterVersion)) {
      throw refusal(clusterVersion, node);
    }
  }

  /** Throws if a later release has stored the catalog. */
  public void requireAbleToOpen(int clusterVersion) {
    if (clusterVersion > newestVersion) {
      throw refusal(clusterVersion, "this member");
    }
  }

  private StowageException refusal(int clusterVersion, String node) {
    return new StowageException(
        SqlState.PROTOCOL_VIOLATION,
        "the cluster is at version %d, and %s runs %s; start it with the cluster's release"
            .formatted(clusterVersion, node, this));
  }

  @Override
  public String toString() {
    return "build %s (cluster version %d)".formatted(build, newestVersion);
  }
}
