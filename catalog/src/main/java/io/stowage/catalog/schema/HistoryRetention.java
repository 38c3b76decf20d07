package io.stowage.catalog.schema;

import com.google.common.collect.Maps;
import io.stowage.catalog.reply.EvictableVersion;
import io.stowage.catalog.reply.HistoryEntry;
import io.stowage.catalog.reply.HistoryStatus;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.HistoryCatalogCommand;
import io.stowage.catalog.table.KeptVersionStore;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Charges kept versions to their owners, and ends them: when their time is up, for lack of room, or
 * because a user asks.
 */
public final class HistoryRetention {

  private static final int ROOM_PER_CAPACITY = 2;

  /** A command ends no further version once it has freed the records of some 25,000 files. */
  private static final long RECORD_BYTES_PER_COMMAND = 1 << 20;

  private final HistoryIndex index;
  private final TableMetadataStore tables;
  private final IntSupplier clusterVersion;

  HistoryRetention(HistoryIndex index, TableMetadataStore tables, IntSupplier clusterVersion) {
    this.clusterVersion = clusterVersion;
    this.index = index;
    this.tables = tables;
  }

  /**
   * The room, on the members' disks, for the records of all evictable versions. Each user has as
   * much again for those that are not.
   */
  static long roomFor(long capacity) {
    return capacity == CatalogMemoryLimit.NONE ? Long.MAX_VALUE : ROOM_PER_CAPACITY * capacity;
  }

  /** Stores the entry of a kept version with the owner and the retention that its table has. */
  void charge(HistoryEntry kept, DroppedTable table, boolean isLast) {
    HistorySettings settings = table.definition().history();
    long bytes =
        MetadataSize.ENTRY
            + MetadataSize.of(kept.name())
            + tables.keptVersions().recordBytes(kept.serial())
            + (isLast ? table.recordBytes() : 0);
    index.put(
        kept.with(
            kept.ending()
                .orElseThrow()
                .retained(
                    settings.retentionOrDefault(),
                    payerOf(table),
                    new HistoryEntry.Charge(table.owner().since(), bytes))));
  }

  /** Likewise, for an entry that is in the index already. */
  void recharge(HistoryEntry kept, DroppedTable table) {
    charge(
        kept,
        table,
        index.newestFirst(kept.tableId()).findFirst().orElseThrow().serial() == kept.serial()
            && index.dropped(kept.tableId()).isPresent());
  }

  /** Whether a table's kept versions have this owner and this retention. They all have the same. */
  boolean isChargedTo(long id, DroppedTable table) {
    return index.newestKeptOf(id).flatMap(HistoryEntry::ending).stream()
        .allMatch(
            ending ->
                ending.retentionMillis() == table.definition().history().retentionOrDefault()
                    && ending.payer().equals(payerOf(table))
                    && ending.charge().orElseThrow().owner() == table.owner().since());
  }

  private static Optional<UserIdentity> payerOf(DroppedTable table) {
    return Optional.of(table.owner())
        .filter(_ -> table.definition().history().retentionMillis().isPresent());
  }

  /** The size of the files that retentions set by hand keep for a user's tables. */
  public long bytesPaidBy(UserIdentity user) {
    return index.bytesPaidBy(user);
  }

