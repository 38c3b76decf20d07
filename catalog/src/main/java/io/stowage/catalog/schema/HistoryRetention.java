package io.stowage.catalog.schema;

import com.google.common.collect.Maps;
import io.stowage.catalog.reply.HistoryEntry;
import io.stowage.catalog.reply.HistoryStatus;
import io.stowage.catalog.request.HistoryCatalogCommand;
import io.stowage.catalog.table.KeptVersionStore;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Ends kept versions: when their time is up, for lack of room, or because a user asks. */
public final class HistoryRetention {

  /** The history's records may take this many times the catalog's room for objects, on disk. */
  private static final int ROOM_PER_CAPACITY = 2;

  private final HistoryIndex index;
  private final TableMetadataStore tables;

  HistoryRetention(HistoryIndex index, TableMetadataStore tables) {
    this.index = index;
    this.tables = tables;
  }

  /** The size of the files that retentions set by hand keep for a user's tables. */
  public long bytesPaidBy(UserIdentity user) {
    return index.bytesPaidBy(user);
  }

  /** The heap that eviction cannot free. */
  long heapBytes() {
    return MetadataSize.ENTRY * index.total(HistoryIndex.Total.GUARANTEED_VERSIONS);
  }

  public HistoryStatus status(long capacity) {
    return new HistoryStatus(
        index.total(HistoryIndex.Total.KEPT_VERSIONS),
        index.total(HistoryIndex.Total.HELD_BYTES),
        tables.historyPages().bytes(),
        capacity == CatalogMemoryLimit.NONE ? Long.MAX_VALUE : ROOM_PER_CAPACITY * capacity,
        index.nextToExpire().stream()
            .mapToLong(entry -> entry.ending().orElseThrow().keptUntil())
            .findAny(),
        index.oldestEvictable().isPresent(),
        index.total(HistoryIndex.Total.EVICTED_VERSIONS),
        index.total(HistoryIndex.Total.LAST_EVICTED_AT));
  }

  /** Returns how many versions it has ended. */
  public int expire(CatalogTime now) {
    return endEach(
        () ->
            index
                .nextToExpire()
                .filter(entry -> entry.ending().orElseThrow().keptUntil() <= now.earliest()));
  }

  /** Likewise. */
  public int evict(HistoryCatalogCommand.EvictHistory limits, CatalogTime now) {
    int evicted = endEach(() -> index.oldestEvictable().filter(_ -> exceeds(limits)));
    if (evicted > 0) {
      index.add(HistoryIndex.Total.EVICTED_VERSIONS, evicted);
      index.add(
          HistoryIndex.Total.LAST_EVICTED_AT,
          now.millis() - index.total(HistoryIndex.Total.LAST_EVICTED_AT));
    }
    return evicted;
  }

  private boolean exceeds(HistoryCatalogCommand.EvictHistory limits) {
    Map<WorkerId, Long> held = tables.replicaBytes();
    return index.total(HistoryIndex.Total.KEPT_VERSIONS) > limits.mostVersions()
        || tables
            .keptVersions()
            .holdsFilesOn(
                Maps.filterEntries(
                        limits.mostBytes(),
                        most -> held.getOrDefault(most.getKey(), 0L) > most.getValue())
                    .keySet());
  }

  private int endEach(Supplier<Optional<HistoryEntry>> next) {
    int ended = 0;
    for (var entry = next.get();
        entry.isPresent() && ended < HistoryCatalogCommand.MOST_VERSIONS;
        entry = next.get()) {
      ended += endThrough(entry.get().tableId(), entry.get().serial());
    }
    return ended;
  }

  /** Ends the versions that have something which the table has given up, and so all before them. */
  void erase(long table) {
    index
        .newestFirst(table)
        .filter(entry -> entry.ending().filter(HistoryEntry.Ending::hasRemovedData).isPresent())
        .findFirst()
        .ifPresent(last -> endThrough(table, last.serial()));
  }

  void purge(long table) {
    endThrough(table, Long.MAX_VALUE);
  }

  /** A table's versions must end oldest first: see {@link KeptVersionStore}. */
  private int endThrough(long table, long serial) {
    List<HistoryEntry> ending =
        index.keptOf(table).takeWhile(entry -> entry.serial() <= serial).toList();
    for (HistoryEntry entry : ending) {
      tables.keptVersions().release(entry.serial());
      index.remove(entry);
    }
    if (index.newestFirst(table).findAny().isEmpty()) {
      index.removeDropped(table);
    }
    return ending.size();
  }
}
