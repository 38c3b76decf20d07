package io.stowage.model.schema;

/**
 * The workspaces through which a session sees the catalog. Each is a number that the catalog gave
 * out, or 0 if the session has none.
 *
 * @param temporary holds its temporary tables and views
 * @param transaction holds what its transaction has written so far
 */
public record SessionScope(long temporary, long transaction) {
  /** Sees what is published, and nothing else. */
  public static final SessionScope NONE = new SessionScope(0, 0);
}