  /** The part of that which is kept for the table with this id. */
  public long bytesPaidFor(long table) {
    return index
        .keptOf(table)
        .flatMap(entry -> entry.ending().stream())
        .filter(ending -> ending.payer().isPresent())
        .mapToLong(HistoryEntry.Ending::heldBytes)
        .sum();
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
        roomFor(capacity),
        index.nextToExpire().stream()
            .mapToLong(entry -> entry.ending().orElseThrow().keptUntil())
            .findAny(),
        index.evictableShares(),
        index.total(HistoryIndex.Total.EVICTED_VERSIONS),
        index.total(HistoryIndex.Total.LAST_EVICTED_AT),
        index.total(HistoryIndex.Total.GUARANTEED_RECORD_BYTES));
  }

  /** {@code isCollected} says whether workers delete the dead files of an attempt. */
  public List<EvictableVersion> listEvictable(
      CatalogQuery.ListEvictableVersions query, LongPredicate isCollected) {
    Set<WorkerId> workers = Set.copyOf(query.workers());
    return MetadataSize.firstPage(
        index
            .evictableOf(query.owner(), query.after())
            .limit(HistoryCatalogCommand.MOST_VERSIONS)
            .map(entry -> describe(entry, workers, isCollected)),
        EvictableVersion::recordBytes);
  }

  private EvictableVersion describe(
      HistoryEntry entry, Set<WorkerId> workers, LongPredicate isCollected) {
    HistoryEntry.Ending ending = entry.ending().orElseThrow();
    List<EvictableVersion.SharedFile> files =
        workers.isEmpty()
            ? List.of()
            : tables.keptVersions().expendableFilesOf(entry.serial(), workers, isCollected);
    Map<WorkerId, Long> freed = new TreeMap<>();
    files.stream()
        .filter(file -> file.versions() == 1)
        .forEach(
            file -> file.holders().forEach(holder -> freed.merge(holder, file.size(), Long::sum)));
    return new EvictableVersion(
        entry.serial(),
        ending.keptUntil(),
        ending.charge().orElseThrow().recordBytes(),
        ending.heldBytes(),
        freed,
        files.stream().filter(file -> file.versions() > 1).toList());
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
  public int evict(List<Long> serials, CatalogTime now) {
    int evicted = 0;
    for (long serial : serials) {
      evicted +=
          index
              .find(serial)
              .filter(
                  entry -> entry.ending().filter(ending -> ending.payer().isEmpty()).isPresent())
              .map(entry -> endThrough(entry.tableId(), serial))
              .orElse(0);
    }
    return countEvicted(evicted, now);
  }

  /** Likewise, for old logs. */
  public int evict(HistoryCatalogCommand.EvictHistory limits, CatalogTime now) {
    return countEvicted(endEach(() -> index.oldestEvictable().filter(_ -> exceeds(limits))), now);
  }

  private int countEvicted(int evicted, CatalogTime now) {
    if (evicted > 0) {
      index.add(HistoryIndex.Total.EVICTED_VERSIONS, evicted);
      index.add(
          HistoryIndex.Total.LAST_EVICTED_AT,
          now.millis() - index.total(HistoryIndex.Total.LAST_EVICTED_AT));
    }
    return evicted;
  }

  private boolean exceeds(HistoryCatalogCommand.EvictHistory limits) {
    Map<WorkerId, Long> held = tables.replicas().replicaBytes();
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
    long room =
        clusterVersion.getAsInt() < SoftwareRelease.SHORT_COMMANDS_VERSION
            ? Long.MAX_VALUE
            : RECORD_BYTES_PER_COMMAND;
    for (var entry = next.get();
        entry.isPresent() && ended < HistoryCatalogCommand.MOST_VERSIONS && room > 0;
        entry = next.get()) {
      room -=
          entry
              .get()
              .ending()
              .flatMap(HistoryEntry.Ending::charge)
              .map(HistoryEntry.Charge::recordBytes)
              .orElse(0L);
      ended += endThrough(entry.get().tableId(), entry.get().serial());
    }
    return ended;
  }

  /** Ends those of some versions that have what the table has given up, and so all before them. */
  void erase(long table, LongPredicate versions) {
    index
        .newestFirst(table)
        .filter(entry -> versions.test(entry.version()) || index.isInterim(entry))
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
      if (clusterVersion.getAsInt() >= SoftwareRelease.OWNED_HISTORY_VERSION) {
        index.noteIfForgotten(entry, entry.ending().orElseThrow().latest());
      }
    }
    if (index.newestFirst(table).findAny().isEmpty()) {
      index.removeDropped(table);
    }
    return ending.size();
  }
}
