package io.stowage.catalog.job;

import io.stowage.model.access.UserIdentity;

/**
 * A table, view or function that a statement has read, as it was then.
 *
 * @param version of its rows or its definition
 * @param reader whose right it took: the statement's user, or the owner of a view that reads it
 * @param wasOwn whether the reader had an owner's rights, and so may know of it after it is dropped
 */
public record SourceObject(
    long id,
    long version,
    long erasedThrough,
    UserIdentity reader,
    boolean wasOwn,
    boolean isTemporary) {
  private static final long AUDIT_ID = -1;

  /** The audit has an id of its own only once a part of it is stored. */
  public static SourceObject audit(UserIdentity reader) {
    return new SourceObject(AUDIT_ID, 0, 0, reader, false, false);
  }

  public boolean isAudit() {
    return id == AUDIT_ID;
  }
}
