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

  void putDrop(long transaction, long table, PendingDrop drop) {
    pages.put(DROPS.and(transaction).and(table), DROP.encode(drop));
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

  Stream<Long> staleReadsOf(long transaction) {
    return tablesUnder(READS.and(transaction))
        .filter(table -> pages.get(VALID_READS.and(table).and(transaction)).isEmpty());
  }

  void forget(long transaction) {
    dropsOf(transaction)
        .values()
        .forEach(drop -> drop.erased.ifPresent(copy -> versions.release(copy.serial)));
    tablesUnder(READS.and(transaction))
        .forEach(table -> pages.remove(VALID_READS.and(table).and(transaction)));
    Stream.of(PURGES, DROPS, READS).forEach(section -> clear(section.and(transaction)));
  }

  private Stream<Long> tablesUnder(PageKey prefix) {
    return pages.under(prefix).map(entry -> entry.key().lastNumber());
  }

  private void clear(PageKey prefix) {
    pages.under(prefix).forEach(entry -> pages.remove(entry.key()));
  }
}
