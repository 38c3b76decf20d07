package io.stowage.model.schema;

/**
 * Every table, view and schema has an id from 1 up, which it keeps for life and which no other
 * object ever gets. What the system itself provides has none.
 */
public final class ObjectIds {
  public static final long NONE = 0;

  /** PostgreSQL's own objects have lower OIDs. */
  private static final int FIRST_OID = 16_384;

  /** Ids that are this far apart have one OID, since some drivers read that as a signed integer. */
  public static final long OID_PERIOD = Integer.MAX_VALUE - FIRST_OID;

  private ObjectIds() {}

  /** The number by which {@code pg_catalog} knows an object. */
  public static long oidOf(long id) {
    return FIRST_OID + id % OID_PERIOD;
  }
}
