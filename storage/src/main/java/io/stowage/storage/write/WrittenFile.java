package io.stowage.storage.write;

import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;

/**
 * A complete file and the destination that it should be replicated to. It is not synced yet, so it
 * has no holders.
 */
public record WrittenFile(DataFile file, WriteDestination destination) {}
