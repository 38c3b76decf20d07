package io.stowage.catalog.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.stowage.catalog.codec.ImageProto;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.codec.RecordsProto;
import io.stowage.catalog.paging.PageKey;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.reply.EvictableVersion;
import io.stowage.catalog.reply.HistoryEntry;
import io.stowage.catalog.reply.HistoryStatus;
import io.stowage.model.access.UserIdentity;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the entries of the history by name, by table and by expiry. All are outside the heap. */
final class HistoryIndex {
  /** A figure of the whole history. */
  enum Total {
    LAST_SERIAL,
    KEPT_VERSIONS,
    HELD_BYTES,
    GUARANTEED_VERSIONS,
    GUARANTEED_RECORD_BYTES,
    EVICTED_VERSIONS,
    LAST_EVICTED_AT
  }

  private static final ProtoCodec<HistoryEntry, RecordsProto.HistoryEntry> ENTRY =
      new ProtoCodec<>(HistoryEntry.class, RecordsProto.HistoryEntry.getDefaultInstance());
  static final ProtoCodec<DroppedTable, ImageProto.DroppedTable> DROPPED_TABLE =
      new ProtoCodec<>(DroppedTable.class, ImageProto.DroppedTable.getDefaultInstance());

  private static final ProtoCodec<ColumnIds, ImageProto.ObjectDefinition.ColumnIds> IDS =
      new ProtoCodec<>(ColumnIds.class, ImageProto.ObjectDefinition.ColumnIds.getDefaultInstance());

  /** By table and version, for the versions after which a table's column ids changed. */
  private static final PageKey COLUMN_IDS = PageKey.section('Y').and("columns");

  /** By table, in a backup, which has no entries. */
  private static final PageKey LAST_ROW_CHANGES = PageKey.section('Y').and("changed");

  /** The states of the entries that are {@link InterimVersions}, by their serial numbers. */
  private static final PageKey INTERIMS = PageKey.section('Y').and("interim");

  private static final PageKey ENTRIES = PageKey.section('E');
  private static final PageKey BY_NAME = PageKey.section('N');
  private static final PageKey BY_TABLE = PageKey.section('T');
  private static final PageKey EVICTABLE_BY_EXPIRY = PageKey.section('X');
  private static final PageKey GUARANTEED_BY_EXPIRY = PageKey.section('G');
  private static final PageKey DROPPED = PageKey.section('D');
  private static final PageKey DROPPED_BY_ORIGIN = PageKey.section('O');
  private static final PageKey BYTES_BY_PAYER = PageKey.section('B');
  private static final PageKey DROPPED_BY_GRANTEE = PageKey.section('Y').and("grantee");
  private static final PageKey DROPPED_BY_UNPUBLISHED_NAME = PageKey.section('Y').and("name");
  private static final PageKey EVICTABLE_BY_OWNER = PageKey.section('Z');

  /** Sums by owner. */
  private static final PageKey EVICTABLE_RECORD_BYTES = PageKey.section('Y').and("evictable");

  private static final PageKey EVICTABLE_HELD_BYTES = PageKey.section('Y').and("held");
  private static final PageKey GUARANTEED_RECORD_BYTES = PageKey.section('Y').and("guaranteed");

  /** By the names of the {@link Total}s, which are therefore stored. */
  private static final PageKey TOTALS = PageKey.section('A');

  private final PagedSortedMap pages;

  HistoryIndex(PagedSortedMap pages) {
    this.pages = pages;
  }

  long total(Total total) {
    return number(TOTALS.and(total.name()));
  }

  /** Returns the new figure. */
  long add(Total total, long more) {
    return add(TOTALS.and(total.name()), more);
  }

  long bytesPaidBy(UserIdentity user) {
    return number(BYTES_BY_PAYER.and(user.name()).and(user.since()));
  }

  long guaranteedRecordBytesOf(UserIdentity user) {
    return number(GUARANTEED_RECORD_BYTES.and(user.since()));
  }

  List<HistoryStatus.EvictableShare> evictableShares() {
    return pages
        .under(EVICTABLE_RECORD_BYTES)
        .map(sum -> sum.key().lastNumber())
        .map(
            owner ->
                new HistoryStatus.EvictableShare(
                    owner,
                    number(EVICTABLE_RECORD_BYTES.and(owner)),
                    number(EVICTABLE_HELD_BYTES.and(owner))))
        .toList();
  }

  /** Oldest first. */
  Stream<HistoryEntry> evictableOf(long owner, Optional<EvictableVersion> after) {
    PageKey prefix = EVICTABLE_BY_OWNER.and(owner);
    return entries(
        pages.between(
            after.map(last -> prefix.and(last.keptUntil()).and(last.serial() + 1)).orElse(prefix),
            prefix.end()));
  }

  Optional<HistoryEntry> find(long serial) {
    return pages.get(ENTRIES.and(serial)).map(bytes -> ENTRY.decode(bytes.toByteArray()));
  }

