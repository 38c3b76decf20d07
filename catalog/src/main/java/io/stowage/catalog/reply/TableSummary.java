package io.stowage.catalog.reply;

import io.stowage.model.table.Table;

/**
 * A row of {@code system.tables}.
 *
 * @param bytes of one copy on disk
 * @param minCopies the fewest live machines that hold any one file; for a table without files, as
 *     many as a new file would get
 * @param pendingCopyBytes what must still be copied to have every file on three machines
 */
public record TableSummary(
    long id, Table table, String owner, long bytes, int minCopies, long pendingCopyBytes) {}
