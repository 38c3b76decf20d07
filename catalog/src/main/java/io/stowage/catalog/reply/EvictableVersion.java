package io.stowage.catalog.reply;

import io.stowage.model.table.WorkerId;
import java.util.Map;

/**
 * A kept version whose retention was not set by hand. The figures are those of its {@link
 * HistoryEntry}.
 *
 * @param freedBytes by worker, of the files that it holds and that no table, job or backup needs
 */
public record EvictableVersion(
    long serial,
    long keptUntil,
    long recordBytes,
    long heldBytes,
    Map<WorkerId, Long> freedBytes) {}