  Optional<HistoryEntry> newestKeptOf(long table) {
    return newestFirst(table).filter(entry -> entry.ending().isPresent()).findFirst();
  }

  /** Adds an entry, or replaces the one with its serial number. */
  void put(HistoryEntry entry) {
    Optional<ByteString> old = pages.get(ENTRIES.and(entry.serial()));
    if (old.isPresent()) {
      count(ENTRY.decode(old.get().toByteArray()), -1);
    } else {
      keysOf(entry).forEach(pages::add);
    }
    pages.put(ENTRIES.and(entry.serial()), ENTRY.encode(entry));
    count(entry, 1);
  }

  void remove(HistoryEntry entry) {
    count(entry, -1);
    keysOf(entry).forEach(pages::remove);
    pages.remove(ENTRIES.and(entry.serial()));
    pages.remove(INTERIMS.and(entry.serial()));
    pages.remove(COLUMN_IDS.and(entry.tableId()).and(entry.version()));
  }

  void markInterim(HistoryEntry entry, String state) {
    pages.put(INTERIMS.and(entry.serial()), state.getBytes(UTF_8));
  }

  /** As in a receipt. No job has published an interim version, so its state is stored. */
  String stateOf(HistoryEntry entry) {
    return pages
        .get(INTERIMS.and(entry.serial()))
        .map(ByteString::toStringUtf8)
        .orElseGet(() -> ReceiptWriter.stateOf(entry));
  }

  boolean isInterim(HistoryEntry entry) {
    return pages.get(INTERIMS.and(entry.serial())).isPresent();
  }

  void putLastRowChange(long table, HistoryEntry.RowChange change) {
    pages.put(
        LAST_ROW_CHANGES.and(table),
        Bytes.concat(Longs.toByteArray(change.at()), Longs.toByteArray(change.jobId())));
  }

  /** That of its newest entry, or else the one that a backup has kept. */
  Optional<HistoryEntry.RowChange> lastRowChangeOf(long table) {
    return newestFirst(table)
        .findFirst()
        .map(HistoryEntry::lastRowChange)
        .or(() -> backedUpRowChangeOf(table));
  }

  /** Removes and returns the one that a backup has kept. */
  Optional<HistoryEntry.RowChange> takeBackedUpRowChange(long table) {
    Optional<HistoryEntry.RowChange> change = backedUpRowChangeOf(table);
    change.ifPresent(_ -> pages.remove(LAST_ROW_CHANGES.and(table)));
    return change;
  }

  private Optional<HistoryEntry.RowChange> backedUpRowChangeOf(long table) {
    return pages
        .get(LAST_ROW_CHANGES.and(table))
        .map(ByteString::asReadOnlyByteBuffer)
        .map(bytes -> new HistoryEntry.RowChange(bytes.getLong(), bytes.getLong()));
  }

  ForgottenNames forgottenNames() {
    return new ForgottenNames(pages);
  }

  /** For an entry that has just been removed, and had ended by this time. */
  void noteIfForgotten(HistoryEntry removed, long endedAt) {
    boolean onlyLaterOnesRemain =
        pages
            .under(BY_NAME.and(removed.name()))
            .limit(1)
            .anyMatch(oldest -> oldest.key().lastNumber() > removed.serial());
    if (!onlyLaterOnesRemain) {
      forgottenNames().add(removed.name(), endedAt);
    }
  }

  /** Whether any entry has ever been removed, in a history that cluster version 6 has kept. */
  boolean hasLostEntries() {
    return pages.under(BY_TABLE).count() < total(Total.LAST_SERIAL);
  }

  void putColumnIds(HistoryEntry entry, ColumnIds ids) {
    pages.put(COLUMN_IDS.and(entry.tableId()).and(entry.version()), IDS.encode(ids));
  }

  /** Those that a version had. Empty if the published table still has the same. */
  Optional<ColumnIds> columnIdsOf(long table, long version) {
    return pages
        .between(COLUMN_IDS.and(table).and(version), COLUMN_IDS.and(table).end())
        .findFirst()
        .map(entry -> IDS.decode(entry.value().toByteArray()));
  }

  Stream<HistoryEntry> newestFirst(String name) {
    return entries(pages.descendingUnder(BY_NAME.and(name)));
  }

  /** The last that has been current. */
  Optional<HistoryEntry> lastPublishedOf(long table) {
    return newestFirst(table).filter(entry -> !isInterim(entry)).findFirst();
  }

  Stream<HistoryEntry> newestFirst(long table) {
    return entries(pages.descendingUnder(BY_TABLE.and(table)));
  }

  /** The entries of a table that have ended, oldest first. */
  Stream<HistoryEntry> keptOf(long table) {
    return entries(pages.under(BY_TABLE.and(table))).filter(entry -> entry.ending().isPresent());
  }

  /** By name, and then oldest first. */
  Stream<HistoryEntry> list(Optional<String> name, Optional<HistoryEntry> after) {
    PageKey prefix = name.map(BY_NAME::and).orElse(BY_NAME);
    return entries(
        pages.between(
            after.map(last -> BY_NAME.and(last.name()).and(last.serial() + 1)).orElse(prefix),
            prefix.end()));
  }

