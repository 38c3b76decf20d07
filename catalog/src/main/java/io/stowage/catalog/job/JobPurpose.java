package io.stowage.catalog.job;

/** Why a job writes to its target. This decides who waits for whom when two jobs commit. */
public enum JobPurpose {
  /** It changes the table for a user. If it has to start again, newer jobs wait for its commit. */
  ORDINARY,
  /** It builds or refreshes a second layout. Only compactions wait for it. */
  SECOND_LAYOUT,
  /** It merges files. No job waits for it, and it waits for any that is rewriting the table. */
  COMPACTION,
  /** Means {@link #ORDINARY}. It is no longer sent, but logs and snapshots may have it. */
  RELOAD,
  /**
   * As {@link #ORDINARY}, but the table may get range bounds of other tables. It needs cluster
   * version 5.
   */
  BORROWING_BOUNDS;

  public boolean isForUser() {
    return this != SECOND_LAYOUT && this != COMPACTION;
  }
}
