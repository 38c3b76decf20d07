package io.stowage.catalog.schema;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.stowage.catalog.codec.ImageProto;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.codec.RecordsProto;
import io.stowage.catalog.paging.PageKey;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.reply.HistoryEntry;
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
    EVICTED_VERSIONS,
    LAST_EVICTED_AT
  }

  private static final ProtoCodec<HistoryEntry, RecordsProto.HistoryEntry> ENTRY =
      new ProtoCodec<>(HistoryEntry.class, RecordsProto.HistoryEntry.getDefaultInstance());
  private static final ProtoCodec<DroppedTable, ImageProto.DroppedTable> DROPPED_TABLE =
      new ProtoCodec<>(DroppedTable.class, ImageProto.DroppedTable.getDefaultInstance());

  private static final PageKey ENTRIES = PageKey.section('E');
  private static final PageKey BY_NAME = PageKey.section('N');
  private static final PageKey BY_TABLE = PageKey.section('T');
  private static final PageKey EVICTABLE_BY_EXPIRY = PageKey.section('X');
  private static final PageKey GUARANTEED_BY_EXPIRY = PageKey.section('G');
  private static final PageKey DROPPED = PageKey.section('D');
  private static final PageKey DROPPED_BY_ORIGIN = PageKey.section('O');
  private static final PageKey BYTES_BY_PAYER = PageKey.section('B');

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
  }

  Stream<HistoryEntry> newestFirst(String name) {
    return entries(pages.descendingUnder(BY_NAME.and(name)));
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

  void putDropped(long table, DroppedTable dropped) {
    pages.put(DROPPED.and(table), DROPPED_TABLE.encode(dropped));
    originKeysOf(table, dropped).forEach(pages::add);
  }

  void removeDropped(long table) {
    dropped(table).ifPresent(dropped -> originKeysOf(table, dropped).forEach(pages::remove));
    pages.remove(DROPPED.and(table));
  }

  private static Stream<PageKey> originKeysOf(long table, DroppedTable dropped) {
    return dropped.definition().history().origins().stream()
        .map(origin -> DROPPED_BY_ORIGIN.and(origin.table()).and(table));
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
              if (sign > 0) {
                pages.add(expiry);
              } else {
                pages.remove(expiry);
              }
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

  private Stream<HistoryEntry> entries(Stream<PagedSortedMap.Entry> serials) {
    return serials.map(
        serial ->
            ENTRY.decode(
                pages.get(ENTRIES.and(serial.key().lastNumber())).orElseThrow().toByteArray()));
  }

  private long number(PageKey key) {
    return pages.get(key).map(bytes -> Longs.fromByteArray(bytes.toByteArray())).orElse(0L);
  }

  private long add(PageKey key, long more) {
    long sum = number(key) + more;
    pages.put(key, Longs.toByteArray(sum));
    return sum;
  }
}
