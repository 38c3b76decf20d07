package io.stowage.catalog.schema;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.reply.HistoryEntry;
import io.stowage.catalog.reply.HistoryPage;
import io.stowage.catalog.reply.VersionDifference;
import io.stowage.catalog.reply.VersionsAsOf;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.table.TableVersion;
import io.stowage.catalog.table.TableVersionSet;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.table.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds versions in the history for one user. Reading one takes the right to read that same table
 * now, under whatever name, and to have had it while the version was current. If it has been
 * dropped, only its last owner and superusers may.
 */
public record PastTableReader(CatalogObjects objects, UserIdentity user) {
  private static final int ENTRIES_PER_PAGE = 2_000;

  /**
   * A version whose files are live, with what a table that takes them over must inherit.
   *
   * @param keeperOfBounds as in {@link HistoryEntry.Ending}, and so are the two before it
   */
  public record ReadableVersion(
      long tableId,
      TableVersion version,
      long bytes,
      long columnsDroppedAt,
      long erasingThrough,
      Optional<UserIdentity> keeperOfBounds,
      HistorySettings settings) {}

  /** Throws unless that version is kept, and the user may read it. */
  public ReadableVersion read(PastTableName name) {
    HistoryEntry entry = entryOf(name).orElseThrow(() -> missing(name));
    if (!mayRead(entry)) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for \"%s\" as of %s; that takes SELECT on the table which had this name then, granted before that version ended, or, if it has been dropped, to have owned it"
              .formatted(name.table(), name.point()));
    }
    if (!isCertain(entry, name)) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the clocks of the catalog's members disagreed, so it is not known whether \"%s\" had version %d at %s; choose one in system.table_history, and read it FOR VERSION AS OF"
              .formatted(name.table(), entry.version(), name.point()));
    }
    if (entry.ending().isEmpty()) {
      requirePopulated(StorageKeys.of(0, entry.tableId()));
    } else if (mayLackData(entry)) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "materialized view \"%s\" has no rows as of %s, and is not known to have been populated then; choose another version in system.table_history"
              .formatted(name.table(), name.point()));
    }
    return read(entry);
  }

  private boolean mayLackData(HistoryEntry kept) {
    return objects.history().followsOwners()
        && kept.rows() == 0
        && !kept.ending().orElseThrow().populatedView()
        && objects.history().definitionOf(kept.tableId()).materialization().isPresent();
  }

  /** Empty where {@link #read} would throw. */
  public Optional<TableVersion> find(PastTableName name) {
    return entryOf(name)
        .filter(entry -> isCertain(entry, name))
        .filter(this::mayRead)
        .map(entry -> read(entry).version());
  }

  public Optional<VersionDifference> compare(CatalogQuery.CompareVersions query) {
    return find(new PastTableName(query.table(), true, query.before()))
        .flatMap(
            before ->
                find(new PastTableName(query.table(), true, query.after()))
                    .flatMap(
                        after ->
                            objects
                                .tables()
                                .keptVersions()
                                .difference(
                                    before, after, CatalogQuery.CompareVersions.MOST_FILES)));
  }

  public VersionsAsOf versionsAsOf(CatalogQuery.ReadVersionsAsOf query) {
    long serial = query.serial().orElseGet(() -> index().total(HistoryIndex.Total.LAST_SERIAL));
    Map<String, Long> versions = new HashMap<>();
    List<String> renamed = new ArrayList<>();
    List<String> withOtherColumns = new ArrayList<>();
    for (String name : query.tables()) {
      long id = objects.directory().idOf(name);
      Optional<ObjectDates.Dates> dates =
          objects.history().dates().of(id).filter(own -> own.definedAt() <= serial);
      if (dates.isEmpty()) {
        continue;
      }
      if (dates.get().namedAt() > serial) {
        renamed.add(name);
      }
      if (dates.get().viewVersion() != 0) {
        versions.put(name, dates.get().viewVersion());
      }
      Optional<Long> version = index().find(currentAt(id, serial)).map(HistoryEntry::version);
      version.ifPresent(then -> versions.put(name, then));
      if (version
          .flatMap(then -> index().columnIdsOf(id, then))
          .filter(
              then -> then.changes() != objects.history().definitionOf(id).columnIds().changes())
          .isPresent()) {
        withOtherColumns.add(name);
      }
    }
    return new VersionsAsOf(serial, versions, renamed, withOtherColumns);
  }

  /** Nothing is known of the time before a name's oldest entry. */
  boolean mayHaveExisted(PastTableName name) {
    return entryOf(name).isPresent()
        || (!name.byVersion()
            && !ObjectNames.isReserved(ObjectNames.schemaOf(name.table()))
            && (index().forgottenNames().mayHaveBeenUsedAfter(name.table(), millisOf(name))
                || index()
                    .list(Optional.of(name.table()), Optional.empty())
                    .limit(1)
                    .anyMatch(oldest -> !oldest.mayHaveBegunBy(millisOf(name)))));
  }

  /** A materialized view WITH NO DATA has no rows to read or to clone. */
  void requirePopulated(String key) {
    if (objects.history().followsOwners()
        && objects
            .definitions()
            .of(key)
            .materialization()
            .filter(how -> !how.populated())
            .isPresent()) {
      throw View.Materialization.unpopulated(objects.directory().nameOf(key));
    }
  }

  /** The entries of one name or of all in these pages, as far as the user may read them now. */
  public HistoryPage list(
      PagedSortedMap history, Optional<String> name, Optional<HistoryEntry> after) {
    List<HistoryEntry> page =
        new HistoryIndex(history).list(name, after).limit(ENTRIES_PER_PAGE).toList();
    Map<List<Long>, Long> oldestOpen = new HashMap<>();
    return new HistoryPage(
        page.stream().filter(entry -> mayRead(entry, oldestOpen)).toList(),
        page.stream().skip(ENTRIES_PER_PAGE - 1).findAny());
  }

  /** The current version of a table in any workspace. It checks no right. */
  ReadableVersion current(String key, long id) {
    TableVersionSet versions = objects.tables().versionsOf(key);
    return new ReadableVersion(
        id,
        versions.current().orElseThrow(),
        objects.tables().bytes(key),
        versions.goals().columnsDroppedAt(),
        versions.goals().erasing() ? versions.goals().erasedThrough() : 0,
        objects.accessControl().bounds().borrowerOfBounds(key),
        objects.definitions().of(key).history());
  }

  ReadableVersion read(HistoryEntry entry) {
    long id = entry.tableId();
    String key = StorageKeys.of(0, id);
    return entry
        .ending()
        .map(
            ending ->
                new ReadableVersion(
                    id,
                    objects.tables().keptVersions().version(entry.serial()),
                    entry.bytes(),
                    ending.columnsDroppedAt(),
                    ending.erasingThrough(),
                    ending.keeperOfBounds(),
                    objects.history().settingsOf(id)))
        .orElseGet(() -> current(key, id));
  }

  /** The last entries of the user's tables that were dropped under a name, newest first. */
  Stream<HistoryEntry> droppedAs(String name) {
    List<HistoryEntry> renamed =
        index()
            .droppedAfterRenamingTo(name)
            .flatMap(table -> index().lastPublishedOf(table).stream())
            .filter(this::mayRead)
            .toList();
    return renamed.isEmpty()
        ? lastPublishedAs(name)
        : Stream.concat(lastPublishedAs(name), renamed.stream())
            .distinct()
            .sorted(
                Comparator.comparingLong((HistoryEntry last) -> last.ending().orElseThrow().at())
                    .thenComparingLong(HistoryEntry::serial)
                    .reversed());
  }

  private Stream<HistoryEntry> lastPublishedAs(String name) {
    Set<Long> seen = new HashSet<>();
    return index()
        .newestFirst(name)
        .filter(
            entry ->
                !index().isInterim(entry)
                    && seen.add(entry.tableId())
                    && index().dropped(entry.tableId()).isPresent()
                    && index().lastPublishedOf(entry.tableId()).equals(Optional.of(entry))
                    && mayRead(entry));
  }

  boolean mayRead(HistoryEntry entry) {
    return mayRead(entry, new HashMap<>());
  }

  /**
   * The serial of the table's entry that was current when the history had reached this one.
   * Versions end oldest first, so if that is gone, all are open.
   */
  private long currentAt(long table, long serial) {
    return index()
        .newestFirst(table)
        .mapToLong(HistoryEntry::serial)
        .filter(own -> own <= serial)
        .findFirst()
        .orElse(0);
  }

  /** {@code oldestOpen} remembers the results of {@link #currentAt}. */
  private boolean mayRead(HistoryEntry entry, Map<List<Long>, Long> oldestOpen) {
    AccessControl access = objects.accessControl();
    String key = StorageKeys.of(0, entry.tableId());
    if (objects.directory().hasKey(key)) {
      if (!access.mayRead(user, key)) {
        return false;
      }
      long since = access.readableSince(user, key, entry.name());
      // An interim version has rows of an earlier time, so it opens only with all that is kept.
      long serial =
          index().isInterim(entry)
              ? index().keptOf(entry.tableId()).findFirst().orElse(entry).serial()
              : entry.serial();
      return serial >= since
          || serial
              >= oldestOpen.computeIfAbsent(
                  List.of(entry.tableId(), since), _ -> currentAt(entry.tableId(), since));
    }
    return access.requireUser(user).superuser()
        || (index()
                .dropped(entry.tableId())
                .filter(dropped -> access.actsFor(user, dropped.owner()))
                .isPresent()
            && ObjectNames.requiredSchema(entry.name()).filter(objects.directory()::has).stream()
                .allMatch(schema -> access.mayUse(user, objects.keyOf(schema))));
  }

  /** A version's number is unique, so it is also found under the name that its table has now. */
  Optional<HistoryEntry> entryOf(PastTableName name) {
    if (name.byVersion()) {
      Predicate<HistoryEntry> isWanted = entry -> entry.version() == name.value();
      return index()
          .newestFirst(name.table())
          .filter(isWanted)
          .findFirst()
          .or(
              () ->
                  index()
                      .newestFirst(objects.directory().idOf(name.table()))
                      .filter(isWanted)
                      .findFirst());
    }
    long millis = millisOf(name);
    return index()
        .newestFirst(name.table())
        .filter(entry -> entry.mayHaveBegunBy(millis) && !index().isInterim(entry))
        .findFirst()
        .filter(entry -> !entry.hadEndedBy(millis));
  }

  private static boolean isCertain(HistoryEntry entry, PastTableName name) {
    return name.byVersion() || entry.wasSurelyCurrentAt(millisOf(name));
  }

  private static long millisOf(PastTableName name) {
    return Math.floorDiv(name.value(), 1000);
  }

  private static StowageException missing(PastTableName name) {
    if (name.value() == PastTableName.LATEST) {
      return new StowageException(
          SqlState.UNDEFINED_TABLE,
          "there is no table \"%s\" now, so its columns are not known before the parameter after AS OF is; write the value into the statement"
              .formatted(name.table()));
    }
    return new StowageException(
        SqlState.UNDEFINED_TABLE,
        "no table \"%s\" is kept as of %s%s: there was none, or it has expired, or was erased, purged or evicted for room; system.table_history lists what is kept, and for a table that was in another schema, write that schema"
            .formatted(name.table(), name.byVersion() ? "version " : "", name.point()));
  }

  private HistoryIndex index() {
    return objects.history().index();
  }
}
