package io.stowage.catalog.reply;

import io.stowage.model.table.FileId;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One step of a search for a file that only certain workers can give.
 *
 * @param nextAttempt where the search goes on, if it has neither found a file nor seen all
 */
public record SoleCopySearch(Optional<FileId> found, OptionalLong nextAttempt) {}
