package io.stowage.storage.write;

import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;

/**
 * A complete file and the destination that it should be replicated to. It is not synced yet, so it
 * has no holders.
 */
public record WrittenFile(DataFile file, WriteDestination destination, FileRecipe recipe) {
  /** A file whose writer made no choices. */
  public WrittenFile(DataFile file, WriteDestination destination) {
    this(file, destination, FileRecipe.NONE);
  }
}
