package io.stowage.storage.write;

import io.stowage.columns.codec.CodingLevel;

/** A worker's choices for the table files that it writes. */
public interface FileWritePolicy {
  FileWritePolicy STANDARD = () -> CodingLevel.STANDARD;

  /** The level of a row group that begins now. */
  CodingLevel level();

  /**
   * A file ends at this many rows. Tests lower it, to get what otherwise only scarce memory gives.
   */
  default long mostRows() {
    return Long.MAX_VALUE;
  }
}
