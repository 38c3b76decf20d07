package io.stowage.catalog.schema;

import io.stowage.catalog.reply.HistoryEntry;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Collection;
import java.util.function.ObjLongConsumer;

/**
 * Limits what retentions that were set by hand keep for each user, since nothing can evict that.
 */
record RetentionLimits(Namespace names) {
  /** Throws if a change to this table would keep one more version for an owner without room. */
  void requireRoomForVersionOf(String table) {
    String key = names.keyOf(table);
    if (history().isGuaranteed(key)) {
      requireRoomForRecords(names.objects().accessControl().ownerOf(key), 0);
    }
  }

  /**
   * Throws unless a user has room for all the kept versions of these tables, and a byte more.
   *
   * @param quota throws unless the user with this name may own so many more bytes
   */
  void requireRoomToGuarantee(
      String owner, Collection<Long> tables, ObjLongConsumer<String> quota) {
    if (!history().followsOwners()) {
      return;
    }
    long heldBytes = 1;
    long recordBytes = 0;
    for (long table : tables) {
      for (var kept = history().index().keptOf(table).iterator(); kept.hasNext(); ) {
        HistoryEntry.Ending ending = kept.next().ending().orElseThrow();
        if (ending.payer().isEmpty()) {
          heldBytes += ending.heldBytes();
          recordBytes += ending.charge().orElseThrow().recordBytes();
        }
      }
    }
    try {
      quota.accept(owner, heldBytes);
      requireRoomForRecords(owner, recordBytes);
    } catch (StowageException e) {
      throw new StowageException(
          e.state(),
          "a retention also keeps the versions that a table has already, unless SET RETENTION '0' has ended them first: "
              + e.getMessage(),
          e);
    }
  }

  /** A DROP is never refused, so UNDROP may take half as much again. */
  void requireRoomToUndrop(String owner) {
    requireRoomForRecords(owner, -room() / 2);
  }

  private long room() {
    return HistoryRetention.roomFor(names.memory().capacity());
  }

  private void requireRoomForRecords(String owner, long more) {
    long room = room();
    if (history().followsOwners()
        && names
            .objects()
            .accessControl()
            .find(owner)
            .filter(
                user ->
                    !user.superuser()
                        && history().index().guaranteedRecordBytesOf(user.principal()) + more
                            > room)
            .isPresent()) {
      throw new StowageException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "the versions that the retentions of user \"%s\" keep may take only %,d MB of the catalog; shorten a retention, purge dropped tables, or give the catalog's members more memory"
              .formatted(owner, room >> 20));
    }
  }

  private TableHistory history() {
    return names.objects().history();
  }
}
