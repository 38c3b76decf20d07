package io.stowage.catalog.reply;

import java.util.OptionalLong;

/**
 * The history of all tables, in figures.
 *
 * @param catalogBytes the size of its records, which should stay within {@code catalogRoom}
 * @param nextExpiry when the retention of a kept version next ends
 * @param evictedVersions how many have ever been ended early, for lack of room
 */
public record HistoryStatus(
    long keptVersions,
    long heldBytes,
    long catalogBytes,
    long catalogRoom,
    OptionalLong nextExpiry,
    boolean hasEvictable,
    long evictedVersions,
    long lastEvictedAt) {}
