package io.stowage.protocol.version;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/**
 * The program that a node runs, and the cluster versions at which it can work.
 *
 * <p>A cluster version names a set of formats and messages. Say that one release works at versions
 * 1 to 2, and the next at 2 to 3. While the cluster is at 2, nodes of both run side by side, and
 * the newer ones write nothing that the older ones cannot read. Once an operator has raised the
 * version to 3, the new formats are used, and the older release is refused.
 *
 * @param build names the program for people; nothing is decided by it
 */
public record SoftwareRelease(String build, int oldestVersion, int newestVersion) {
  /** The cluster version that added second layouts and compaction. */
  public static final int SECOND_LAYOUTS_VERSION = 3;

  /** The cluster version that added external data, changes to rows and columns, and schemas. */
  public static final int EXTERNAL_DATA_VERSION = 4;

  /** The cluster version from which the catalog records that a job publishes outside. */
  public static final int PUBLICATIONS_VERSION = 5;

  /** The cluster version that added DELETE, UPDATE, MERGE and TRUNCATE. */
  public static final int ROW_CHANGES_VERSION = 4;

  /** The cluster version that added schemas, views, temporary tables and transactions. */
  public static final int SCHEMAS_VERSION = 4;

  /** The cluster version at which a catalog that has gone back in time stops for good. */
  public static final int ROLLBACK_DETECTION_VERSION = 5;

  /** The cluster version that added stored joins. */
  public static final int STORED_JOINS_VERSION = 4;

  /**
   * The cluster version from which a column records that it is a CHAR(n), or a DECIMAL without a
   * scale.
   */
  public static final int TYPE_DETAILS_VERSION = 5;

  /** The cluster version from which the catalog refuses to outgrow its members' memory. */
  public static final int CATALOG_CAPACITY_VERSION = 5;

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

  /** The cluster version from which COMMIT first calls the holders of the transaction's files. */
  public static final int WRITTEN_HOLDERS_VERSION = 5;

  /** The cluster version from which the catalog refuses a drain that leaves one machine. */
  public static final int CHECKED_DRAINS_VERSION = 5;

  /** The cluster version from which a table remembers its ranges after losing a partition key. */
  public static final int FORMER_CUTS_VERSION = 5;

  /** The cluster version from which a backup keeps its files from being deleted. */
  public static final int BACKUP_PINS_VERSION = 5;

  /** The cluster version from which long lists of files are sent in pages. */
  public static final int PAGED_FILES_VERSION = 5;

  /** The cluster version from which a query of system tables reads one state of the catalog. */
  public static final int LISTING_SNAPSHOTS_VERSION = 5;

  /** The cluster version from which a command on an object of a missing schema fails with 3F000. */
  public static final int MISSING_SCHEMA_ERRORS_VERSION = 5;

  /** The cluster version from which an overtaken sending keeps its writes to temporary tables. */
  public static final int WATCHED_KEYS_VERSION = 5;

  /** The cluster version from which a COMMIT can put a new user in the place of a dropped one. */
  public static final int REPLACED_USERS_VERSION = 5;

  private static final int OLDEST_VERSION = 1;
  private static final int NEWEST_VERSION = 5;

  /**
   * This process's. Tests of upgrades lower {@code stowage.version.newest}, which makes a node
   * treat everything that later versions added as unknown.
   */
  public static final SoftwareRelease CURRENT =
      new SoftwareRelease(
          System.getProperty("stowage.release", "development"),
          OLDEST_VERSION,
          Math.min(NEWEST_VERSION, Integer.getInteger("stowage.version.newest", NEWEST_VERSION)));

  /** Whether this process is pretending to be an older release, for a test of upgrades. */
  public static boolean isHeldBack() {
    return CURRENT.newestVersion < NEWEST_VERSION;
  }

  public boolean supports(int clusterVersion) {
    return oldestVersion <= clusterVersion && clusterVersion <= newestVersion;
  }

  public boolean sharesAVersionWith(SoftwareRelease other) {
    return oldestVersion <= other.newestVersion && other.oldestVersion <= newestVersion;
  }

  /** Throws, with advice for the operator of this node, unless it supports the version. */
  public void requireSupportFor(int clusterVersion, String node) {
    if (!supports(clusterVersion)) {
      throw new StowageException(
          SqlState.PROTOCOL_VIOLATION,
          "the cluster is at version %d, and %s runs %s; %s"
              .formatted(
                  clusterVersion,
                  node,
                  this,
                  clusterVersion > newestVersion
                      ? "start it with a newer release"
                      : "upgrade to the releases in between first, and finalize each"));
    }
  }

  @Override
  public String toString() {
    return "build %s (versions %d to %d)".formatted(build, oldestVersion, newestVersion);
  }
}
