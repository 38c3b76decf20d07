package io.stowage.catalog.job;

/** Why a job writes to its target. This decides who waits for whom when two jobs commit. */
public enum JobPurpose {
  /** It changes the table for a user. If it has to start again, newer jobs wait for its commit. */
  ORDINARY,
  /** It builds or refreshes a second layout. Only compactions wait for it. */
  SECOND_LAYOUT,
  /** It merges files. No job waits for it, and it waits for any that is rewriting the table. */
  COMPACTION,
  /**
   * As {@link #ORDINARY}, but it replaces the table with rows that its pinned inputs do not account
   * for: those of files, the client or system tables, or the ones that later statements will put
   * into an empty table. It needs cluster version 5.
   */
  RELOAD;

  public boolean isForUser() {
    return this == ORDINARY || this == RELOAD;
  }
}
