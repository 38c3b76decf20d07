package io.stowage.catalog.client;

/** How the files that a backup names are kept from being deleted. */
public enum BackupRetention {
  /** They are pinned, in place of those of the backup before. */
  PINNED,

  /** Before cluster version 5, members can record no pins, so all collection is suspended. */
  NOTHING_DELETED,

  /** The catalog has stopped itself, or is empty. */
  NONE
}