  Optional<HistoryEntry> oldestEvictable() {
    return entries(pages.under(EVICTABLE_BY_EXPIRY)).findFirst();
  }

  Optional<HistoryEntry> nextToExpire() {
    return Stream.concat(
            oldestEvictable().stream(), entries(pages.under(GUARANTEED_BY_EXPIRY)).limit(1))
        .min(Comparator.comparingLong(entry -> entry.ending().orElseThrow().keptUntil()));
  }

  Optional<DroppedTable> dropped(long table) {
    return pages.get(DROPPED.and(table)).map(bytes -> DROPPED_TABLE.decode(bytes.toByteArray()));
  }

  /** The ids of the dropped tables that got rows from this one. */
  Stream<Long> droppedClonesOf(long origin) {
    return pages.under(DROPPED_BY_ORIGIN.and(origin)).map(entry -> entry.key().lastNumber());
  }

  /** The ids of the dropped tables on which this user, or PUBLIC, had a grant. */
  Stream<Long> droppedAfterRenamingTo(String name) {
    return pages
        .under(DROPPED_BY_UNPUBLISHED_NAME.and(name))
        .map(entry -> entry.key().lastNumber());
  }

  Stream<Long> droppedGrantedTo(String grantee) {
    return pages.under(DROPPED_BY_GRANTEE.and(grantee)).map(entry -> entry.key().lastNumber());
  }

  void putDropped(long table, DroppedTable dropped) {
    removeDropped(table);
    pages.put(DROPPED.and(table), DROPPED_TABLE.encode(dropped));
    keysOf(table, dropped).forEach(pages::add);
  }

  void removeDropped(long table) {
    dropped(table).ifPresent(dropped -> keysOf(table, dropped).forEach(pages::remove));
    pages.remove(DROPPED.and(table));
  }

  private static Stream<PageKey> keysOf(long table, DroppedTable dropped) {
    return Streams.concat(
        dropped.unpublishedName().stream()
            .map(name -> DROPPED_BY_UNPUBLISHED_NAME.and(name).and(table)),
        dropped.definition().history().origins().stream()
            .map(origin -> DROPPED_BY_ORIGIN.and(origin.table()).and(table)),
        dropped.grants().stream().map(grant -> DROPPED_BY_GRANTEE.and(grant.grantee()).and(table)));
  }

  private static List<PageKey> keysOf(HistoryEntry entry) {
    return List.of(
        BY_NAME.and(entry.name()).and(entry.serial()),
        BY_TABLE.and(entry.tableId()).and(entry.serial()));
  }

  private void count(HistoryEntry entry, int sign) {
    entry
        .ending()
        .ifPresent(
            ending -> {
              PageKey expiry =
                  (ending.payer().isPresent() ? GUARANTEED_BY_EXPIRY : EVICTABLE_BY_EXPIRY)
                      .and(ending.keptUntil())
                      .and(entry.serial());
              mark(expiry, sign);
              ending.charge().ifPresent(charge -> count(entry.serial(), ending, charge, sign));
              add(Total.KEPT_VERSIONS, sign);
              add(Total.HELD_BYTES, sign * ending.heldBytes());
              ending
                  .payer()
                  .ifPresent(
                      payer -> {
                        add(Total.GUARANTEED_VERSIONS, sign);
                        add(
                            BYTES_BY_PAYER.and(payer.name()).and(payer.since()),
                            sign * ending.heldBytes());
                      });
            });
  }

  private void count(
      long serial, HistoryEntry.Ending ending, HistoryEntry.Charge charge, int sign) {
    long owner = charge.owner();
    if (ending.payer().isPresent()) {
      add(Total.GUARANTEED_RECORD_BYTES, sign * charge.recordBytes());
      add(GUARANTEED_RECORD_BYTES.and(owner), sign * charge.recordBytes());
    } else {
      add(EVICTABLE_RECORD_BYTES.and(owner), sign * charge.recordBytes());
      add(EVICTABLE_HELD_BYTES.and(owner), sign * ending.heldBytes());
      mark(EVICTABLE_BY_OWNER.and(owner).and(ending.keptUntil()).and(serial), sign);
    }
  }

  private void mark(PageKey key, int sign) {
    if (sign > 0) {
      pages.add(key);
    } else {
      pages.remove(key);
    }
  }

  private Stream<HistoryEntry> entries(Stream<PagedSortedMap.Entry> serials) {
    return serials.map(serial -> find(serial.key().lastNumber()).orElseThrow());
  }

  private long number(PageKey key) {
    return pages.get(key).map(bytes -> Longs.fromByteArray(bytes.toByteArray())).orElse(0L);
  }

  private long add(PageKey key, long more) {
    long sum = number(key) + more;
    if (sum == 0) {
      pages.remove(key);
    } else {
      pages.put(key, Longs.toByteArray(sum));
    }
    return sum;
  }
}
