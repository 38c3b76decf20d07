package io.stowage.storage.read;

import io.stowage.storage.deletion.DeletionVector;

/**
 * What a scan derives from the position of a row in its file: its id, and whether it is deleted.
 */
record FileRowPositions(long firstRowId, DeletionVector deleted) {}
