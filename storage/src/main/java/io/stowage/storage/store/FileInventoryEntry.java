package io.stowage.storage.store;

import io.stowage.model.table.FileId;

/**
 * One entry of a store's inventory. A file that is not {@code synced} will not survive a restart.
 */
public record FileInventoryEntry(FileId id, boolean synced) {}
