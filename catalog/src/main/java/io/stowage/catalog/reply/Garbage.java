package io.stowage.catalog.reply;

import io.stowage.model.table.FileId;
import java.util.List;

/**
 * What a worker may delete.
 *
 * @param dead files that nothing will ever need again, on any worker
 * @param givenUp this worker's copies of files that live on elsewhere. It deletes them, and only
 *     then reports them as discarded, quoting {@code asOf}. It never acts on this verdict after
 *     that report.
 * @param unlisted live files of which the catalog does not know that this worker has them. It
 *     should report those that it still has as copies, so that they count, or else are found to be
 *     surplus.
 * @param suspects attempts whose files may have died lately, and are worth asking about next
 */
public record Garbage(
    long asOf,
    List<FileId> dead,
    List<FileId> givenUp,
    List<FileId> unlisted,
    List<Long> suspects) {}
