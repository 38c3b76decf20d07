package io.stowage.catalog.schema;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.job.TableGoals;
import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.schema.PendingHistoryChanges.ErasedCopy;
import io.stowage.catalog.schema.PendingHistoryChanges.PendingDrop;
import io.stowage.catalog.table.HistoryImage;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.catalog.table.TableVersionSet;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.ObjectNames;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * Records what commands do to published tables, and keeps the versions that they replace.
 *
 * <p>Whoever is about to change a table calls {@link #beforeChange}, which pins it. When the job
 * ends, {@link #settle} compares each such table with what it has become. So a COMMIT that drops,
 * creates and renames in many steps leaves one entry for each table, and nothing of the steps
 * between. All its kept versions then get the owner and the retention that it has in the end.
 */
public final class TableHistory {
  /** A table before the present command. */
  private record FormerState(TableState table, Runnable unpin) {}

  private final ObjectDirectory directory;
  private final TableMetadataStore tables;
  private final ObjectDefinitionStore definitions;
  private final AccessControl access;
  private final HistoryIndex index;
  private final HistoryRetention retention;
  private final PendingHistoryChanges pending;
  private final TransitionRecorder transitions;
  private final ObjectDates dates;
  private final IntSupplier clusterVersion;

  /** By id. This and the next three are empty between commands. */
  private final SortedMap<Long, Optional<FormerState>> changing = new TreeMap<>();

  /** The tables that get the same rows in other files, and whether their old files are kept. */
  private final Map<Long, Boolean> rewritten = new HashMap<>();

  private final Set<Long> purged = new TreeSet<>();
  private final Map<Long, PendingDrop> committedDrops = new HashMap<>();

  /** The transaction that the present command has committed. */
  private Optional<Long> committed = Optional.empty();

  public TableHistory(
      ObjectDirectory directory,
      TableMetadataStore tables,
      ObjectDefinitionStore definitions,
      AccessControl access,
      IntSupplier clusterVersion) {
    this.clusterVersion = clusterVersion;
    this.directory = directory;
    this.tables = tables;
    this.definitions = definitions;
    this.access = access;
    index = new HistoryIndex(tables.historyPages());
    retention = new HistoryRetention(index, tables, clusterVersion);
    dates = new ObjectDates(tables.historyPages(), index);
    pending = new PendingHistoryChanges(tables);
    transitions = new TransitionRecorder(tables, index, retention, this::followsOwners);
  }

  public HistoryRetention retention() {
    return retention;
  }

  /** Those of a published table, or the last of a dropped one. */
  HistorySettings settingsOf(long id) {
    return definitionOf(id).history();
  }

  /** Those of a current or kept version. Empty for one that has not been published. */
  Optional<ColumnIds> columnIdsOf(long id, long version) {
    return index
        .newestFirst(id)
        .findFirst()
        .filter(last -> version <= last.version())
        .map(_ -> index.columnIdsOf(id, version).orElseGet(() -> definitionOf(id).columnIds()));
  }

  ObjectDefinition definitionOf(long id) {
    return index
        .dropped(id)
        .map(DroppedTable::definition)
        .orElseGet(() -> definitions.of(StorageKeys.of(0, id)));
  }

  PendingHistoryChanges pending() {
    return pending;
  }

  /** See {@link SoftwareRelease#OWNED_HISTORY_VERSION}. */
  boolean followsOwners() {
    return clusterVersion.getAsInt() >= SoftwareRelease.OWNED_HISTORY_VERSION;
  }

  boolean recordsRestores() {
    return clusterVersion.getAsInt() >= SoftwareRelease.RECORDED_RESTORES_VERSION;
  }

  HistoryIndex index() {
    return index;
  }

  ObjectDates dates() {
    return dates;
  }

  /** Takes any key. Dates the name and the definition that a published object has now. */
  void date(String key) {
    if (clusterVersion.getAsInt() < SoftwareRelease.DATED_OBJECTS_VERSION) {
      return;
    }
    StorageKeys.publishedId(key)
        .ifPresent(
            id -> {
              if (directory.hasKey(key)) {
                long viewVersion =
                    tables.table(key).isPresent() ? 0 : definitions.of(key).definedAt();
                dates.note(id, directory.nameOf(key), viewVersion);
              } else {
                dates.forget(id);
              }
            });
  }

  /** After an upgrade or a restore. */
  public void dateAllObjects() {
    directory.scopedNames().forEach(name -> date(directory.keyOf(name)));
  }

  /**
   * Starts a restored catalog's history after this serial number. Grants and open transactions
   * still have numbers of the forgotten one, which must lie in its past.
   */
  public void beginAfter(long serial, CatalogTime now) {
    var _ = index.add(HistoryIndex.Total.LAST_SERIAL, serial);
    begin(now);
    dateAllObjects();
  }

  /** Whether what a change replaces in this table still counts against its owner's limit. */
  public boolean isGuaranteed(String key) {
    return definitions.of(key).history().isGuaranteed();
  }

  /** Takes any key. Only published tables with ids have a history. */
  public void beforeChange(String key) {
    StorageKeys.publishedId(key)
        .ifPresent(
            id ->
                changing.computeIfAbsent(
                    id,
                    _ ->
                        stateOf(key).map(table -> new FormerState(table, tables.pinCurrent(key)))));
  }

  /** Takes any key. Of a transaction's copy, it notes what COMMIT must give to the history. */
  public void beforeDrop(String key) {
    if (followsOwners() && StorageKeys.isPrivate(key)) {
      long id = directory.idOf(directory.scopedNameOf(key));
      stateOf(key)
          .filter(copy -> !isAsPublished(id, copy) && index.newestFirst(id).findAny().isPresent())
          .ifPresent(
              copy -> pending.putDrop(StorageKeys.workspaceOf(key), id, pendingDropOf(id, copy)));
    }
  }

  /** Whether the published table has all that the history would take from this copy. */
  private boolean isAsPublished(long id, TableState copy) {
    String key = StorageKeys.of(0, id);
    DroppedTable own = copy.attributes();
    return tables.table(key).isPresent()
        && newNameOf(id, copy).isEmpty()
        && copy.goals().erasedThrough() <= tables.versionsOf(key).goals().erasedThrough()
        && own.owner().equals(ownerOf(key))
        && own.definition().history().equals(definitions.of(key).history())
        && own.grants().stream()
            .map(grant -> grant.on(key))
            .toList()
            .equals(access.grants().grantsOf(key));
  }

  private Optional<String> newNameOf(long id, TableState copy) {
    String published = index.newestFirst(id).findFirst().orElseThrow().name();
    return Optional.of(copy.version().table().name()).filter(name -> !name.equals(published));
  }

  /** The published version is kept, with the definition that fits it, unless it has been erased. */
  private PendingDrop pendingDropOf(long id, TableState copy) {
    if (copy.goals().erasedThrough()
        <= tables.versionsOf(StorageKeys.of(0, id)).goals().erasedThrough()) {
      // A new grant was not meant for rows that the transaction has removed.
      boolean hasOtherRows =
          tables
              .table(StorageKeys.of(0, id))
              .filter(published -> published.dataVersion() == copy.version().table().dataVersion())
              .isEmpty();
      DroppedTable attributes =
          copy.attributes().without(grant -> hasOtherRows && !grant.isPublished());
      return new PendingDrop(
          attributes.definedAs(definitionOf(id)).renamedTo(newNameOf(id, copy)), Optional.empty());
    }
    long serial = index.add(HistoryIndex.Total.LAST_SERIAL, 1);
    var _ = tables.keptVersions().keep(serial, copy.version(), Optional.empty());
    return new PendingDrop(
        copy.attributes().renamedTo(newNameOf(id, copy)),
        Optional.of(new ErasedCopy(serial, copy.goals(), copy.keeperOfBounds())));
  }

  /** Cluster version 6 did not record the names whose history it ended. */
  public void noteUnrecordedNames(CatalogTime now) {
    if (index.hasLostEntries()) {
      index.forgottenNames().noteUnknownUntil(now.latest());
    }
  }

  /** Charges the versions that an earlier release has kept, and indexes its dropped tables anew. */
  public void chargeToOwners() {
    index
        .list(Optional.empty(), Optional.empty())
        .filter(entry -> entry.ending().isPresent())
        .forEach(
            kept -> {
              Optional<DroppedTable> dropped = index.dropped(kept.tableId());
              dropped.ifPresent(
                  table ->
                      index.putDropped(
                          kept.tableId(),
                          table.inSchema(
                              schemaOf(
                                  index.newestKeptOf(kept.tableId()).orElseThrow().name(), 0))));
              retention.recharge(
                  kept, dropped.orElseGet(() -> attributesOf(StorageKeys.of(0, kept.tableId()))));
            });
  }

  /**
   * Notes that only the layout changes. Unless the old one is wanted, its files need not be kept.
   */
  public void noteRewrite(String key, boolean keepsOldLayout) {
    StorageKeys.publishedId(key).ifPresent(id -> rewritten.put(id, keepsOldLayout));
  }

  /**
   * What a backup keeps of a history: who last changed the rows under each key, as receipts name
   * that.
   */
  public static HistoryImage backupOf(HistoryImage history, Collection<String> keys) {
    var pages = new PagedSortedMap();
    copyRowChanges(history, keys, new HistoryIndex(pages));
    return new HistoryImage(pages.copy(), List.of(), HistoryImage.EMPTY.holdings());
  }

  /** Takes that over from a backup, before {@link #begin}. */
  public void adoptRowChanges(HistoryImage backup, Collection<String> keys) {
    copyRowChanges(backup, keys, index);
  }

  private static void copyRowChanges(HistoryImage from, Collection<String> keys, HistoryIndex to) {
    var whole = new HistoryIndex(from.pages().copy());
    for (String key : keys) {
      StorageKeys.publishedId(key)
          .ifPresent(
              id -> whole.lastRowChangeOf(id).ifPresent(change -> to.putLastRowChange(id, change)));
    }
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
      try {
        pending.noteChanged(table.getKey());
        settle(table.getKey(), table.getValue().map(FormerState::table), job, now);
      } finally {
        table.getValue().ifPresent(former -> former.unpin.run());
      }
      date(StorageKeys.of(0, table.getKey()));
    }
    committed.ifPresent(transaction -> recordDroppedInterims(transaction, now));
    purged.forEach(retention::purge);
    purged.forEach(pending::noteChanged);
    endCommand();
  }

  /** Forgets whatever the present command has left unsettled. */
  public void endCommand() {
    while (!changing.isEmpty()) {
      changing.pollFirstEntry().getValue().ifPresent(former -> former.unpin.run());
    }
    purged.clear();
    committedDrops.clear();
    committed = Optional.empty();
    rewritten.clear();
    access.grants().dateNewGrants(index.total(HistoryIndex.Total.LAST_SERIAL));
  }

  /** Ends a table's history with this command, or else with a transaction's COMMIT. */
  void purge(long table, Optional<Long> transaction) {
    transaction.ifPresentOrElse(
        workspace -> pending.addPurge(workspace, table), () -> purged.add(table));
  }

  /** In old logs, another session may have undropped a table that the transaction was to purge. */
  void noteCommitted(long workspace) {
    pending
        .purgesOf(workspace)
        .filter(table -> !directory.hasKey(StorageKeys.of(0, table)))
        .forEach(purged::add);
    committed = Optional.of(workspace);
    interims().tablesOf(workspace).stream()
        .map(id -> StorageKeys.of(0, id))
        .filter(directory::hasKey)
        .forEach(this::beforeChange);
    committedDrops.putAll(pending.dropsOf(workspace));
    committedDrops.keySet().forEach(id -> beforeChange(StorageKeys.of(0, id)));
  }

  void noteClosed(long workspace) {
    pending.forget(workspace);
    interims().forget(workspace);
  }

  private Optional<TableState> stateOf(String key) {
    TableVersionSet versions = tables.versionsOf(key);
    return versions
        .current()
        .map(
            version ->
                new TableState(
                    version,
                    versions.goals(),
                    attributesOf(key),
                    access.bounds().borrowerOfBounds(key)));
  }

  /** Those with which a table is dropped, if this transaction commits without a copy of it. */
  DroppedTable attributesAtCommit(long transaction, long id) {
    return pending
        .dropOf(transaction, id)
        .map(PendingDrop::attributes)
        .or(() -> index.dropped(id))
        .orElseGet(() -> attributesOf(StorageKeys.of(0, id)));
  }

  DroppedTable attributesOf(String key) {
    List<TableGrant> grants = access.grants().grantsOf(key);
    return new DroppedTable(
        ownerOf(key),
        access.claims().isClaimed(key),
        grants,
        grants.stream()
            .flatMap(grant -> access.find(grant.grantee()).stream())
            .map(CatalogUser::principal)
            .distinct()
            .toList(),
        definitions.of(key),
        followsOwners()
            ? schemaOf(directory.nameOf(key), StorageKeys.workspaceOf(key))
            : ObjectIds.NONE,
        Optional.empty());
  }

  private long schemaOf(String table, long workspace) {
    return ObjectNames.requiredSchema(table).stream()
        .flatMap(schema -> Stream.of(StorageKeys.inWorkspace(workspace, schema), schema))
        .filter(directory::has)
        .mapToLong(directory::idOf)
        .findFirst()
        .orElse(ObjectIds.NONE);
  }

  private UserIdentity ownerOf(String key) {
    return access.find(access.ownerOf(key)).map(CatalogUser::principal).orElse(UserIdentity.ADMIN);
  }

  private void settle(long id, Optional<TableState> before, long job, CatalogTime now) {
    Optional<TableState> after = stateOf(StorageKeys.of(0, id));
    PendingDrop drop = committedDrops.get(id);
    if (after.isPresent() || drop == null) {
      List<InterimVersions.Interim> interims =
          committed
              .flatMap(it -> after.map(last -> interims().before(last.version().table(), it, id)))
              .orElse(List.of());
      if (interims.isEmpty()) {
        after
            .or(() -> before)
            .ifPresent(last -> record(id, before, after, last.attributes(), job, now));
      } else {
        recordThrough(interims, id, before, after.orElseThrow(), job, now);
      }
      return;
    }
    Optional<TableState> erased =
        drop.erased()
            .map(
                copy ->
                    new TableState(
                        tables.keptVersions().version(copy.serial()),
                        copy.goals(),
                        drop.attributes(),
                        copy.keeperOfBounds()));
    if (erased.isPresent()) {
      record(id, before, erased, drop.attributes(), job, now);
    }
    record(id, erased.or(() -> before), Optional.empty(), drop.attributes(), job, now);
  }

  /** A table that ends as it began gets its former job again, and so keeps its state. */
  private void recordThrough(
      List<InterimVersions.Interim> interims,
      long id,
      Optional<TableState> before,
      TableState after,
      long job,
      CatalogTime now) {
    long version = after.version().table().dataVersion();
    long lastJob =
        index
            .newestFirst(id)
            .findFirst()
            .filter(entry -> entry.version() == version)
            .map(entry -> entry.lastRowChange().jobId())
            .orElse(job);
    Optional<TableState> previous = before;
    for (InterimVersions.Interim interim :
        lastJob == 0 ? List.<InterimVersions.Interim>of() : interims) {
      var next =
          new TableState(
              interim.version(), after.goals(), after.attributes(), after.keeperOfBounds());
      long lastSerial = index.total(HistoryIndex.Total.LAST_SERIAL);
      record(id, previous, Optional.of(next), after.attributes(), 0, now);
      index
          .newestFirst(id)
          .findFirst()
          .filter(it -> it.serial() > lastSerial)
          .ifPresent(entry -> index.markInterim(entry, interim.state()));
      previous = Optional.of(next);
    }
    record(id, previous, Optional.of(after), after.attributes(), lastJob, now);
  }

  /** One night may make a table that the next drops. UNDROP passes over such a version. */
  private void recordDroppedInterims(long transaction, CatalogTime now) {
    for (long id : interims().tablesOf(transaction)) {
      Optional<DroppedTable> attributes =
          index
              .dropped(id)
              .or(() -> interims().attributesOf(transaction, id))
              .filter(_ -> !directory.hasKey(StorageKeys.of(0, id)) && !purged.contains(id));
      if (attributes.isPresent()) {
        InterimVersions.Interim last = interims().allOf(transaction, id).getLast();
        // Nothing tells where its range bounds are from, so only superusers may know them.
        Optional<TableState> state =
            Optional.of(
                new TableState(
                    last.version(),
                    TableGoals.NONE,
                    attributes.get(),
                    Optional.of(UserIdentity.ADMIN)));
        record(id, Optional.empty(), state, attributes.get(), 0, now);
        index
            .newestFirst(id)
            .findFirst()
            .ifPresent(entry -> index.markInterim(entry, last.state()));
        record(id, state, Optional.empty(), attributes.get(), 0, now);
      }
    }
  }

  private InterimVersions interims() {
    return new InterimVersions(tables);
  }

  private void record(
      long id,
      Optional<TableState> before,
      Optional<TableState> after,
      DroppedTable attributes,
      long job,
      CatalogTime now) {
    transitions.record(
        new TransitionRecorder.Transition(
            id,
            before,
            after,
            attributes,
            purged.contains(id),
            Optional.ofNullable(rewritten.get(id)),
            job,
            now));
  }
}
