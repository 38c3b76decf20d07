package io.stowage.protocol.link;

/** What became of one task of a {@link ComputeCopiesRequest}. Only the first leaves any file. */
public enum ComputedCopyOutcome {
  /** All its files equal the writer's, and are synced. */
  SYNCED,
  /** The holder lacks idle cores, or an input that it may yet receive. */
  NOT_NOW,
  /** The task could not run, or wrote other bytes. */
  FAILED
}
