package io.stowage.catalog.reply;

import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;

/**
 * Stands for the files of a pinned table that has too many to list them unasked.
 *
 * @param first where their list begins
 * @param holdersDigest differs whenever any of them has other holders
 * @param subpartitions at least those that the table has. Empty if it has no subpartitioning, or
 *     too many values for a reply.
 */
public record UnlistedFiles(
    ManifestPosition first, long holdersDigest, Optional<List<Value>> subpartitions) {}
