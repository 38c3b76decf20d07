package io.stowage.catalog.reply;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import java.util.List;

/**
 * The files that a worker may delete.
 *
 * @param dead files that nothing will ever need again, on any worker
 * @param revoked this worker's revoked replicas of files that are still live on other workers. It
 *     deletes them, and only then reports them as discarded, quoting {@code asOf}. After that
 *     report it never acts on this list again.
 * @param recalled this worker's revoked replicas of files that lack copies. It reads each before it
 *     acts on {@code revoked}, and reports the intact ones to be reinstated, quoting {@code asOf}.
 * @param unlisted live files for which the catalog does not list this worker as a holder. The
 *     worker should report those that it still has, so that they either count as replicas or are
 *     found to be surplus.
 * @param suspects attempts whose files may have become garbage recently, and are worth asking about
 *     next
 * @param digests the {@link FileDigests} of the live files that the worker is listed for
 */
public record GarbageFileList(
    long asOf,
    List<FileId> dead,
    List<FileId> revoked,
    List<DataFile> recalled,
    List<FileId> unlisted,
    List<Long> suspects,
    List<Long> digests) {}
