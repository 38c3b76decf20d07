package io.stowage.storage.write;

import io.stowage.model.stage.Destination;
import io.stowage.model.table.DataFile;

/** A complete file that nobody has synced yet, so it has no holders, and where it should go. */
public record WrittenFile(DataFile file, Destination destination) {}
