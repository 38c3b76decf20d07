package io.stowage.catalog.access;

import io.stowage.catalog.naming.StorageKeys;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.Privilege;
import io.stowage.model.schema.ObjectNames;
import java.util.Comparator;

/**
 * One privilege of one user on one table: a row of {@code system.grants}. Grants sort by table
 * first.
 *
 * @param historySerial that of the history's newest entry when the grant was published. It opens no
 *     version that had ended by then.
 * @param lastUser unless it is 0, a grant to PUBLIC covers only the users whose {@code since} is at
 *     most this
 */
public record TableGrant(
    String table, String grantee, Privilege privilege, long historySerial, long lastUser)
    implements Comparable<TableGrant> {
  /** Stands for all tables and views of the schema public. No real table has this name. */
  public static final String ALL_TABLES = "";

  private static final Comparator<TableGrant> ORDER =
      Comparator.comparing(TableGrant::table)
          .thenComparing(TableGrant::grantee)
          .thenComparing(TableGrant::privilege);

  /** The {@link #historySerial} of a grant whose job or transaction has not ended. */
  static final long UNPUBLISHED = Long.MAX_VALUE;

  public TableGrant(String table, String grantee, Privilege privilege) {
    this(table, grantee, privilege, 0, 0);
  }

  public boolean isPublished() {
    return historySerial != UNPUBLISHED;
  }

  /** The same, to be dated when its job or transaction ends. */
  public TableGrant unpublished() {
    return publishedAt(UNPUBLISHED);
  }

  TableGrant publishedAt(long serial) {
    return new TableGrant(table, grantee, privilege, serial, lastUser);
  }

  /** Whether a grant on {@link #ALL_TABLES} applies to the object with this scoped name. */
  static boolean isAmongAllTables(String scopedName) {
    return ObjectNames.schemaOf(StorageKeys.nameOf(scopedName)).equals(ObjectNames.PUBLIC_SCHEMA);
  }

  /**
   * The grant that is left of an object that was {@linkplain Privilege#isOpenByDefault open by
   * default}, once CREATE has been revoked from PUBLIC. While it is there, only grants give CREATE.
   */
  static TableGrant closing(String object) {
    return new TableGrant(object, BuiltInUsers.PUBLIC, Privilege.USAGE);
  }

  public TableGrant on(String other) {
    return new TableGrant(other, grantee, privilege, historySerial, lastUser);
  }

  @Override
  public int compareTo(TableGrant other) {
    return ORDER.compare(this, other);
  }
}
