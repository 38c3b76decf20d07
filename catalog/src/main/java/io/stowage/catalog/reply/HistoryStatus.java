package io.stowage.catalog.reply;

import java.util.List;
import java.util.OptionalLong;

/**
 * The history of all tables, in figures.
 *
 * @param catalogBytes the size of its records
 * @param catalogRoom for those of the evictable versions
 * @param nextExpiry when the retention of a kept version next ends
 * @param evictable for each owner who has any evictable version
 * @param evictedVersions how many have ever been ended early, for lack of room
 * @param guaranteedRecordBytes what is charged for the versions that are not evictable
 */
public record HistoryStatus(
    long keptVersions,
    long heldBytes,
    long catalogBytes,
    long catalogRoom,
    OptionalLong nextExpiry,
    List<EvictableShare> evictable,
    long evictedVersions,
    long lastEvictedAt,
    long guaranteedRecordBytes) {
  /** The sums over one owner's evictable versions. */
  public record EvictableShare(long owner, long recordBytes, long heldBytes) {}

  public boolean hasEvictable() {
    return !evictable.isEmpty();
  }
}
