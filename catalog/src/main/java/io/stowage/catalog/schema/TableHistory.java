package io.stowage.catalog.schema;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.job.TableGoals;
import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.paging.PageKey;
import io.stowage.catalog.reply.HistoryEntry;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.catalog.table.TableVersion;
import io.stowage.catalog.table.TableVersionSet;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.table.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Records what commands do to published tables, and keeps the versions that they replace.
 *
 * <p>Whoever is about to change a table calls {@link #beforeChange}, which pins it. When the job
 * ends, {@link #settle} compares each such table with what it has become. So a COMMIT that drops,
 * creates and renames in many steps leaves one entry for each table, and nothing of the steps
 * between.
 */
public final class TableHistory {
  /** An open transaction, and a table whose history its COMMIT ends. */
  private static final PageKey PENDING_PURGES = PageKey.section('P');

  /** A table before the present command. */
  private record FormerState(
      TableVersion version,
      TableGoals goals,
      DroppedTable ifDropped,
      Optional<UserIdentity> keeperOfBounds,
      Runnable unpin) {}

  private final ObjectDirectory directory;
  private final TableMetadataStore tables;
  private final ObjectDefinitionStore definitions;
  private final AccessControl access;
  private final HistoryIndex index;
  private final HistoryRetention retention;

  /** By id. This and the next two are empty between commands. */
  private final SortedMap<Long, Optional<FormerState>> changing = new TreeMap<>();

  /** The tables that get the same rows in other files, and whether their old files are kept. */
  private final Map<Long, Boolean> rewritten = new HashMap<>();

  private final Set<Long> purged = new TreeSet<>();

  public TableHistory(
      ObjectDirectory directory,
      TableMetadataStore tables,
      ObjectDefinitionStore definitions,
      AccessControl access) {
    this.directory = directory;
    this.tables = tables;
    this.definitions = definitions;
    this.access = access;
    index = new HistoryIndex(tables.historyPages());
    retention = new HistoryRetention(index, tables);
  }

  public HistoryRetention retention() {
    return retention;
  }

  /** Those of a published table, or the last of a dropped one. */
  HistorySettings settingsOf(long id) {
    return index
        .dropped(id)
        .map(DroppedTable::definition)
        .orElseGet(() -> definitions.of(StorageKeys.of(0, id)))
        .history();
  }

  HistoryIndex index() {
    return index;
  }

  /** Whether what a change replaces in this table still counts against its owner's limit. */
  public boolean isGuaranteed(String key) {
    return definitions.of(key).history().retentionMillis().orElse(0) > 0;
  }

  /** Takes any key. Only published tables with ids have a history. */
  public void beforeChange(String key) {
    StorageKeys.publishedId(key)
        .ifPresent(
            id ->
                changing.computeIfAbsent(
                    id,
                    _ -> tables.versionsOf(key).current().map(version -> stateOf(key, version))));
  }

  /**
   * Notes that only the layout changes. Unless the old one is wanted, its files need not be kept.
   */
  public void noteRewrite(String key, boolean keepsOldLayout) {
    StorageKeys.publishedId(key).ifPresent(id -> rewritten.put(id, keepsOldLayout));
  }

  /** Starts the history of the tables that have none, after an upgrade or a restore. */
  public void begin(CatalogTime now) {
    for (String key : List.copyOf(tables.versionSets().keySet())) {
      beforeChange(key);
      settle(0, now);
    }
  }

  /** Records all the changes of the present command as those of this job. */
  public void settle(long job, CatalogTime now) {
    while (!changing.isEmpty()) {
      var table = changing.pollFirstEntry();
      settle(table.getKey(), table.getValue(), job, now);
      table.getValue().ifPresent(former -> former.unpin.run());
    }
    purged.forEach(retention::purge);
    purged.clear();
    rewritten.clear();
  }

  /** Ends a table's history with this command, or else with a transaction's COMMIT. */
  void purge(long table, Optional<Long> transaction) {
    transaction.ifPresentOrElse(
        workspace -> tables.historyPages().add(PENDING_PURGES.and(workspace).and(table)),
        () -> purged.add(table));
  }

  /** Another session may have undropped a table that the transaction was to purge. */
  void noteCommitted(long workspace) {
    tables
        .historyPages()
        .under(PENDING_PURGES.and(workspace))
        .map(entry -> entry.key().lastNumber())
        .filter(table -> !directory.hasKey(StorageKeys.of(0, table)))
        .forEach(purged::add);
  }

  void noteClosed(long workspace) {
    tables
        .historyPages()
        .under(PENDING_PURGES.and(workspace))
        .forEach(entry -> tables.historyPages().remove(entry.key()));
  }

  private FormerState stateOf(String key, TableVersion version) {
    List<TableGrant> grants = access.grantsOf(key);
    return new FormerState(
        version,
        tables.versionsOf(key).goals(),
        new DroppedTable(
            ownerOf(key),
            access.isClaimed(key),
            grants,
            grants.stream()
                .flatMap(grant -> access.find(grant.grantee()).stream())
                .map(CatalogUser::principal)
                .distinct()
                .toList(),
            definitions.of(key)),
        access.borrowerOfBounds(key),
        tables.pinCurrent(key));
  }

  private UserIdentity ownerOf(String key) {
    return access.find(access.ownerOf(key)).map(CatalogUser::principal).orElse(UserIdentity.ADMIN);
  }

  private void settle(long id, Optional<FormerState> before, long job, CatalogTime now) {
    String key = StorageKeys.of(0, id);
    TableVersionSet after = tables.versionsOf(key);
    if (before.isEmpty()) {
      after
          .current()
          .ifPresent(
              created -> {
                index.removeDropped(id);
                open(id, created, Optional.empty(), Optional.empty(), job, now);
              });
      return;
    }
    FormerState former = before.get();
    HistorySettings old = former.ifDropped.definition().history();
    HistorySettings settings = after.current().isPresent() ? definitions.of(key).history() : old;
    Optional<UserIdentity> payer =
        Optional.of(after.current().isPresent() ? ownerOf(key) : former.ifDropped.owner())
            .filter(_ -> settings.retentionMillis().isPresent());
    long millis = purged.contains(id) ? 0 : settings.retentionOrDefault();
    if (millis == 0) {
      retention.purge(id);
    } else if (!settings.retentionMillis().equals(old.retentionMillis())) {
      index
          .keptOf(id)
          .forEach(
              kept -> index.put(kept.with(kept.ending().orElseThrow().retained(millis, payer))));
    }
    HistoryEntry entry =
        index
            .newestFirst(id)
            .findFirst()
            .orElseGet(() -> open(id, former.version, Optional.empty(), Optional.empty(), 0, now));
    if (after.current().filter(next -> isSameEntry(next.table(), entry)).isPresent()) {
      noteCompacted(entry, former.version, after.current().get());
    } else {
      if (millis == 0) {
        index.remove(entry);
      } else {
        keep(
            entry,
            former,
            after,
            new HistoryEntry.Ending(
                now.millis(),
                now.latest(),
                millis,
                payer,
                0,
                hasRemovedData(id, former, after),
                former.goals.columnsDroppedAt(),
                former.keeperOfBounds,
                Optional.empty(),
                0,
                Optional.empty()));
      }
      after
          .current()
          .ifPresent(
              next -> open(id, next, Optional.of(entry), Optional.of(former.version), job, now));
    }
    if (former.goals.erasing() || after.goals().erasedThrough() > former.goals.erasedThrough()) {
      retention.erase(id);
    }
  }

  private static boolean isSameEntry(Table table, HistoryEntry entry) {
    return table.dataVersion() == entry.version() && table.name().equals(entry.name());
  }

  private boolean hasRemovedData(long id, FormerState former, TableVersionSet after) {
    return former.version.hasErasableData(former.goals)
        || after.goals().columnsDroppedAt() != former.goals.columnsDroppedAt()
        || after
            .current()
            .filter(next -> rewritten.containsKey(id) || next.onlyAddsTo(former.version))
            .isEmpty();
  }

  /** Its size is worked out from that of the previous version, so a small change costs little. */
  private HistoryEntry open(
      long id,
      TableVersion version,
      Optional<HistoryEntry> previousEntry,
      Optional<TableVersion> previous,
      long job,
      CatalogTime now) {
    Table table = version.table();
    var entry =
        new HistoryEntry(
            index.add(HistoryIndex.Total.LAST_SERIAL, 1),
            id,
            table.name(),
            table.dataVersion(),
            now.millis(),
            job,
            table.statistics().rows(),
            previousEntry.map(HistoryEntry::bytes).orElse(0L)
                + tables.keptVersions().growth(previous, version),
            previousEntry.filter(_ -> rewritten.containsKey(id)).map(HistoryEntry::lastRowChange),
            Optional.empty(),
            Optional.empty());
    index.put(entry);
    return entry;
  }

  private void keep(
      HistoryEntry entry, FormerState former, TableVersionSet after, HistoryEntry.Ending ending) {
    TableVersion kept = former.version;
    if (!rewritten.getOrDefault(entry.tableId(), true)
        && access
            .borrowerOfBounds(StorageKeys.of(0, entry.tableId()))
            .equals(former.keeperOfBounds)) {
      kept = after.current().orElseThrow();
      holdReplaced(entry.tableId(), former.version, kept);
    }
    index.put(
        entry.with(
            ending.holdingMore(tables.keptVersions().keep(entry.serial(), kept, after.current()))));
    if (after.current().isEmpty()) {
      index.putDropped(entry.tableId(), former.ifDropped);
    }
  }

  private void noteCompacted(HistoryEntry entry, TableVersion before, TableVersion after) {
    index.put(
        entry.withBytes(entry.bytes() + tables.keptVersions().growth(Optional.of(before), after)));
    holdReplaced(entry.tableId(), before, after);
  }

  private void holdReplaced(long id, TableVersion before, TableVersion after) {
    index
        .newestFirst(id)
        .skip(1)
        .findFirst()
        .ifPresent(
            kept ->
                index.put(
                    kept.with(
                        kept.ending()
                            .orElseThrow()
                            .holdingMore(
                                tables
                                    .keptVersions()
                                    .holdReplaced(kept.serial(), before, after)))));
  }
}
