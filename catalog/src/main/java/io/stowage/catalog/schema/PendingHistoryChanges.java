package io.stowage.catalog.schema;

import com.google.common.collect.Maps;
import io.stowage.catalog.codec.ImageProto;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.job.TableGoals;
import io.stowage.catalog.paging.PageKey;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.table.KeptVersionStore;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** What open transactions will do to the history of tables that they have no copy of at COMMIT. */
final class PendingHistoryChanges {
  /** These three are by transaction and table. */
  private static final PageKey PURGES = PageKey.section('P');

  private static final PageKey DROPS = PageKey.section('Q').and("drops");
  private static final PageKey READS = PageKey.section('Q').and("reads");

  /** By table and transaction: the reads after which nobody has changed that table. */
  private static final PageKey VALID_READS = PageKey.section('Q').and("valid");

  /** By transaction, table and size: the drops that count towards {@link #MOST_LARGE_BYTES}. */
  private static final PageKey LARGE_DROPS = PageKey.section('Q').and("large");

  /** By transaction: those with a drop for which there was no room. */
  private static final PageKey OVERFLOWS = PageKey.section('Q').and("overflows");

  private static final int MOST_SMALL_BYTES = 4 << 10;

  /** For all transactions together, since each has its own copy of a table's comments. */
  private static final long MOST_LARGE_BYTES = 4 << 20;

  private static final ProtoCodec<PendingDrop, ImageProto.PendingDrop> DROP =
      new ProtoCodec<>(PendingDrop.class, ImageProto.PendingDrop.getDefaultInstance());

  /**
   * A table as a transaction leaves it dropped.
   *
   * @param erased present if the transaction has erased it. That ends the published version, so
   *     this one is kept in its place.
   */
  record PendingDrop(DroppedTable attributes, Optional<ErasedCopy> erased) {}

  /** A version that is kept under a serial number without an entry, until its transaction ends. */
  record ErasedCopy(long serial, TableGoals goals, Optional<UserIdentity> keeperOfBounds) {}

  private final PagedSortedMap pages;
  private final KeptVersionStore versions;

  PendingHistoryChanges(TableMetadataStore tables) {
    pages = tables.historyPages();
    versions = tables.keptVersions();
  }

  void addPurge(long transaction, long table) {
    pages.add(PURGES.and(transaction).and(table));
  }

  Stream<Long> purgesOf(long transaction) {
    return tablesUnder(PURGES.and(transaction));
  }

  /** Its command has begun to change the state, so a lack of room fails only the COMMIT. */
  void putDrop(long transaction, long table, PendingDrop drop) {
    byte[] record = DROP.encode(drop);
    PageKey sizes = LARGE_DROPS.and(transaction).and(table);
    if (record.length > MOST_SMALL_BYTES) {
      long others = sizeUnder(LARGE_DROPS) - sizeUnder(sizes);
      if (others + record.length > MOST_LARGE_BYTES) {
        pages.add(OVERFLOWS.and(transaction));
        if (dropOf(transaction, table).isEmpty()) {
          release(drop);
        }
        return;
      }
      clear(sizes);
      pages.add(sizes.and((long) record.length));
    }
    pages.put(DROPS.and(transaction).and(table), record);
  }

  void requireAllDropsRecorded(long transaction) {
    if (pages.get(OVERFLOWS.and(transaction)).isPresent()) {
      throw new StowageException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "open transactions have changed and dropped tables whose comments and grants take over %d MB; commit the changes first, and then drop the tables"
              .formatted(MOST_LARGE_BYTES >> 20));
    }
  }

  private long sizeUnder(PageKey prefix) {
    return pages.under(prefix).mapToLong(entry -> entry.key().lastNumber()).sum();
  }

  private void release(PendingDrop drop) {
    drop.erased.ifPresent(copy -> versions.release(copy.serial));
  }

  Optional<PendingDrop> dropOf(long transaction, long table) {
    return pages
        .get(DROPS.and(transaction).and(table))
        .map(bytes -> DROP.decode(bytes.toByteArray()));
  }

  Map<Long, PendingDrop> dropsOf(long transaction) {
    return Maps.toMap(
        tablesUnder(DROPS.and(transaction)).toList(),
        table -> dropOf(transaction, table).orElseThrow());
  }

  /** Notes that a transaction relies on a dropped table as it is now. */
  void noteRead(long transaction, long table) {
    if (pages.get(READS.and(transaction).and(table)).isEmpty()) {
      pages.add(READS.and(transaction).and(table));
      pages.add(VALID_READS.and(table).and(transaction));
    }
  }

  /**
   * Expiry and eviction are no changes, since a transaction's copy has saved the table from them.
   */
  void noteChanged(long table) {
    clear(VALID_READS.and(table));
  }

  /** Likewise for a change that this transaction makes at once, and so knows of. */
  void noteChangedBy(long transaction, long table) {
    PageKey own = VALID_READS.and(table).and(transaction);
    boolean wasValid = pages.get(own).isPresent();
    noteChanged(table);
    if (wasValid) {
      pages.add(own);
    }
  }

  Stream<Long> staleReadsOf(long transaction) {
    return tablesUnder(READS.and(transaction))
        .filter(table -> pages.get(VALID_READS.and(table).and(transaction)).isEmpty());
  }

  void forget(long transaction) {
    dropsOf(transaction).values().forEach(this::release);
    pages.remove(OVERFLOWS.and(transaction));
    tablesUnder(READS.and(transaction))
        .forEach(table -> pages.remove(VALID_READS.and(table).and(transaction)));
    Stream.of(PURGES, DROPS, LARGE_DROPS, READS)
        .forEach(section -> clear(section.and(transaction)));
  }

  private Stream<Long> tablesUnder(PageKey prefix) {
    return pages.under(prefix).map(entry -> entry.key().lastNumber());
  }

  private void clear(PageKey prefix) {
    pages.under(prefix).forEach(entry -> pages.remove(entry.key()));
  }
}
